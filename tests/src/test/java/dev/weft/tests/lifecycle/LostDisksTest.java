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
import dev.weft.tests.harness.Promises;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostDisksTest {
    private static final int OBJECTS = 200;

    @Test
    void aWriteThatFollowedAnotherShardsIsServedWhileThatShardIsNot() throws Exception {
        try (TestCluster cluster = TestCluster.start("old-dependencies", 6)) {
            cluster.run(Followers.class, "write").awaitSuccess();
            // Each log drops its guests within seconds of the last write.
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

    /** Shows lone-disk. */
    @Test
    void aLoneNodeRefusesADiskThatLacksItsLastWrite(@TempDir Path folder) throws Exception {
        try (TestCluster cluster = TestCluster.start("lone-disk", 1)) {
            LocalCluster local = cluster.local();
            Path data = local.process("node-1").dataDir();
            Command client = cluster.run(LastWrite.class);
            client.awaitLine("first");
            local.pause("node-1");
            Folders.copy(data, folder.resolve("old"));
            local.resume("node-1");
            client.send(Long.toString(local.process("node-1").pid()));
            client.awaitLine("second");
            local.kill("node-1");
            Folders.delete(data);
            Folders.copy(folder.resolve("old"), data);
            local.start("node-1");
            Path log = cluster.dir().resolve("logs/node-1.log");
            while (!Files.readString(log).contains("is not served: it had saved record")) {
                assertThat(local.ready()).isFalse();
                Thread.sleep(100);
            }
            assertThat(local.ready()).isFalse();
        }
    }

    /** Shows lone-disk. Nothing could tell later that the node's disk had lost this write. */
    @Test
    void aLoneNodeAcknowledgesNoWriteThatTheControllersHaveNotHeardOf() throws Exception {
        try (TestCluster cluster = TestCluster.start("lone-unheard", 1)) {
            Command client = cluster.run(UnheardWrite.class);
            client.awaitLine("first");
            for (LocalProcess process : cluster.local().processes()) {
                if (process.role() == Role.CONTROLLER) {
                    cluster.local().kill(process.name());
                }
            }
            client.send("go");
            client.awaitLine("failed");
        }
    }

    /** The new node has the write, but is down. Nothing that runs has heard of that node, so the older state is served. */
    @Test
    @Tag("long")
    void oldControllersAndAnOldNodeServeTheirStateButRefuseALaterNodeAndSpareItsData(@TempDir Path folder)
            throws Exception {
        try (TestCluster cluster = TestCluster.start("old-witnesses", 1)) {
            LocalCluster local = cluster.local();
            List<LocalProcess> first = local.processes();
            cluster.run(Add.class).awaitSuccess();
            first.forEach(process -> local.pause(process.name()));
            first.forEach(process -> Folders.copy(process.dataDir(), folder.resolve(process.name())));
            first.forEach(process -> local.resume(process.name()));
            local.addNodes(1);
            cluster.awaitBalance(2);
            assertThat(cluster.run(Add.class).awaitSuccess()).contains("found 1");
            local.down();
            for (LocalProcess process : first) {
                Folders.delete(process.dataDir());
                Folders.copy(folder.resolve(process.name()), process.dataDir());
                local.start(process.name());
            }
            assertThat(cluster.run(Add.class).awaitSuccess()).contains("found 1");
            assertThat(cluster.run(Add.class).awaitSuccess()).contains("found 2");

            local.start("node-2");
            awaitInLog(cluster, "the cluster has gone back to old disks");

            // It is refused also while nothing is served.
            local.down();
            Path log = cluster.dir().resolve("logs/node-2.log");
            int seen = Files.readString(log).length();
            for (LocalProcess process : first) {
                if (process.role() == Role.CONTROLLER) {
                    local.start(process.name());
                }
            }
            local.start("node-2");
            awaitInLog(cluster, "(?s)^.{" + seen + "}.*(gone back to old disks|Joined as)");
            assertThat(Files.readString(log).substring(seen)).doesNotContain("Joined as");

            local.down();
            for (LocalProcess process : first) {
                Folders.delete(process.dataDir());
                if (process.role() == Role.CONTROLLER) {
                    local.start(process.name());
                }
            }
            local.start("node-2");
            awaitInLog(cluster, "(?s)gone back to old disks.*Joined as");
            local.start("node-1");
            cluster.awaitBalance(2);
            assertThat(cluster.run(Add.class).awaitSuccess())
                    .as("the old node had 3")
                    .contains("found 2");
        }
    }

    @Test
    @Tag("long")
    void alsoOnceTheyHaveRestartedMoreOftenThanInTheLostHistory(@TempDir Path folder) throws Exception {
        try (TestCluster cluster = TestCluster.start("outrun-history", 3)) {
            LocalCluster local = cluster.local();
            List<LocalProcess> all = local.processes();
            List<LocalProcess> others = all.stream()
                    .filter(process -> !process.name().equals("node-2"))
                    .toList();
            cluster.run(Add.class).awaitSuccess();
            local.down();
            others.forEach(process -> Folders.copy(process.dataDir(), folder.resolve(process.name())));
            start(local, all);
            local.awaitReady(Command.PATIENCE);
            assertThat(cluster.run(Add.class).awaitSuccess()).contains("found 1");
            local.down();
            for (LocalProcess process : others) {
                Folders.delete(process.dataDir());
                Folders.copy(folder.resolve(process.name()), process.dataDir());
                local.start(process.name());
            }
            Command.weft("status", "--wait", 15, "--dir", cluster.dir()).awaitExit();
            Command.weft("accept-data-loss", "--yes", "--dir", cluster.dir()).awaitSuccess();
            for (int found = 1; found <= 2; found++) {
                assertThat(cluster.run(Add.class).awaitSuccess()).contains("found " + found);
                local.down();
                start(local, others);
            }
            assertThat(cluster.run(Add.class).awaitSuccess()).contains("found 3");
            Path log = cluster.dir().resolve("logs/node-2.log");
            int seen = Files.readString(log).length();
            local.start("node-2");
            awaitInLog(cluster, "(?s)^.{" + seen + "}.*(gone back to old disks|Joined as)");
            assertThat(Files.readString(log).substring(seen)).doesNotContain("Joined as");
        }
    }

    private static void start(LocalCluster local, List<LocalProcess> processes) throws InterruptedException {
        for (LocalProcess process : processes) {
            local.start(process.name());
        }
    }

    private static void awaitInLog(TestCluster cluster, String regex) throws IOException, InterruptedException {
        while (!Pattern.compile(regex)
                .matcher(Files.readString(cluster.dir().resolve("logs/node-2.log")))
                .find()) {
            Thread.sleep(100);
        }
    }

    static class Add {
        public static void main(String[] args) throws InterruptedException {
            Box box = Weft.get(Box.class, "moved");
            try {
                System.out.println("found " + (Weft.start(() -> box.add(1)).join() - 1));
            } catch (ExecutionException e) {
                assertThat(e).hasCauseInstanceOf(ThreadFailedError.class);
            }
        }
    }

    static class LastWrite {
        public static void main(String[] args) {
            Box box = Weft.get(Box.class, "lone");
            box.add(1);
            System.out.println("first");
            ProcessHandle node = ProcessHandle.of(Long.parseLong(IO.readln())).orElseThrow();
            box.add(1);
            node.destroyForcibly();
            System.out.println("second");
        }
    }

    static class UnheardWrite {
        public static void main(String[] args) {
            Box box = Weft.get(Box.class, "lone");
            box.add(1);
            System.out.println("first");
            IO.readln();
            assertThatThrownBy(() -> Weft.start(() -> box.add(1)).join()).hasCauseInstanceOf(ThreadFailedError.class);
            System.out.println("failed");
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
