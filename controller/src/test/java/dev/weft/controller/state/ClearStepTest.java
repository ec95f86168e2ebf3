package dev.weft.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.membership.process.ProcessId;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.Profile;
import dev.weft.membership.protocol.Ticket;
import dev.weft.membership.protocol.ToController;
import dev.weft.model.Address;
import dev.weft.placement.Entry;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One shard, whose only copy is on the first of two nodes. */
class ClearStepTest {
    private final ClusterState state = ClusterState.empty(1, 1);

    @BeforeEach
    void join() {
        for (int node = 1; node <= 2; node++) {
            Profile profile =
                    new Profile("n" + node, "m", "", true, new Address("m", node), "app", new ProcessId("m", node, 1));
            state.apply(List.of(new Command.Admit(
                    new ToController.Join(new Ticket(node, 0), profile, 0, new byte[0], List.of()), "")));
        }
    }

    private Entry entry() {
        return state.view().shards().entry(0);
    }

    private Command clear() {
        return new Command.Clear(state.view().nodeFence(), IntList.of(0), false);
    }

    private Command salvage() {
        return new Command.AcceptDataLoss(state.view().fenceEpoch());
    }

    @Test
    void aNodeFenceVoidsAClearingThatWasDecidedBeforeIt() {
        Command late = clear();
        state.apply(List.of(new Command.Evict(2, "a test"), late));
        state.apply(List.of(late));
        assertThat(entry().closed()).isTrue();

        state.apply(List.of(salvage(), clear()));
        assertThat(entry().closed()).isTrue();
    }

    @Test
    void clearingVoidsNoReportOfThePrimary() {
        long revision = entry().revision();
        state.apply(List.of(clear()));

        assertThat(entry().closed()).isFalse();
        assertThat(entry().revision()).isEqualTo(revision);
    }

    @Test
    void aSnapshotKeepsTheNodeFenceTheLossAndTheWarning() {
        state.apply(List.of(salvage()));
        long fence = state.view().epoch();
        state.apply(List.of(new Command.Clear(fence, IntList.of(0), true)));

        ClusterState restored = ClusterState.read(Encodings.bytes(state));
        assertThat(restored.view().nodeFence()).isEqualTo(fence);
        assertThat(restored.placer().layout().entry(0))
                .extracting(Entry::closed, Entry::lostAt, Entry::mayLackWrites)
                .containsExactly(false, fence, true);
    }

    @Test
    void aLossInALogOfFormat4ConcernsNoOtherShard() {
        byte[] stored = Encodings.bytes(new LogEntry.Batch(List.of(salvage())));
        stored[0] = 4;
        state.apply(((LogEntry.Batch) LogEntry.read(stored)).commands());

        assertThat(entry().salvagedBefore()).isPositive();
        assertThat(entry().lostAt()).isZero();
    }

    @Test
    void anEpochIsEndedOnce() {
        long epoch = state.view().epoch();
        state.apply(List.of(new Command.EndEpoch(epoch)));
        state.apply(List.of(new Command.EndEpoch(epoch)));

        assertThat(state.view().epoch()).isEqualTo(epoch + 1);
    }
}
