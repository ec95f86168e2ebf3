package dev.weft.tests.operations;

import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Exposed;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** A full memory refuses growth. The records that Weft keeps of calls and transactions must not make it refuse more. */
@Tag("long")
class FullMemoryCallsTest {
    private static final Path APP = TestApps.of(FullMemoryCallsTest.class);

    @AutoClose
    private TestCluster cluster;

    @Shared
    public static class Crate {
        byte[] goods = {};
        private long uses;

        static Crate at(String key) {
            return Weft.get(Crate.class, key);
        }

        synchronized void pack(int size) {
            goods = new byte[size];
            ThreadLocalRandom.current().nextBytes(goods);
        }

        @Exposed
        public synchronized long use() {
            return ++uses;
        }

        @Exposed
        public synchronized long uses() {
            return uses;
        }

        @Exposed
        public long useAfter(Crate gate) throws InterruptedException {
            while (gate.uses() == 0) {
                Thread.sleep(100);
            }
            return use();
        }

        @Exposed
        public String reportAfter(Crate gate) throws InterruptedException {
            return "line ".repeat(100_000) + useAfter(gate);
        }
    }

    static final class Packer {
        private Packer() {}

        public static void main(String[] args) throws Exception {
            Crate.at("used").pack(3_000);
            Crate.at("deleted").pack(3_000);
            fill("large", 3_000);
            fill("small", 10);
        }

        /** Each node fills by itself, so one refusal is not enough. */
        private static void fill(String prefix, int size) throws Exception {
            AtomicInteger next = new AtomicInteger();
            AtomicInteger refusals = new AtomicInteger();
            joinAll(startMany(24, () -> {
                while (refusals.get() < 300) {
                    try {
                        Crate.at(prefix + next.getAndIncrement()).pack(size);
                    } catch (RefusedError _) {
                        refusals.incrementAndGet();
                        Thread.sleep(50);
                    }
                }
                return true;
            }));
        }
    }

    static final class Unpacker {
        private Unpacker() {}

        public static void main(String[] args) throws Exception {
            Queue<String> keys = new ConcurrentLinkedQueue<>(Weft.keys(Crate.class));
            joinAll(startMany(24, () -> {
                for (String key = keys.poll(); key != null; key = keys.poll()) {
                    Weft.delete(Crate.class, key);
                }
                return true;
            }));
        }
    }

    static final class CleanUp {
        private CleanUp() {}

        public static void main(String[] args) {
            assertThat(Weft.<Boolean, RuntimeException>atomically("job-1", () -> Weft.delete(Crate.class, "deleted")))
                    .isTrue();
            assertThat(Weft.<Long, RuntimeException>atomically(
                            "job-2", () -> Crate.at("used").use()))
                    .isEqualTo(1);
        }
    }

    @BeforeEach
    void start(TestInfo test) throws InterruptedException {
        cluster = TestCluster.start(
                test.getTestMethod().orElseThrow().getName(),
                ClusterSpec.of(3, List.of(APP))
                        .withJvmOptions(List.of("-XX:MaxDirectMemorySize=40m", "-Dweft.coldMegabytes=0")));
    }

    @Test
    void aCallThatSucceedsWhileTheMemoryIsFullIsStoredAsSucceeded() throws Exception {
        try (Web web = Web.startWith(cluster, APP)) {
            String uses = Web.callOf(Crate.class, "booked", "uses");
            web.run(uses);
            web.run(Web.callOf(Crate.class, "gate", "uses"));
            assertThat(web.call("booking", 0, Web.callOf(Crate.class, "booked", "useAfter", "gate"))
                            .status())
                    .isEqualTo(202);
            String reports = Web.callOf(Crate.class, "reported", "uses");
            web.run(reports);
            web.call("report", 0, Web.callOf(Crate.class, "reported", "reportAfter", "gate"));
            cluster.run(Packer.class).awaitSuccess();

            web.run(Web.callOf(Crate.class, "gate", "use"));
            Await.until(() -> web.run(uses).field("result"), "1"::equals);
            assertThat(web.get("v1/calls/booking?wait=10").text())
                    .as("the call's outcome")
                    .doesNotContain("\"failed\"");
            Await.until(() -> web.run(reports).field("result"), "1"::equals);
            assertThat(web.get("v1/calls/report?wait=3").field("state")).isNotEqualTo("failed");

            cluster.run(Unpacker.class).awaitSuccess();
            Web.Answer stored = Await.until(() -> web.get("v1/calls/booking"), answer -> answer.status() == 200);
            assertThat(stored.text()).as("the call's outcome").contains("\"succeeded\"");
            assertThat(web.get("v1/calls/report?wait=30").field("result")).endsWith("line 1");
        }
    }

    @Test
    void aTransactionWithAnIdMayDeleteAndWriteWhatAddsNothing() throws Exception {
        cluster.run(Packer.class).awaitSuccess();
        cluster.run(CleanUp.class).awaitSuccess();
    }
}
