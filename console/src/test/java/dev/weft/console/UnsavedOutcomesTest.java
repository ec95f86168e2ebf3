package dev.weft.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsavedOutcomesTest {
    private static final String LARGE = JsonWritingTest.returned("x".repeat(600_000) + "€");

    private final List<String> saved = new ArrayList<>();

    @Test
    void oneThatFindsNoRoomWaitsInAFile(@TempDir Path folder) {
        UnsavedOutcomes outcomes = new UnsavedOutcomes(0, folder);
        UnsavedOutcomes.Kept first = outcomes.keep(LARGE);
        assertThat(folder).isEmptyDirectory();
        UnsavedOutcomes.Kept second = outcomes.keep(LARGE);
        assertThat(folder).isNotEmptyDirectory();
        first.saveWith(saved::add);
        second.saveWith(saved::add);
        assertThat(saved).containsExactly(LARGE, LARGE);
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aDamagedFileGivesNoOtherResult(@TempDir Path folder) throws IOException {
        UnsavedOutcomes outcomes = new UnsavedOutcomes(0, folder);
        UnsavedOutcomes.Kept first = outcomes.keep(LARGE);
        UnsavedOutcomes.Kept second = outcomes.keep(LARGE);
        try (Stream<Path> files = Files.list(folder)) {
            Files.writeString(files.findAny().orElseThrow(), LARGE.replace("xx", "xy"));
        }
        first.saveWith(_ -> {});
        assertThatThrownBy(() -> second.saveWith(saved::add)).hasMessageContaining("is damaged");
        assertThat(saved).isEmpty();
    }

    @Test
    void withNoFileTheCallStillSucceeds(@TempDir Path folder) {
        UnsavedOutcomes outcomes = new UnsavedOutcomes(0, folder.resolve("absent"));
        var _ = outcomes.keep(LARGE);
        outcomes.keep(LARGE).saveWith(saved::add);
        assertThat(saved.getFirst()).contains("succeeded", "resultError");
    }
}
