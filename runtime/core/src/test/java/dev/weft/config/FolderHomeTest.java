package dev.weft.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderHomeTest {
    /** Shows recheck/01. */
    @Test
    void aMovedFolderIsTheOriginalUntilACopyTakesItsPlace(@TempDir Path parent) throws IOException {
        Path yard = Files.createDirectory(parent.resolve("the yard"));
        FolderHome.claim(yard);
        Path aside = Files.move(yard, parent.resolve("aside"));
        assertThat(FolderHome.isCopy(aside)).isFalse();

        Files.copy(aside.resolve("local.home"), Files.createDirectory(yard).resolve("local.home"));
        assertThat(FolderHome.isCopy(yard)).isFalse();
        assertThat(FolderHome.isCopy(aside)).isTrue();
    }
}
