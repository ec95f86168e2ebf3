package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.membership.Admin;
import dev.weft.membership.ClusterStatus.MemberInfo;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

class ResizeTest {
    @Test
    void nodesComeAndGoUnderLoadAndOnlyAThreadThatOutstaysTheDeadlineFails() throws Exception {
        try (TestCluster cluster = TestCluster.start("resize", 3);
                Admin admin = Admin.connect(cluster.local().config())) {
            Command load = cluster.run(Relay.Run.class);
            load.awaitLine("running");
            cluster.local().addNodes(1);
            awaitBalance(admin, 4);

            Command lingerer = cluster.run(Lingerer.class, "node-1");
            lingerer.awaitLine("inside");
            Command drain = Command.weft("drain", "node-1", "--dir", cluster.dir(), "--deadline", 200);
            drain.awaitLine("threads are still on node-1");
            lingerer.send("go on");
            assertThat(lingerer.awaitSuccess()).contains("count 2");
            drain.awaitSuccess();
            cluster.local().stop("node-1");
            awaitBalance(admin, 3);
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

    private static void awaitBalance(Admin admin, int nodes) throws InterruptedException {
        long deadline = System.nanoTime() + Command.PATIENCE.toNanos();
        while (true) {
            List<MemberInfo> open = admin.awaitReady(Command.PATIENCE).members().stream()
                    .filter(member -> member.profile().isNode() && !member.draining())
                    .toList();
            if (open.size() == nodes && isEven(open, MemberInfo::copies) && isEven(open, MemberInfo::primaries)) {
                return;
            }
            assertThat(System.nanoTime() - deadline).as("balance of %s", open).isNegative();
            Thread.sleep(100);
        }
    }

    private static boolean isEven(List<MemberInfo> nodes, ToIntFunction<MemberInfo> load) {
        IntSummaryStatistics loads = nodes.stream().mapToInt(load).summaryStatistics();
        return loads.getMax() - loads.getMin() <= 1;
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
