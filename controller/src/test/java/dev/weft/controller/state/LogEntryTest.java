package dev.weft.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.membership.protocol.Encodings;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogEntryTest {
    @Test
    void anEntryNamesTheRulesOfPlacementOfItsFormat() {
        assertThat(readEmptyBatchOf(2))
                .startsWith(new Command.ReplayFormat2())
                .doesNotContain(new Command.ReplayFormat4());
        assertThat(readEmptyBatchOf(3)).startsWith(new Command.ReplayFormat4());
        assertThat(readEmptyBatchOf(4)).startsWith(new Command.ReplayFormat4());
        assertThat(readEmptyBatchOf(5)).containsExactly(new Command.ReplayFormat5());
        assertThat(readEmptyBatchOf(LogEntry.FORMAT)).isEmpty();
    }

    private static List<Command> readEmptyBatchOf(int format) {
        byte[] entry = Encodings.bytes(new LogEntry.Batch(List.of()));
        entry[0] = (byte) format;
        return ((LogEntry.Batch) LogEntry.read(entry)).commands();
    }
}
