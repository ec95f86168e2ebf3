package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The example, as it was compiled against each release's API, still gets all its answers right. */
@Tag("long")
class ReleasedJarsTest {
    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"})
    void theDemoRuns(String release) throws Exception {
        Path jar = TestCluster.APP.resolve("fixtures/kestrel-" + release + ".jar");
        try (TestCluster cluster = TestCluster.start("jar-" + release, ClusterSpec.of(8, List.of(jar)))) {
            assertThat(Command.start(cluster.local().client("demo", "dev.weft.kestrel.Demo"))
                            .awaitSuccess())
                    .contains("All answers are right.");
        }
    }
}
