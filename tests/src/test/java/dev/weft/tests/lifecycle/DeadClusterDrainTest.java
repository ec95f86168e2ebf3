package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.LocalProcess;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import org.junit.jupiter.api.Test;

class DeadClusterDrainTest {
    @Test
    void aDrainEndsOnceItsClusterIsDead() throws Exception {
        try (TestCluster cluster = TestCluster.start("dead-drain", 4);
                Command lingerer = cluster.run(ResizeTest.Lingerer.class, "node-1")) {
            lingerer.awaitLine("inside");
            try (Command drain = Command.weft("drain", "node-1", "--dir", cluster.dir(), "--deadline", 600)) {
                drain.awaitLine("threads are still on node-1");
                cluster.local().pause("node-1");
                Thread.sleep(1000); // the drain then awaits its answer, and no eviction will stand in for that
                for (LocalProcess process : cluster.local().processes()) {
                    if (process.name().startsWith("controller")) {
                        cluster.local().kill(process.name());
                    }
                }
                for (int node = 1; node <= 4; node++) {
                    cluster.local().kill("node-" + node);
                }
                assertThat(drain.awaitExit()).isOne();
                assertThat(drain.output()).contains("check that the cluster is running");
            }
        }
    }
}
