package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import org.junit.jupiter.api.Test;

class ResizeTest {
    @Test
    void nodesComeAndGoUnderLoadAndOnlyAThreadThatOutstaysTheDeadlineFails() throws Exception {
        try (TestCluster cluster = TestCluster.start("resize", 3)) {
            Command load = cluster.run(Relay.Run.class);
            load.awaitLine("running");
            cluster.local().addNodes(1);
            cluster.awaitBalance(4);

            Command lingerer = cluster.run(Lingerer.class, "node-1");
            lingerer.awaitLine("inside");
            Command drain = Command.weft("drain", "node-1", "--dir", cluster.dir(), "--deadline", 200);
            drain.awaitLine("threads are still on node-1");
            lingerer.send("go on");
            assertThat(lingerer.awaitSuccess()).contains("count 2");
            drain.awaitSuccess();
            cluster.local().stop("node-1");
            cluster.awaitBalance(3);
            load.send("stop");
            load.awaitSuccess();

            Command squatter = cluster.run(Lingerer.class, "node-2");
            squatter.awaitLine("inside");
            assertThat(Command.weft("drain", "node-2", "--dir", cluster.dir(), "--deadline", 1)
                            .awaitSuccess())
                    .contains("the deadline has passed");
            squatter.awaitLine("ThreadFailedError");
        }
    }

    /** Waits inside an object on the given node until a line comes in. */
    static class Lingerer {
        public static void main(String[] args) throws Exception {
            Box box = Box.fresh();
            while (!box.node().equals(args[0])) {
                box = Box.fresh();
            }
            Box chosen = box;
            LogicalThread<Long> waiter = Weft.start(() -> chosen.locked(() -> {
                chosen.add(1);
                return chosen.awaitCount(2);
            }));
            chosen.awaitCount(1);
            System.out.println("inside");
            Thread.ofPlatform().daemon().start(() -> {
                IO.readln();
                chosen.add(1);
            });
            System.out.println("count " + waiter.join());
        }
    }
}
