package dev.weft.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.Exposed;
import dev.weft.Shared;
import dev.weft.local.ClusterSpec;
import dev.weft.local.Installation;
import dev.weft.local.LocalProcess;
import dev.weft.local.Role;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No process ends because the answers that it is asked for are large. */
@Tag("long")
class LargeAnswersTest {
    private static final Path APP = TestApps.of(LargeAnswersTest.class);
    private static final List<String> SMALL_HEAP = List.of("-Xmx512m");
    private static final List<String> LARGE_HEAP = List.of("-Xmx1500m");

    record Contract(String terms) {}

    record Booking(int number, String reference, Contract contract) {}

    record Row(int id, String from, String to) {}

    @Shared
    public static class Depot {
        List<Booking> bookings = List.of();
        private List<Row> rows = List.of();

        /** The contract is saved once, and the JSON has it once for each booking. */
        @Exposed
        public synchronized void book(String currency) {
            Contract contract = new Contract(currency + "x".repeat(1_000));
            bookings = IntStream.range(0, 100_000)
                    .mapToObj(i -> new Booking(i, "booking-" + (10_000_000 + i), contract))
                    .toList();
        }

        /** The rows take about 750 KB of JSON. */
        @Exposed
        public synchronized void fill() {
            rows = IntStream.range(0, 15_000)
                    .mapToObj(i -> new Row(i, "depot-" + i, "dock-" + i))
                    .toList();
        }

        @Exposed
        public synchronized List<Row> rows() {
            return rows;
        }

        @Exposed
        public void plan() throws InterruptedException {
            Thread.sleep(Long.MAX_VALUE);
        }
    }

    @Test
    void theConsoleOutlivesALookAtASmallStateWithAVastText() throws Exception {
        try (TestCluster cluster = start("vast-look", LARGE_HEAP);
                Web web = Web.start(cluster, List.of(APP), SMALL_HEAP)) {
            prepare(web, "d", "book", "$");
            besideAnotherCall(web, () -> {
                for (int look = 0; look < 8; look++) {
                    Web.Answer answer = web.get("v1/objects?class=" + Depot.class.getName());
                    assertThat(answer.status()).isEqualTo(200);
                    assertThat(isWholeOrAnError(answer.text())).isTrue();
                }
            });
        }
    }

    @Test
    void theNodesOutliveAnExportOfSmallStatesWithVastTexts(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = start("vast-export", SMALL_HEAP);
                Web web = Web.startWith(cluster, APP)) {
            for (int i = 0; i < 9; i++) {
                prepare(web, "d" + i, "book", i % 3 == 0 ? "€" : "$");
            }
            Path file = dir.resolve("depots.jsonl");
            ProcessBuilder tool = Installation.current()
                    .command(Role.TOOL, SMALL_HEAP, List.of("export", Depot.class.getName(), "--dir=" + cluster.dir()));
            try (Command export = Command.start(tool.redirectOutput(file.toFile()))) {
                Await.until(
                        () -> !export.process().isAlive() || !lastWords(cluster).isEmpty(), over -> over);
                assertThat(lastWords(cluster)).as("the last words of nodes").isEmpty();
            }
            try (Stream<String> lines = Files.lines(file)) {
                assertThat(lines.filter(LargeAnswersTest::isWholeOrAnError).count())
                        .isEqualTo(9);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theConsoleOutlivesManyLargeResultsAtOnce(boolean withKeys) throws Exception {
        try (TestCluster cluster = start("many-results-" + withKeys, LARGE_HEAP);
                Web web = Web.start(cluster, List.of(APP), SMALL_HEAP);
                ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < 6; i++) {
                prepare(web, "d" + i, "fill");
            }
            List<Callable<Integer>> calls = IntStream.range(0, 600)
                    .<Callable<Integer>>mapToObj(i -> () -> {
                        String call = Web.callOf(Depot.class, "d" + i % 6, "rows");
                        return (withKeys ? web.call("k" + i, 60, call) : web.run(call)).status();
                    })
                    .toList();
            besideAnotherCall(web, () -> {
                for (Future<Integer> status : callers.invokeAll(calls)) {
                    assertThat(status.get()).isIn(200, 202, 429);
                }
            });
        }
    }

    private static TestCluster start(String name, List<String> heap) throws InterruptedException {
        return TestCluster.start(name, ClusterSpec.of(3, List.of(APP)).withJvmOptions(heap));
    }

    private static void prepare(Web web, String key, String method, Object... arguments) throws Exception {
        assertThat(web.run(Web.callOf(Depot.class, key, method, arguments)).text())
                .contains("succeeded");
    }

    /** The requests must be answered, and the console and another caller's call must outlive them. */
    private static void besideAnotherCall(Web web, ThrowingCallable requests) throws Exception {
        assertThat(web.call("other", 0, Web.callOf(Depot.class, "other", "plan"))
                        .status())
                .isEqualTo(202);
        Throwable failure = catchThrowable(requests);
        // A process closes its sockets a moment before it is seen to have ended.
        assertThat(web.process().process().waitFor(Duration.ofSeconds(2)))
                .as(() -> "the ended console said: " + web.process().output())
                .isFalse();
        assertThat(failure).isNull();
        assertThat(web.get("v1/calls/other").field("state")).isEqualTo("running");
    }

    private static boolean isWholeOrAnError(String json) {
        return json.contains("booking-10099999") || json.contains("\"error\":");
    }

    /** For each process that has ended, its name and what it logged about its memory. */
    private static List<String> lastWords(TestCluster cluster) throws IOException {
        List<String> words = new ArrayList<>();
        for (LocalProcess process : cluster.local().processes()) {
            if (!process.alive()) {
                words.add(process.name());
                Files.readAllLines(process.log()).stream()
                        .filter(line -> line.contains("OutOfMemory"))
                        .forEach(words::add);
            }
        }
        return words;
    }
}
