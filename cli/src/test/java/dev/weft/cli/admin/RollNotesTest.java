package dev.weft.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollNotesTest {
    @TempDir
    Path dir;

    private RollNotes notes(String command, int minute) {
        return new RollNotes(dir, command, InstantSource.fixed(Instant.ofEpochSecond(60L * minute)));
    }

    @Test
    void onlyTheSameCommandSoonAfterwardsSkipsTheMachinesThatAreDone() {
        RollNotes abandoned = notes("deploy 1", 100);
        abandoned.isBack("a");
        abandoned.leaves("b", List.of("b-1"));

        assertThat(notes("deploy 1", 159).done()).containsExactly("a");
        for (RollNotes other : List.of(notes("deploy 2", 101), notes("deploy 1", 161))) {
            assertThat(other.done()).isEmpty();
            assertThat(other.away()).isEqualTo(Map.of("b", List.of("b-1")));
        }
    }

    @Test
    void damageCannotMakeAMachinePassForDone() throws IOException {
        notes("deploy 1", 100).isBack("a");
        Path file = dir.resolve("roll.notes");
        Files.writeString(file, Files.readString(file).replace("\"a\"", "\"c\""));
        assertThatThrownBy(() -> notes("deploy 1", 101)).hasMessageContaining("roll.notes is damaged");
    }
}
