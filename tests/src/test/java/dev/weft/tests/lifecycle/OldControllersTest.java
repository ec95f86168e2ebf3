package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Weft;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.local.os.Folders;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldControllersTest {
    /** It is beyond what the promises assume of disks, and no process is left that could tell. */
    @Test
    @Tag("long")
    @KnownBug("old-controllers")
    void anOlderStateIsNotServedThoughEveryDiskThatSawTheNewerIsOld(@TempDir Path folder) throws Exception {
        try (TestCluster cluster = TestCluster.start("old-controllers", 1)) {
            LocalCluster local = cluster.local();
            assertThat(cluster.run(Add.class).awaitSuccess()).contains("count 1");
            List<LocalProcess> processes = local.processes();
            for (LocalProcess process : processes) {
                local.pause(process.name());
            }
            for (LocalProcess process : processes) {
                Folders.copy(process.dataDir(), folder.resolve(process.name()));
            }
            for (LocalProcess process : processes) {
                local.resume(process.name());
            }
            local.awaitReady(Command.PATIENCE);
            assertThat(cluster.run(Add.class).awaitSuccess()).contains("count 2");
            local.down();
            for (LocalProcess process : processes) {
                Folders.delete(process.dataDir());
                Folders.copy(folder.resolve(process.name()), process.dataDir());
            }
            cluster.restart(List.of(TestCluster.APP));
            assertThat(cluster.run(Add.class).awaitSuccess()).contains("count 3");
        }
    }

    static class Add {
        public static void main(String[] args) {
            System.out.println("count " + Weft.get(Box.class, "lone").add(1));
        }
    }
}
