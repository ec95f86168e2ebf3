package dev.weft.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
    /** A node lists a new class on the thread that first constructs one, which may have been cancelled. */
    @Test
    void anInterruptedThreadReplacesAFileOverAnOldDraft(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("list"), "old");
        Files.writeString(dir.resolve("list.new"), "cut short");
        Thread.currentThread().interrupt();
        try {
            PrivateFiles.replace(file, "new");
        } finally {
            assertThat(Thread.interrupted()).isTrue();
        }
        PrivateFiles.require(file);
        assertThat(file).hasContent("new");
        assertThat(dir.toFile().list()).containsExactly("list");
    }
}
