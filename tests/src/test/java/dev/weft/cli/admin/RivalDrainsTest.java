package dev.weft.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.local.UserError;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.ClusterStatus.MemberInfo;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** It calls the command's class, since two processes seldom reach their checks at the same moment. */
class RivalDrainsTest {
    /** The other two nodes share a machine. */
    @Test
    void twoDrainsAtOnceLeaveTwoMachines() throws Exception {
        List<String> nodes = List.of("node-2", "node-3");
        ClusterSpec spec = ClusterSpec.of(4, List.of(TestCluster.APP)).withMachines(3);
        try (TestCluster cluster = TestCluster.start("rival-drains", spec);
                Admin admin = Admin.connect(cluster.local().config())) {
            for (int round = 0; round < 5; round++) {
                List<CompletableFuture<List<String>>> rivals = nodes.stream()
                        .map(node -> CompletableFuture.supplyAsync(
                                () -> begin(admin, List.of(node)), Thread.ofPlatform()::start))
                        .toList();
                List<String> accepted =
                        rivals.stream().flatMap(rival -> rival.join().stream()).toList();

                assertThat(accepted).hasSizeLessThan(2);
                assertThat(admin.status(Command.PATIENCE).members())
                        .filteredOn(MemberInfo::draining)
                        .extracting(node -> node.profile().name())
                        .isEqualTo(accepted);
                accepted.forEach(node -> admin.undrain(node, Command.PATIENCE));
                admin.awaitReady(Command.PATIENCE);
            }
            assertThat(begin(admin, List.of("node-2"))).containsExactly("node-2");
        }
    }

    /** Returns the nodes, or none if their drain is refused. */
    private static List<String> begin(Admin admin, List<String> nodes) {
        try {
            Drain.begin(admin, nodes);
            return nodes;
        } catch (UserError refusal) {
            return List.of();
        }
    }
}
