package dev.weft.tests.operations;

import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Change;
import dev.weft.Feed;
import dev.weft.OnTimer;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Timers;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that keep twice as much as their memory holds. */
class ColdStatesTest {
    private static final int FOLDERS = 9_000;
    private static final int BYTES = 3_500;
    private static final int STAMPED_ONE_IN = 20;

    @TempDir
    private Path dir;

    @Shared
    static class Folder {
        private byte[] papers = {};
        private boolean isStamped;

        synchronized boolean file(int number) {
            papers = papersOf(number);
            return true;
        }

        synchronized void stamp() {
            isStamped = true;
        }

        synchronized boolean isRight(int number) {
            return Arrays.equals(papers, papersOf(number)) && isStamped == (number % STAMPED_ONE_IN == 0);
        }
    }

    @Shared
    static class Reminder {
        private final Timers timers = new Timers();
        private final byte[] text = papersOf(0);
        private boolean hasRung;

        synchronized void set() {
            timers.set("ring", Duration.ofSeconds(10));
        }

        @OnTimer
        void ring(String name) {
            hasRung = Arrays.equals(text, papersOf(0));
        }

        synchronized boolean hasRung() {
            return hasRung;
        }
    }

    static byte[] papersOf(int number) {
        byte[] papers = new byte[BYTES];
        new SplittableRandom(number).nextBytes(papers);
        return papers;
    }

    static class Clerk {
        interface Job {
            boolean run(int number) throws Exception;
        }

        public static void main(String[] args) throws Exception {
            Reminder reminder = Weft.get(Reminder.class, "only");
            if (args[0].equals("file")) {
                reminder.set();
                forEach(1, Clerk::file);
                forEach(2 * STAMPED_ONE_IN, Clerk::stampTwo);
                assertThat(Weft.keys(Reminder.class)).containsExactly("only");
                assertThat(Weft.keys(Folder.class)).hasSize(FOLDERS);
                return;
            }
            assertThat(retrying(() -> Weft.scan(
                                    Folder.class,
                                    folder -> folder.isRight(Integer.parseInt(Weft.keyOf(folder))),
                                    folder -> Integer.parseInt(Weft.keyOf(folder)))
                            .sorted()
                            .toList()))
                    .isEqualTo(IntStream.range(0, FOLDERS).boxed().toList());
            followAll();
            forEach(7, number -> folder(number).isRight(number));
            while (!retrying(reminder::hasRung)) {
                Thread.sleep(100);
            }
        }

        private static void followAll() throws InterruptedException {
            try (Feed<Boolean> feed =
                    Weft.changes(Folder.class, folder -> folder.isRight(Integer.parseInt(Weft.keyOf(folder))), null)) {
                for (Set<String> seen = new HashSet<>(); seen.size() < FOLDERS; ) {
                    List<Change<Boolean>> changes = feed.poll(Command.PATIENCE);
                    assertThat(changes).isNotEmpty().allMatch(Change::value);
                    changes.forEach(change -> seen.add(change.key()));
                }
            }
        }

        /** A disk that stands still for a second can let the memory fill. */
        private static boolean file(int number) throws InterruptedException {
            while (true) {
                try {
                    return folder(number).file(number);
                } catch (RefusedError _) {
                    Thread.sleep(100);
                }
            }
        }

        private static boolean stampTwo(int number) {
            return Weft.atomically(() -> {
                folder(number).stamp();
                folder(number + STAMPED_ONE_IN).stamp();
                return true;
            });
        }

        private static Folder folder(int number) {
            return Weft.get(Folder.class, "" + number);
        }

        private static void forEach(int step, Job job) throws Exception {
            AtomicInteger next = new AtomicInteger();
            joinAll(startMany(32, () -> {
                for (int number; (number = next.getAndAdd(step)) < FOLDERS; ) {
                    int which = number;
                    assertThat(retrying(() -> job.run(which)))
                            .as("folder %d", which)
                            .isTrue();
                }
                return true;
            }));
        }
    }

    @Test
    void everyStateOutlastsALostDiskDamageARestartAndARestore() throws Exception {
        Path backup = dir.resolve("backup");
        try (TestCluster cluster = start("cold-states", 3)) {
            cluster.run(Clerk.class, "file").awaitSuccess();

            cluster.local().kill("node-1");
            for (Path file : files(cluster, "node-1", "")) {
                Files.delete(file);
            }
            cluster.local().start("node-1");
            cluster.awaitBalance(3);

            for (String node : List.of("node-1", "node-2", "node-3")) {
                cluster.local().kill(node);
            }
            damage(files(cluster, "node-3", "cold-").getFirst());
            cluster.mend();
            cluster.awaitBalance(3);
            cluster.run(Clerk.class, "audit").awaitSuccess();
            Command.weft("backup", backup, "--dir", cluster.dir()).awaitSuccess();
        }
        try (TestCluster cluster = start("cold-states-restored", 1)) {
            Command.weft("restore", backup, "--dir", cluster.dir()).awaitSuccess();
            cluster.run(Clerk.class, "audit").awaitSuccess();
            try (Web web = Web.start(cluster, app(), List.of())) {
                assertThat(web.get("metrics").text())
                        .containsPattern("weft_cold_states\\{.*} [4-9]\\d{3}\\.0\n")
                        .containsPattern("weft_cold_reads_total\\{.*} [1-9]\\d{3,}\\.0\n");
            }
        }
    }

    /** No constant, since the nodes initialise this class too. */
    private static List<Path> app() {
        return List.of(TestApps.of(ColdStatesTest.class));
    }

    private static TestCluster start(String name, int nodes) throws InterruptedException {
        return TestCluster.start(
                name, ClusterSpec.of(nodes, app()).withJvmOptions(List.of("-XX:MaxDirectMemorySize=24m")));
    }

    private static List<Path> files(TestCluster cluster, String node, String prefix) throws IOException {
        try (Stream<Path> files = Files.list(cluster.dir().resolve("data").resolve(node))) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .sorted()
                    .toList();
        }
    }

    /** Flips bits in the first half, and cuts the rest off. */
    private static void damage(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        for (int at = 0; at < bytes.length; at += 50_000) {
            bytes[at] ^= 1;
        }
        Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
    }
}
