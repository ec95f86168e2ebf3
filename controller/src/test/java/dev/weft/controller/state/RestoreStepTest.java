package dev.weft.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.membership.Restoration;
import dev.weft.membership.Restoration.Stage;
import dev.weft.membership.protocol.Encodings;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreStepTest {
    private final ClusterState state = ClusterState.empty(4, 1);

    private String apply(long step, Stage stage, long command) {
        Command restore = new Command.Restore(1_000_000, 7, new Restoration(step, stage, command, 99));
        LogEntry entry = LogEntry.read(Encodings.bytes(new LogEntry.Batch(List.of(new Command.Receipt(1, restore)))));
        return state.apply(((LogEntry.Batch) entry).commands()).receipts().get(1L);
    }

    @Test
    void aCommandThatWasOvertakenChangesNothing() {
        assertThat(apply(1, Stage.CHECKING, 11)).isEmpty();
        assertThat(apply(1, Stage.CHECKING, 22)).isEqualTo(Restoration.OVERTAKEN);
        assertThat(apply(2, Stage.CHECKING, 22)).isEmpty();
        assertThat(apply(3, Stage.FILLING, 22)).isEmpty();
        long epoch = state.view().epoch();

        assertThat(apply(2, Stage.NONE, 11)).isEqualTo(Restoration.OVERTAKEN);
        assertThat(apply(3, Stage.FILLING, 22)).isEmpty();
        assertThat(state.view().epoch()).isEqualTo(epoch);
        assertThat(state.view().restoration().stage()).isEqualTo(Stage.FILLING);
    }

    @Test
    void aRestoreOutlastsASnapshotAndANewEra() {
        apply(1, Stage.CHECKING, 11);
        apply(2, Stage.FILLING, 11);
        ClusterState later = ClusterState.read(Encodings.bytes(state));
        later.beginEra();
        assertThat(later.view().restoration()).isEqualTo(new Restoration(2, Stage.FILLING, 11, 99));
    }
}
