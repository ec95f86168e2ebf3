package dev.weft.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
    private static final Age AGE = new Age(70, 3);
    private static final List<SavedState> OBJECTS = List.of(
            new SavedState(Ref.of("a.Dock", ""), new byte[0]),
            new SavedState(Ref.of("a.Dock", "Zürich"), new byte[] {1, 2, 3}));

    @TempDir
    Path folder;

    @Test
    void readsWhatWasWritten() throws IOException {
        Path file = folder.resolve("backup");
        assertThat(BackupFile.write(file, AGE, OBJECTS::forEach)).isEqualTo(2);
        List<SavedState> read = new ArrayList<>();
        try (BackupFile backup = BackupFile.open(file)) {
            backup.forEach(read::add);
            assertThat(backup.age()).isEqualTo(AGE);
        }
        assertThat(read).usingRecursiveComparison().isEqualTo(OBJECTS);
    }

    @Test
    void refusesEveryTruncationAndEveryChangedByte() throws IOException {
        Path file = folder.resolve("backup");
        BackupFile.write(file, AGE, OBJECTS::forEach);
        byte[] whole = Files.readAllBytes(file);
        for (int at = 0; at < whole.length; at++) {
            byte[] changed = whole.clone();
            changed[at] ^= 0x10;
            for (byte[] bad : List.of(changed, Arrays.copyOf(whole, at))) {
                Files.write(file, bad);
                assertThatThrownBy(() -> BackupFile.open(file)).isInstanceOf(IllegalArgumentException.class);
            }
        }
    }

    @Test
    void aFileThatAppearsMeanwhileIsNotReplaced() throws IOException {
        Path other = folder.resolve("other");
        Path file = folder.resolve("backup");
        Files.writeString(other, "another backup");
        assertThatThrownBy(() -> BackupFile.write(
                        file,
                        AGE,
                        _ -> assertThat(other.toFile().renameTo(file.toFile())).isTrue()))
                .isInstanceOf(FileAlreadyExistsException.class);
        assertThat(file).hasContent("another backup");
        assertThat(folder.toFile().list()).containsExactly("backup");
    }

    @Test
    void aBackupThatFailsLeavesNoFile() {
        assertThatThrownBy(() -> BackupFile.write(folder.resolve("backup"), AGE, sink -> {
                    OBJECTS.forEach(sink);
                    throw new IllegalStateException("a node failed");
                }))
                .hasMessage("a node failed");
        assertThat(folder).isEmptyDirectory();
    }
}
