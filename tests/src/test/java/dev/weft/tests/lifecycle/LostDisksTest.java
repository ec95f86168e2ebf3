package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.local.Role;
import dev.weft.local.os.Folders;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.Promises;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostDisksTest {
    private static final int OBJECTS = 200;

    /** Shows storage/06. */
    @Test
    void aWriteThatFollowedAnotherShardsIsServedWhileThatShardIsNot() throws Exception {
        try (TestCluster cluster = TestCluster.start("old-dependencies", 6)) {
            cluster.run(Followers.class, "write").awaitSuccess();
            // The versions are decided at once, and the sweep begins half a second after a write.
            Thread.sleep(Duration.ofSeconds(5));
            cluster.restart(List.of(TestCluster.APP));
            Command reader = cluster.run(Followers.class, "read");
            reader.awaitLine("joined");
            for (String node : List.of("node-1", "node-2", "node-3")) {
                cluster.local().pause(node);
            }
            for (String node : List.of("node-1", "node-2", "node-3")) {
                cluster.local().kill(node);
            }
            reader.send("go");
            reader.awaitSuccess();
        }
    }

    @Test
    @KnownBug("lone-disk")
    void aLoneNodeRefusesADiskThatLacksItsLastWrite(@TempDir Path folder) throws Exception {
        try (TestCluster cluster = TestCluster.start("lone-disk", 1)) {
            LocalCluster local = cluster.local();
            Path data = local.process("node-1").dataDir();
            Command client = cluster.run(LastWrite.class);
            client.awaitLine("first");
            Thread.sleep(Duration.ofSeconds(1));
            Folders.copy(data, folder.resolve("old"));
            // In place of a crash within the tenth of a second in which the controllers hear of a save.
            List<LocalProcess> controllers = local.processes().stream()
                    .filter(process -> process.role() == Role.CONTROLLER)
                    .toList();
            for (LocalProcess controller : controllers) {
                local.kill(controller.name());
            }
            client.send("go");
            client.awaitLine("second");
            local.kill("node-1");
            Folders.delete(data);
            Folders.copy(folder.resolve("old"), data);
            for (LocalProcess process : local.processes()) {
                local.start(process.name());
            }
            assertThatThrownBy(() -> local.awaitReady(Duration.ofSeconds(40))).hasMessageContaining("not served");
        }
    }

    static class LastWrite {
        public static void main(String[] args) {
            Box box = Weft.get(Box.class, "lone");
            box.add(1);
            System.out.println("first");
            IO.readln();
            box.add(1);
            System.out.println("second");
        }
    }

    static class Followers {
        private static Box box(String role, int number) {
            return Weft.get(Box.class, role + "{" + number + "}");
        }

        public static void main(String[] args) throws Exception {
            if (args[0].equals("write")) {
                for (int i = 0; i < OBJECTS; i++) {
                    Box follower = box("follower", i);
                    Box other = box("other", i + OBJECTS);
                    follower.add(1);
                    other.add(1);
                    follower.locked(() -> other.add(1) + follower.add(1));
                    box("witness", i).add(1);
                }
                return;
            }
            System.out.println("joined");
            IO.readln();
            var served = IntStream.range(0, OBJECTS)
                    .mapToObj(i -> Weft.start(() -> isServed(i) ? i : -1))
                    .toList();
            List<Integer> numbers =
                    Promises.joinAll(served).stream().filter(i -> i >= 0).toList();
            assertThat(numbers).isNotEmpty().hasSizeLessThan(OBJECTS);
            var counts = numbers.stream()
                    .map(i -> Weft.start(box("follower", i)::count))
                    .toList();
            assertThat(Promises.joinAll(counts)).containsOnly(2L);
        }

        /** By a write to its witness, which is in the same shard. The first try may meet the failover. */
        private static boolean isServed(int number) throws InterruptedException {
            for (int tries = 0; tries < 2; tries++) {
                try {
                    return Weft.start(() -> box("witness", number).add(1)).join() > 0;
                } catch (ExecutionException e) {
                    assertThat(e).hasCauseInstanceOf(ThreadFailedError.class);
                }
            }
            return false;
        }
    }
}
