package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.membership.client.Admin;
import dev.weft.placement.Node;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Promises;
import dev.weft.tests.harness.TestCluster;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResizeTest {
    @Test
    void nodesComeAndGoUnderLoadAndOnlyAThreadThatOutstaysTheDeadlineFails() throws Exception {
        try (TestCluster cluster = TestCluster.start("resize", 3)) {
            Command load = cluster.run(Relay.Run.class);
            load.awaitLine("running");
            cluster.local().addNodes(1);
            cluster.awaitBalance(4);

            assertThat(Command.weft("drain", "node-1", "nod-2", "--dir", cluster.dir())
                            .awaitExit())
                    .isOne();
            try (Admin admin = Admin.connect(cluster.local().config())) {
                assertThat(admin.view(Command.PATIENCE).shards().nodes()).noneMatch(Node::draining);
            }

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

            // An object that is never idle moves too, and none of its calls fails.
            Command crowd = cluster.run(Crowd.class, "node-3");
            crowd.awaitLine("inside");
            assertThat(Command.weft("drain", "node-3", "--dir", cluster.dir(), "--deadline", 30)
                            .awaitSuccess())
                    .doesNotContain("the deadline has passed");
            crowd.send("stop");
            crowd.awaitSuccess();
            Command.weft("drain", "node-3", "--dir", cluster.dir(), "--cancel").awaitSuccess();
            cluster.awaitBalance(3);

            Command squatter = cluster.run(Lingerer.class, "node-2");
            squatter.awaitLine("inside");
            assertThat(Command.weft("drain", "node-2", "--dir", cluster.dir(), "--deadline", 1)
                            .awaitSuccess())
                    .contains("the deadline has passed");
            squatter.awaitLine("ThreadFailedError");
            Command.weft("drain", "node-2", "--dir", cluster.dir(), "--cancel").awaitSuccess();
            cluster.awaitBalance(3);

            // A holder that cannot be stopped keeps its lock past the deadline.
            Command stuck = cluster.run(StuckHolder.class, "node-2");
            stuck.awaitLine("inside");
            Command.weft("drain", "node-2", "--dir", cluster.dir(), "--deadline", 1)
                    .awaitSuccess();
            stuck.send("drained");
            assertThat(stuck.awaitSuccess()).contains("rival waits: true");

            // The first node is still stopped.
            Command early = Command.weft("drain", "node-1", "--dir", cluster.dir(), "--cancel", "--deadline", 1);
            assertThat(early.awaitExit()).as(early::output).isEqualTo(1);
            assertThat(early.output()).contains("still lacks node-1");
            cluster.local().start("node-1");
            Command.weft("drain", "node-1", "--dir", cluster.dir(), "--cancel", "--deadline", 200)
                    .awaitSuccess();
        }
    }

    private static Box boxOn(String node) {
        return Stream.generate(Box::fresh)
                .filter(box -> box.node().equals(node))
                .findFirst()
                .orElseThrow();
    }

    /**
     * Keeps an object on the given node in overlapping calls until a line comes in. Each call reports to a ledger on another
     * node, whose holders read the object.
     */
    static class Crowd {
        private static volatile boolean stopped;

        public static void main(String[] args) throws Exception {
            Box box = boxOn(args[0]);
            Box ledger = Stream.generate(Box::fresh)
                    .filter(other -> !other.node().equals(args[0]))
                    .findFirst()
                    .orElseThrow();
            var callers = Promises.startMany(16, () -> {
                while (!stopped) {
                    box.call(() -> {
                        Thread.sleep(ThreadLocalRandom.current().nextInt(50, 150));
                        return ledger.count();
                    });
                }
                return 0;
            });
            var auditors = Promises.startMany(4, () -> {
                while (!stopped) {
                    Thread.sleep(ThreadLocalRandom.current().nextInt(50));
                    ledger.locked(box::node);
                }
                return 0;
            });
            System.out.println("inside");
            IO.readln();
            stopped = true;
            Promises.joinAll(callers);
            Promises.joinAll(auditors);
        }
    }

    /** Waits inside an object on the given node until a line comes in. */
    static class Lingerer {
        public static void main(String[] args) throws Exception {
            Box chosen = boxOn(args[0]);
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

    /** Holds a monitor on the given node, in library code, and tries for it once a line has come in. */
    static class StuckHolder {
        private static final Semaphore LIBRARY = new Semaphore(0);

        public static void main(String[] args) throws Exception {
            Box chosen = boxOn(args[0]);
            Weft.start(() -> chosen.locked(() -> {
                LIBRARY.acquireUninterruptibly();
                return 0;
            }));
            while (!chosen.call(() -> LIBRARY.hasQueuedThreads())) {
                Thread.sleep(10);
            }
            System.out.println("inside");
            IO.readln();
            LogicalThread<Long> rival = Weft.start(chosen::count);
            Thread.sleep(2_000);
            System.out.println("rival waits: " + rival.isAlive());
        }
    }
}
