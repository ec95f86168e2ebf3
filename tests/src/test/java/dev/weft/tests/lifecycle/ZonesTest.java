package dev.weft.tests.lifecycle;

import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Weft;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.local.os.Folders;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ZonesTest {
    private static final Path DIR = TestCluster.APP.resolveSibling("clusters").resolve("zones");
    private static final int BOXES = 100;

    @Test
    void aServingClusterGetsZonesAndThenSurvivesTheLossOfOneWithItsDisks() throws Exception {
        Folders.delete(DIR);
        up(0);
        try (LocalCluster local = LocalCluster.open(DIR);
                Command writer = Command.start(local.client("writer", Writer.class.getName()))) {
            writer.awaitLine("writing");
            up(3);
            assertThat(Command.weft("status", "--wait", 60, "--dir", DIR).awaitSuccess())
                    .contains("zone-1/machine-4", "would survive the loss of any one of its 3 zones");
            assertThat(Command.weft("cluster", "status", "--json", "--dir", DIR).awaitSuccess())
                    .contains("\"zone\": \"zone-3\"");

            List<LocalProcess> lost = local.processes().stream()
                    .filter(process -> process.zone().equals("zone-1"))
                    .toList();
            assertThat(lost).extracting(LocalProcess::name).containsExactly("controller-1", "node-1", "node-4");
            lost.forEach(process -> local.pause(process.name()));
            for (LocalProcess process : lost) {
                local.kill(process.name());
                Folders.delete(process.dataDir());
            }
            writer.send("check");
            writer.awaitSuccess();
            Command status = Command.weft("status", "--dir", DIR);
            assertThat(status.awaitExit()).isOne();
            assertThat(status.output())
                    .contains("32 are served", "32 shards lack a copy in a third zone", "controller-1 is away");

            LocalProcess node = lost.getLast();
            Command noZone = Command.weft(
                    "node", "--dir", DIR, "--name", node.name(), "--listen", node.address(), "--app", TestCluster.APP);
            Command crowding = Command.weft(
                    "controller", "--dir", DIR, "--listen", lost.getFirst().address(), "--zone", "zone-2");
            try (noZone;
                    crowding) {
                assertThat(noZone.awaitExit()).isOne();
                assertThat(noZone.output()).contains("node node-4 has no zone", "--zone");
                assertThat(crowding.awaitExit()).isOne();
                assertThat(crowding.output()).contains("a majority of the controllers would be in zone zone-2");
            }
        }
    }

    private static void up(int zones) throws InterruptedException {
        Command.weft("cluster", "up", "--dir", DIR, "--nodes", 4, "--zones", zones, "--app", TestCluster.APP)
                .awaitSuccess();
    }

    /** Adds one to each box in turn until it is told to check them. */
    static class Writer {
        public static void main(String[] args) throws Exception {
            Thread told = Thread.ofPlatform().start(IO::readln);
            System.out.println("writing");
            long rounds = 0;
            for (boolean isLast = false; !isLast; ) {
                isLast = !told.isAlive();
                rounds++;
                for (int i = 0; i < BOXES; i++) {
                    Box box = Weft.get(Box.class, "box-" + i);
                    String id = UUID.randomUUID().toString();
                    assertThat(retrying(() -> Weft.atomically(id, () -> box.add(1))))
                            .isEqualTo(rounds);
                }
            }
        }
    }
}
