package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every release must open what earlier ones wrote: stopped clusters that ran {@link Heirloom.Write}, and a backup. */
class FixturesTest {
    private static final Path FIXTURES = TestCluster.APP.resolve("fixtures");

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(strings = {"cluster-0.1.0", "cluster-0.1.0-snapshot", "cluster-shard-map-2"})
    void opensTheFolderOfACluster(String name) throws Exception {
        String archive = FIXTURES.resolve(name + ".tar.gz").toString();
        Command.start(new ProcessBuilder("tar", "--no-same-owner", "-xzf", archive, "-C", dir.toString()))
                .awaitSuccess();
        try (LocalCluster _ = up(3)) {
            checkEveryValue();
        }
        // Controllers that skipped their disks would rebuild the map from the nodes, and pass.
        for (int number = 1; number <= 3; number++) {
            assertThat(dir.resolve("logs/controller-" + number + ".log"))
                    .content()
                    .doesNotContain("Ignoring", "were older than");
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
