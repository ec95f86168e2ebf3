package dev.weft.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderHomeTest {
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

    @Test
    void anEarlierReleasesFileIsReadAndADamagedOneIsNamed(@TempDir Path parent) throws IOException {
        Path yard = Files.createDirectory(parent.resolve("the yard [1], #2"));
        Path file = yard.resolve("local.home");
        FolderHome.claim(yard);
        String sealed = Files.readString(file);
        Files.writeString(file, sealed.substring(sealed.indexOf('\n') + 1));
        assertThat(FolderHome.isCopy(yard)).isFalse();

        Files.writeString(file, sealed.replace("yard", "yarn"));
        assertThatThrownBy(() -> FolderHome.isCopy(yard)).hasMessageContaining("local.home is damaged; delete it");
    }
}
