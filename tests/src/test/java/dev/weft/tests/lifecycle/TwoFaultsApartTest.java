package dev.weft.tests.lifecycle;

import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Weft;
import dev.weft.local.LocalCluster;
import dev.weft.local.os.Folders;
import dev.weft.membership.client.Admin;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.Promises;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One process is down already when the next fault comes. */
@Tag("long")
class TwoFaultsApartTest {
    private static Box box() {
        return Weft.get(Box.class, "counter");
    }

    static class Add {
        public static void main(String[] args) throws Exception {
            for (int left = Integer.parseInt(args[0]); left > 0; left--) {
                retrying(() -> box().add(1));
                Thread.sleep(200);
            }
            System.out.println("count " + retrying(box()::count));
        }
    }

    /** The writes cannot be brought back, but the controllers have run throughout, and could know of them. */
    @Test
    void twoOldDisksLoseNoWritesInSilence(@TempDir Path copies) throws Exception {
        try (TestCluster cluster = TestCluster.start("two-old-disks", 3);
                Admin admin = Admin.connect(cluster.local().config())) {
            LocalCluster local = cluster.local();
            List<String> two = List.of("node-1", "node-2");
            local.kill("node-3");
            cluster.run(Add.class, "40").awaitSuccess();
            for (String node : two) {
                local.pause(node);
                Folders.copy(local.process(node).dataDir(), copies.resolve(node));
                local.resume(node);
            }
            String confirmed = cluster.run(Add.class, "50").awaitLine("count ");
            two.forEach(local::pause);
            for (String node : two) {
                local.kill(node);
                Folders.delete(local.process(node).dataDir());
                Folders.copy(copies.resolve(node), local.process(node).dataDir());
            }
            for (String name : List.of("node-1", "node-2", "node-3")) {
                local.start(name);
            }

            boolean warns = Command.weft("status", "--wait", 40, "--dir", cluster.dir())
                                    .awaitExit()
                            != 0
                    || !admin.status(Command.PATIENCE).shardsThatMayLackWrites().isEmpty();
            if (!warns) {
                assertThat(cluster.run(Add.class, "0").awaitLine("count "))
                        .as("the count, since nothing warns")
                        .isEqualTo(confirmed);
            }
        }
    }

    @Test
    @KnownBug(value = "restart-beside-a-dead-controller", failsWith = "a call with two of three controllers up")
    void aControllerRestartsWhileAnotherIsDown() throws Exception {
        try (TestCluster cluster = TestCluster.start("restart-beside-the-dead", 3);
                Admin admin = Admin.connect(cluster.local().config())) {
            int leader = admin.status(Command.PATIENCE).leader();
            String restarted = "controller-" + ((leader + 2) % 3 + 1);
            cluster.local().kill("controller-" + ((leader + 1) % 3 + 1));
            cluster.run(Add.class, "1").awaitSuccess();
            cluster.local().kill(restarted);
            cluster.local().start(restarted);
            Process client = cluster.run(Add.class, "1").process();
            assertThat(client.waitFor(Promises.EVENTUALLY) && client.exitValue() == 0)
                    .as("a call with two of three controllers up")
                    .isTrue();
        }
    }
}
