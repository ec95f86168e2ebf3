package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Weft;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MissingMachineTest {
    private static final int PAIRS = 100;

    @Test
    void afterAPowerCutTheStatusNamesAMissingMachineAndItsCommandLosesNothing() throws Exception {
        try (TestCluster cluster = TestCluster.start("missing-machine", 4);
                Admin admin = Admin.connect(cluster.local().config())) {
            LocalCluster local = cluster.local();
            LocalProcess missing = local.process("node-4");
            writeAndCutPower(cluster, missing.name());
            admin.await(
                    status -> status.absentNodes().size() == 1 && status.stableEpoch() == status.fenceEpoch(),
                    Duration.ofMinutes(1));

            Command blocked = Command.weft("status", "--dir", cluster.dir());
            assertThat(blocked.awaitExit()).isOne();
            assertThat(blocked.output())
                    .contains("Of 32 shards, 0 are served", "machine " + missing.machine() + " (node-4)")
                    .contains("`weft accept-data-loss --yes`, which loses nothing");

            Command waited = Command.weft("status", "--json", "--wait", 1, "--dir", cluster.dir());
            assertThat(waited.awaitExit()).isOne();
            assertThat(waited.output()).contains("\"whyNotReady\"");

            Command.weft("accept-data-loss", "--yes", "--dir", cluster.dir()).awaitSuccess();
            assertThat(Command.weft("status", "--wait", 60, "--dir", cluster.dir())
                            .awaitSuccess())
                    .contains("may have lost their last writes");
            cluster.run(Pairs.class, "read").awaitSuccess();

            admin.awaitReady(Duration.ofMinutes(1));
            Command.weft("accept-data-loss", "--yes", "--dir", cluster.dir()).awaitSuccess();
            assertThat(admin.awaitReady(Duration.ofMinutes(1)).lossWarning()).isEmpty();
        }
    }

    @Test
    void alsoIfThatMachineHadAController() throws Exception {
        try (TestCluster cluster = TestCluster.start("missing-controller", 3);
                Admin admin = Admin.connect(cluster.local().config())) {
            writeAndCutPower(cluster, "controller-3", "node-3");
            admin.await(ClusterStatus::awaitsAbsentControllers, Duration.ofMinutes(1));

            Command blocked = Command.weft("status", "--dir", cluster.dir());
            assertThat(blocked.awaitExit()).isOne();
            assertThat(blocked.output())
                    .contains("(controller-3)", "`weft accept-data-loss --yes`, which loses nothing");

            Command.weft("accept-data-loss", "--yes", "--dir", cluster.dir()).awaitSuccess();
            admin.await(status -> status.shardsServed() == status.shards(), Duration.ofMinutes(1));
            cluster.run(Pairs.class, "read").awaitSuccess();

            cluster.local().start("controller-3");
            cluster.local().start("node-3");
            admin.awaitReady(Duration.ofMinutes(1));
        }
    }

    /** The status could not know that, and said that nothing would be lost. */
    @Test
    void theCommandStopsOnceTheControllersShowThatItWouldLoseWrites() throws Exception {
        try (TestCluster cluster = TestCluster.start("missing-quorum", 3);
                Admin admin = Admin.connect(cluster.local().config())) {
            writeAndCutPower(cluster, "controller-3", "node-2", "node-3");
            admin.await(ClusterStatus::awaitsAbsentControllers, Duration.ofMinutes(1));

            Command refused = Command.weft("accept-data-loss", "--yes", "--dir", cluster.dir());
            assertThat(refused.awaitExit()).isOne();
            assertThat(refused.output()).contains("No loss has been accepted", "node-2", "loses the writes");
            assertThat(admin.view(Duration.ofMinutes(1))
                            .shards()
                            .shards(entry -> entry.lostAt() > 0)
                            .size())
                    .isZero();
        }
    }

    /** All but the missing processes start again. */
    private static void writeAndCutPower(TestCluster cluster, String... missing) throws Exception {
        LocalCluster local = cluster.local();
        try (Command writer = cluster.run(Pairs.class, "write")) {
            writer.awaitLine("written");
            local.processes().forEach(process -> local.pause(process.name()));
        }
        for (LocalProcess process : local.processes()) {
            local.kill(process.name());
        }
        for (LocalProcess process : local.processes()) {
            if (!List.of(missing).contains(process.name())) {
                local.start(process.name());
            }
        }
    }

    static class Pairs {
        public static void main(String[] args) throws Exception {
            boolean writes = args[0].equals("write");
            for (int i = 0; i < PAIRS; i++) {
                Box outer = Weft.get(Box.class, "outer-" + i);
                Box inner = Weft.get(Box.class, "inner-" + i);
                if (writes) {
                    outer.locked(() -> inner.add(1) + outer.add(1));
                } else {
                    assertThat(outer.count()).isOne();
                    assertThat(inner.count()).isOne();
                }
            }
            if (writes) {
                System.out.println("written");
                IO.readln();
            }
        }
    }
}
