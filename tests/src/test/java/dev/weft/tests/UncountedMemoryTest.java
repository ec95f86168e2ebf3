package dev.weft.tests;

import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.since;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.local.LocalProcess;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Work that holds memory which is no copy of a state. It may wait or be refused, but must end no node. */
@Tag("long")
class UncountedMemoryTest {
    private static final String OUT_OF_MEMORY = "a node's lack of memory";

    @Shared
    static class Page {
        private byte[] text = {};

        synchronized int rewrite(long seed, int size) {
            text = new byte[size];
            new Random(seed).nextBytes(text);
            return size;
        }

        synchronized byte[] read() {
            return text;
        }

        synchronized int readAt(Gate gate, int parties) throws InterruptedException {
            gate.meet(parties);
            return text.length;
        }
    }

    @Shared
    static class Gate {
        private int arrived;

        synchronized void meet(int parties) throws InterruptedException {
            arrived++;
            notifyAll();
            while (arrived < parties) {
                wait();
            }
        }
    }

    @Shared
    static class Desk {
        void edit(int worker, long seed) {
            page(worker).rewrite(seed, 15_000);
            for (int i = 0; i < 40; i++) {
                Weft.get(Page.class, worker + "-" + i).rewrite(seed, 8);
            }
        }
    }

    private static Page page(int number) {
        return Weft.get(Page.class, "page-" + number);
    }

    private static int rewrite(int from, int count, int version, int size) {
        for (int number = from; number < from + count; number++) {
            page(number).rewrite(version * 1_000_000L + number, size);
        }
        return count;
    }

    static class Readers {
        public static void main(String[] args) throws Exception {
            rewrite(0, 100, 1, 1_000_000);
            AtomicInteger next = new AtomicInteger();
            assertThat(joinAll(startMany(100, () -> page(next.getAndIncrement()).read().length)))
                    .containsOnly(1_000_000);
        }
    }

    @Test
    @KnownBug(value = "uncounted-memory", failsWith = OUT_OF_MEMORY, racy = true)
    void aHundredReadsOfLargeObjectsAtOnce() throws Exception {
        assertEndsNoNode(Readers.class, 3, "-Xmx256m");
    }

    static class Meeters {
        public static void main(String[] args) throws Exception {
            int pages = rewrite(0, Integer.parseInt(args[0]), 1, 1_000_000);
            Gate gate = Weft.get(Gate.class, "gate");
            AtomicInteger next = new AtomicInteger();
            assertThat(joinAll(
                            startMany(pages, () -> page(next.getAndIncrement()).readAt(gate, pages))))
                    .containsOnly(1_000_000);
        }
    }

    @Test
    void fortyCallsInLargeObjectsMayWaitForEachOther() throws Exception {
        assertEndsNoNode(Meeters.class, 1, "-Xmx256m", "40");
    }

    @Test
    @KnownBug(value = "uncounted-memory", failsWith = OUT_OF_MEMORY)
    void aHundredCallsThatStayInLargeObjects() throws Exception {
        assertEndsNoNode(Meeters.class, 1, "-Xmx256m", "100");
    }

    static class Transactions {
        public static void main(String[] args) throws Exception {
            rewrite(0, 1_800, 1, 100_000);
            AtomicInteger next = new AtomicInteger();
            List<Boolean> committed = joinAll(startMany(6, () -> commits(next.getAndIncrement())));
            assertThat(committed.contains(true) || commits(0)).isTrue();
        }

        private static boolean commits(int batch) {
            try {
                return Weft.atomically(() -> rewrite(300 * batch, 300, 2, 100_000)) > 0;
            } catch (RefusedError _) {
                return false;
            }
        }
    }

    @Test
    void sixLargeTransactions() throws Exception {
        assertEndsNoNode(Transactions.class, 3, "-Xmx512m");
    }

    static class Editors {
        public static void main(String[] args) throws Exception {
            AtomicInteger next = new AtomicInteger();
            long start = System.nanoTime();
            joinAll(startMany(512, () -> {
                int worker = next.getAndIncrement();
                for (int edits = 0; edits < 5 || since(start).toSeconds() < 30; edits++) {
                    Weft.get(Desk.class, "desk-" + worker).edit(worker, edits * 10_000L + worker);
                }
                return worker;
            }));
        }
    }

    @Test
    void largeRecordsThatManyOtherLogsKeep() throws Exception {
        assertEndsNoNode(Editors.class, 1, "-Xmx160m");
    }

    private static void assertEndsNoNode(Class<?> load, int nodes, String heap, String... args) throws Exception {
        ClusterSpec spec = ClusterSpec.of(nodes, List.of(TestApps.of(UncountedMemoryTest.class)))
                .withJvmOptions(List.of(heap));
        try (TestCluster cluster = TestCluster.start("uncounted-" + load.getSimpleName(), spec)) {
            // This client has a heap of its own size.
            List<Object> words = new ArrayList<>(
                    List.of("run", "--dir", cluster.dir(), "--app", spec.app().getFirst(), load.getName()));
            words.addAll(List.of(args));
            Command client = Command.weft(words.toArray());
            client.awaitExit();
            for (LocalProcess process : cluster.local().processes()) {
                assertThat(Files.readString(process.log())).as(OUT_OF_MEMORY).doesNotContain("OutOfMemoryError");
            }
            client.awaitSuccess();
        }
    }
}
