package dev.weft.tests.lifecycle;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every release must open what 0.1.0 wrote: a stopped cluster that ran {@link Heirloom.Write}, and its backup. */
class FixturesTest {
    private static final Path FIXTURES = TestCluster.APP.resolve("fixtures");

    @TempDir
    Path dir;

    @Test
    void opensTheFolderOfACluster() throws Exception {
        String archive = FIXTURES.resolve("cluster-0.1.0.tar.gz").toString();
        Command.start(new ProcessBuilder("tar", "--no-same-owner", "-xzf", archive, "-C", dir.toString()))
                .awaitSuccess();
        try (LocalCluster _ = up(3)) {
            checkEveryValue();
        }
    }

    @Test
    void restoresABackup() throws Exception {
        try (LocalCluster _ = up(1)) {
            Command.weft("restore", FIXTURES.resolve("backup-0.1.0"), "--dir", dir)
                    .awaitSuccess();
            checkEveryValue();
        }
    }

    private LocalCluster up(int nodes) throws InterruptedException {
        return LocalCluster.up(dir, ClusterSpec.of(nodes, List.of(TestCluster.APP)), Lifetime.OWNED, _ -> {});
    }

    private void checkEveryValue() throws InterruptedException {
        Command.weft("run", "--dir", dir, "--app", TestCluster.APP, Heirloom.Check.class.getName())
                .awaitSuccess();
    }
}
