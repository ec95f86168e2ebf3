package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import dev.weft.tests.harness.Timed;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code weft check} as on real machines: several parts load one cluster, and somebody else injects the faults. */
@Timed
class ExistingClusterCheckTest {
    @TempDir
    Path records;

    @Test
    void partsAreJudgedTogetherAndOnlyListedFaultsExcuseAnything() throws Exception {
        Path app = Path.of(Command.weft("check", "app").awaitSuccess());
        try (TestCluster cluster = TestCluster.start("existing", ClusterSpec.of(4, List.of(app)));
                Command first = part(cluster, 0);
                Command second = part(cluster, 1)) {
            first.awaitLine("loading");
            second.awaitLine("loading");
            Thread.sleep(4_000);
            long from = System.currentTimeMillis();
            cluster.local().kill("node-2");
            cluster.local().start("node-2");
            String fault = from + " " + System.currentTimeMillis() + " killed node-2";
            first.awaitSuccess();
            second.awaitSuccess();

            Command unlisted = Command.weft("check", "judge", "--dir", cluster.dir(), records);
            assertThat(unlisted.awaitExit()).isEqualTo(1);
            assertThat(unlisted.output()).containsPattern("PROGRESS +BROKEN").containsPattern("HEALTH +BROKEN");
            Files.writeString(records.resolve("faults.txt"), fault);
            String verdict = UnderLoad.awaitVerdict(Command.weft("check", "judge", records), "P6", "P7");
            assertThat(verdict).containsPattern("P9 +untried").doesNotContain("PASSED");
            UnderLoad.reportKnownBugs(verdict);
        }
    }

    private Command part(TestCluster cluster, int part) {
        return Command.weft(
                "check",
                "--dir",
                cluster.dir(),
                "--seed=5",
                "--part",
                part,
                "--out",
                records.resolve("part-" + part),
                "--seconds=10",
                "--clients=2",
                "--rate=50",
                "--live=50",
                "--no-plain");
    }
}
