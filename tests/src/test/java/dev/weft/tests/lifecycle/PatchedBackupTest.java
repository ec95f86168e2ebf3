package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.backup.BackupFile;
import dev.weft.model.PatchedState;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PatchedBackupTest {
    private static final int SIZE = 5_000;

    @Shared
    static class Index {
        private final Map<String, Long> entries = new HashMap<>();

        synchronized void fill() {
            for (int i = 0; i < SIZE; i++) {
                entries.put("entry " + i, 1L);
            }
        }

        synchronized void addOne(int i) {
            entries.merge("entry " + i, 1L, Long::sum);
        }

        synchronized long sum() {
            long sum = 0;
            for (long value : entries.values()) {
                sum += value;
            }
            return sum;
        }
    }

    static final class Change {
        public static void main(String[] args) {
            Index index = Weft.get(Index.class, "large");
            if (index.sum() == 0) {
                index.fill();
            }
            for (int i = -5; i < 5; i++) {
                index.addOne(i);
            }
            System.out.println("the sum is " + index.sum() + ".");
        }
    }

    @Test
    void aStateWithPatchesIsRestoredAndGoesOnChanging(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("backup");
        try (TestCluster source = TestCluster.start("patched-source", 1)) {
            source.run(Change.class).awaitSuccess();
            Command.weft("backup", file, "--dir", source.dir()).awaitSuccess();
        }
        List<Byte> formats = new ArrayList<>();
        try (BackupFile backup = BackupFile.open(file)) {
            backup.forEach(saved -> {
                if (saved.state().length >= PatchedState.LEAST_BYTES) {
                    formats.add(saved.state()[0]);
                }
            });
        }
        assertThat(formats).containsExactly(PatchedState.FORMAT);
        try (TestCluster target = TestCluster.start("patched-target", 1)) {
            Command.weft("restore", file, "--dir", target.dir()).awaitSuccess();
            assertThat(target.run(Change.class).awaitSuccess()).contains("the sum is " + (SIZE + 20) + ".");
        }
    }
}
