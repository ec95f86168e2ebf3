package dev.weft.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SealedTextTest {
    private static final SealedText FORMAT = new SealedText(2, "old"::equals);

    @TempDir
    Path folder;

    @Test
    void everyFlippedBitAndEveryCutIsNoticed() throws IOException {
        Path file = folder.resolve("note");
        FORMAT.write(file, "Zürich\nKiel\n");
        assertThat(FORMAT.read(file)).isEqualTo("Zürich\nKiel\n");
        byte[] sound = Files.readAllBytes(file);
        for (int bit = 0; bit < sound.length * Byte.SIZE; bit++) {
            byte[] flipped = sound.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, bit / Byte.SIZE))) {
                Files.write(file, damaged);
                assertThatThrownBy(() -> FORMAT.read(file)).isInstanceOf(SealedText.DamagedException.class);
            }
        }
    }

    @Test
    void anEarlierFormatIsReadAndALaterOneIsRefused() throws IOException {
        Path file = Files.writeString(folder.resolve("note"), "old");
        assertThat(FORMAT.read(file)).isEqualTo("old");
        new SealedText(3, _ -> false).write(file, "new");
        assertThatThrownBy(() -> FORMAT.read(file)).hasMessageContaining("has format 3 and this Weft reads format 2");
    }
}
