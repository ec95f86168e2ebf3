package dev.weft.tests;

import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A cluster that is given more to store than its nodes can hold, and whose states may not go to disk. */
class FullMemoryTest {
    @Shared
    static class Crate {
        private byte[] goods = {};
        private long visits;
        private final Map<Integer, String> labels = new ConcurrentHashMap<>();

        synchronized int pack(int size) {
            goods = new byte[size];
            ThreadLocalRandom.current().nextBytes(goods);
            return size;
        }

        synchronized int size() {
            return goods.length;
        }

        synchronized long visit(long times) {
            visits += times;
            return visits;
        }

        void label(int number) throws InterruptedException {
            labels.put(number, "fragile ".repeat(5_000));
            Thread.sleep(number % 20);
        }

        int labels() {
            return labels.size();
        }
    }

    private static Crate crate(int number) {
        return Weft.get(Crate.class, "crate-" + number);
    }

    /** Fills the cluster with crates of the given size. */
    public static final class Packer {
        private Packer() {}

        public static void main(String[] args) throws Exception {
            int size = Integer.parseInt(args[0]);
            List<Integer> packed = fill(size);
            assertThat((long) packed.size() * size).isGreaterThan(Long.parseLong(args[1]) << 20);
            onlyGrowthIsRefused(crate(0), size);
            assertThat(Faults.evictions()).isEqualTo("[]");
            System.out.println("all packed");
            IO.readln();

            Faults.kill("node-1");
            forEach(packed, number -> retrying(() -> crate(number).pack(size - 1)));
            Faults.kill("node-2");
            Faults.kill("node-3");
            List.of("node-1", "node-2", "node-3").forEach(Faults::start);
            Faults.awaitReady();
            assertThat(forEach(packed, number -> retrying(crate(number)::size))).containsOnly(size - 1);

            forEach(packed.subList(0, packed.size() / 2), number -> {
                Weft.delete(Crate.class, "crate-" + number);
                return number;
            });
            assertThat(crate(-1).pack(size)).isEqualTo(size);
        }

        private static List<Integer> fill(int size) throws Exception {
            AtomicInteger next = new AtomicInteger();
            Queue<Integer> packed = new ConcurrentLinkedQueue<>();
            List<String> refusals = joinAll(startMany(32, () -> {
                try {
                    while (true) {
                        int number = next.getAndIncrement();
                        crate(number).pack(size);
                        packed.add(number);
                    }
                } catch (RefusedError e) {
                    return e.getMessage();
                }
            }));
            assertThat(refusals).allMatch(message -> message.contains("because the memory of node-"));
            return List.copyOf(packed);
        }

        private static void onlyGrowthIsRefused(Crate crate, int size) throws Exception {
            assertThatThrownBy(() -> crate.pack(1 << 20)).isInstanceOf(RefusedError.class);
            assertThat(crate.size()).isEqualTo(size);
            assertThat(crate.pack(size)).isEqualTo(size);
            assertThat(crate.visit(1L << 40)).isEqualTo(1L << 40);

            // A refusal undoes the other calls' labels too, and none of those calls may then return.
            AtomicInteger next = new AtomicInteger();
            List<Boolean> returned = joinAll(startMany(200, () -> {
                        try {
                            crate.label(next.getAndIncrement());
                            return true;
                        } catch (RefusedError | ThreadFailedError e) {
                            return false;
                        }
                    })
                    .stream()
                    .filter(Packer::survives)
                    .toList());
            assertThat(retrying(crate::labels))
                    .isLessThan(200)
                    .isGreaterThanOrEqualTo(Collections.frequency(returned, true));
        }

        private static boolean survives(LogicalThread<?> thread) {
            return catchThrowable(thread::join) == null;
        }

        private interface Job {
            int run(int number) throws Exception;
        }

        private static Set<Integer> forEach(List<Integer> numbers, Job job) throws Exception {
            Queue<Integer> left = new ConcurrentLinkedQueue<>(numbers);
            Set<Integer> results = ConcurrentHashMap.newKeySet();
            joinAll(startMany(32, () -> {
                for (Integer number = left.poll(); number != null; number = left.poll()) {
                    results.add(job.run(number));
                }
                return true;
            }));
            return results;
        }
    }

    @Test
    void statesOutsideTheHeapStopGrowingAndAllElseGoesOn() throws Exception {
        run("full-off-heap", List.of("-XX:MaxDirectMemorySize=40m", "-Dweft.coldMegabytes=0"), 3_000, 20);
    }

    @Test
    @Tag("long")
    void andSoDoThoseInTheHeap() throws Exception {
        run("full-heap", List.of("-Xmx256m", "-Dweft.coldMegabytes=0"), 20_000, 128);
    }

    private static void run(String name, List<String> options, int size, int leastMegabytes) throws Exception {
        ClusterSpec spec =
                ClusterSpec.of(3, List.of(TestApps.of(FullMemoryTest.class))).withJvmOptions(options);
        try (TestCluster cluster = TestCluster.start(name, spec)) {
            assertThat(Command.weft("status", "--dir", cluster.dir()).awaitSuccess())
                    .doesNotContain("Memory is");
            Command packer = cluster.run(Packer.class, "" + size, "" + leastMegabytes);
            packer.awaitLine("all packed");
            assertThat(Command.weft("status", "--dir", cluster.dir()).awaitSuccess())
                    .containsPattern("Memory is running out: node-. has used [89].%");
            packer.send("");
            packer.awaitSuccess();
        }
    }
}
