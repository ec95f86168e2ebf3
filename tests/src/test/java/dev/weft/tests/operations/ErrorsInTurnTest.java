package dev.weft.tests.operations;

import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.local.Signals;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.Promises;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What waits for several shards, pages or callers must not pay for one fault once for each of them. */
@Tag("long")
class ErrorsInTurnTest {
    private static final Path APP = TestApps.of(ErrorsInTurnTest.class);
    private static final int SHEETS = 4_000;

    /** While the file exists, a load makes another beside it and then waits, as on a busy node. */
    static class SlowPart implements Serializable {
        private static final long serialVersionUID = 1;
        private final String mark;
        transient boolean indexed;

        SlowPart(String mark) {
            this.mark = mark;
        }

        private void readObject(ObjectInputStream in) throws IOException, ClassNotFoundException, InterruptedException {
            in.defaultReadObject();
            if (Files.exists(Path.of(mark))) {
                Files.writeString(Path.of(mark + ".reached"), "");
            }
            while (Files.exists(Path.of(mark))) {
                Thread.sleep(50);
            }
            indexed = true;
        }
    }

    @Shared
    static class Sheet {
        final List<SlowPart> parts = new ArrayList<>();

        synchronized boolean make(String mark) {
            parts.clear();
            return parts.add(new SlowPart(mark));
        }

        public static void main(String[] args) throws Exception {
            AtomicInteger next = new AtomicInteger();
            joinAll(startMany(8, () -> {
                for (int i = next.getAndIncrement(); i < SHEETS; i = next.getAndIncrement()) {
                    Sheet sheet = Weft.get(Sheet.class, "s" + i);
                    retrying(() -> sheet.make(args[0]));
                }
                return true;
            }));
        }
    }

    static final class Lister {
        private Lister() {}

        /** Which nodes have the first shards is not known, so it tries several pairs. */
        public static void main(String[] args) throws Exception {
            List<String> nodes = new ArrayList<>(List.of("node-1", "node-4", "node-2", "node-5", "node-3"));
            for (int pair = 0; pair < nodes.size(); pair++) {
                retrying(() -> Weft.keys(Sheet.class));
                for (String node : nodes.subList(0, 2)) {
                    Faults.kill(node);
                }
                Thread.sleep(Promises.FAILURE_LIMIT);
                for (String node : nodes.subList(2, 5)) {
                    assertThat(timeKeysWhilePausing(node))
                            .as("the time of Weft.keys")
                            .isLessThan(Promises.FAILURE_LIMIT);
                }
                nodes.subList(0, 2).forEach(Faults::start);
                Faults.awaitReady();
                Collections.rotate(nodes, 1);
            }
        }

        private static Duration timeKeysWhilePausing(String node) throws Exception {
            Faults.pause(node);
            long start = System.nanoTime();
            LogicalThread<?> listing = Weft.start(() -> Weft.keys(Sheet.class));
            Thread.sleep(2_300);
            Faults.resume(node);
            try {
                listing.join();
            } catch (ExecutionException e) {
                assertThat(e).hasCauseInstanceOf(ThreadFailedError.class);
            }
            return Promises.since(start);
        }
    }

    @Test
    @KnownBug(value = "late-keys", failsWith = "the time of Weft.keys", racy = true)
    void aListOfKeysFailsInTimeThoughItFirstWaitsForAPausedNode() throws Exception {
        try (TestCluster cluster = TestCluster.start("late-keys", ClusterSpec.of(5, List.of(APP)))) {
            cluster.run(Lister.class).awaitSuccess();
        }
    }

    @Test
    void allWhoWaitForOneCallAreAnsweredInTime() throws Exception {
        try (TestCluster cluster = TestCluster.start("waiting-callers", ClusterSpec.of(3, List.of(APP)));
                Web web = Web.startWith(cluster, APP);
                ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            web.run(Web.callOf(Yard.class, "gate", "loads"));
            assertThat(web.call("plan", 0, Web.callOf(Yard.class, "gate", "awaitOpen"))
                            .status())
                    .isEqualTo(202);
            List<Future<Web.Answer>> answers = Stream.generate(
                            () -> callers.submit(() -> web.get("v1/calls/plan?wait=60")))
                    .limit(6)
                    .toList();
            String home = Await.until(
                            () -> web.get("v1/locks?object=Yard").json().get("locks"), locks -> !locks.isEmpty())
                    .at("/0/member")
                    .asString();
            // Nothing shows when the requests have arrived.
            Thread.sleep(2_000);

            cluster.local().kill(home.equals("node-1") ? "node-2" : "node-1");
            cluster.local().kill(home);
            long killed = System.nanoTime();
            for (Future<Web.Answer> answer : answers) {
                assertThat(answer.get().status()).isIn(200, 503);
            }
            assertThat(Promises.since(killed))
                    .as("the time until the last caller's answer")
                    .isLessThan(Promises.FAILURE_LIMIT);
        }
    }

    @Test
    void anExportFromSixteenNodesGoesOnAfterItsOwnPause(@TempDir Path dir) throws Exception {
        ClusterSpec spec = ClusterSpec.of(16, List.of(APP)).withJvmOptions(List.of("-Xmx192m"));
        try (TestCluster cluster = TestCluster.start("wide-export", spec)) {
            Path mark = dir.resolve("loading");
            cluster.run(Sheet.class, mark.toString()).awaitSuccess();
            Files.createFile(mark);
            try (Command export = Command.weft("export", Sheet.class.getName(), "--dir", cluster.dir())) {
                Await.until(export::output, _ -> Files.exists(Path.of(mark + ".reached")));
                Thread.sleep(500);
                Signals.send("STOP", export.process().pid());
                Thread.sleep(Promises.FAILURE_LIMIT);
                Files.delete(mark);
                Signals.send("CONT", export.process().pid());

                assertThat(export.awaitExit())
                        .as(() -> "the paused export ended with "
                                + export.output().lines().toList().getLast())
                        .isZero();
                assertThat(export.output().lines().filter(line -> line.contains("\"state\":")))
                        .doesNotHaveDuplicates()
                        .hasSize(SHEETS);
            }
        }
    }
}
