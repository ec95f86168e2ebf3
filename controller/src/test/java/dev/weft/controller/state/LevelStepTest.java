package dev.weft.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.membership.Levels;
import dev.weft.membership.process.ProcessId;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.Profile;
import dev.weft.membership.protocol.Ticket;
import dev.weft.membership.protocol.ToController;
import dev.weft.model.Address;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;

class LevelStepTest {
    private static final int NOW = Levels.OWN.newest();

    private final ClusterState state = ClusterState.empty(1, 1);
    private int joins;

    /** Returns the refusals. The command goes through the log's format. */
    private Collection<String> join(int oldest, int newest) {
        joins++;
        Profile profile = new Profile(
                "n" + joins,
                "m",
                "",
                true,
                new Address("m", joins),
                "app",
                new ProcessId("m", joins, 1),
                new Levels(oldest, newest));
        return apply(new Command.Admit(
                        new ToController.Join(new Ticket(joins, 0), profile, 0, new byte[0], List.of()), ""))
                .refusals()
                .values();
    }

    private Applied apply(Command command) {
        return state.apply(
                ((LogEntry.Batch) LogEntry.read(Encodings.bytes(new LogEntry.Batch(List.of(command))))).commands());
    }

    private Collection<String> raise(int level) {
        return apply(new Command.Receipt(1, new Command.RaiseLevel(level)))
                .receipts()
                .values();
    }

    @Test
    void theLevelRisesOnlyOnceEveryMemberHasItAndThenShutsTheOldOut() {
        assertThat(join(NOW, NOW)).isEmpty();
        assertThat(join(NOW, NOW + 1)).isEmpty();
        assertThat(join(NOW + 1, NOW + 2)).singleElement().asString().contains("releases in between");
        assertThat(raise(NOW + 1)).singleElement().asString().contains("node n1 cannot speak");
        assertThat(state.level()).isEqualTo(NOW);

        apply(new Command.Evict(1, "a test"));
        assertThat(raise(NOW + 1)).containsExactly("");
        raise(NOW);
        assertThat(ClusterState.read(Encodings.bytes(state)).level()).isEqualTo(NOW + 1);
        assertThat(join(NOW, NOW)).singleElement().asString().contains("has been finalized");
        assertThat(state.members()).hasSize(1);
    }

    @Test
    void aStoppedClusterOpensAtTheOldestLevelThatIsStillSpoken() {
        state.level = Levels.FIRST;
        state.beginEra();
        assertThat(state.level()).isEqualTo(Levels.OWN.oldest());

        state.level = NOW + 1;
        state.beginEra();
        assertThat(state.level()).isEqualTo(NOW + 1);
    }
}
