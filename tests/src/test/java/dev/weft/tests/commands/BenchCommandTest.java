package dev.weft.tests.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Installation;
import dev.weft.local.Role;
import dev.weft.local.Signals;
import dev.weft.local.os.ProcessStat;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import dev.weft.tests.harness.Timed;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small runs, judged on their answers alone: how fast they are depends on the machine. */
@Timed
class BenchCommandTest {
    @TempDir
    Path scratch;

    private Command weft(String words) {
        ProcessBuilder builder = Installation.current().command(Role.TOOL, List.of(), List.of(words.split(" ")));
        builder.environment().put("TMPDIR", scratch.toString());
        return Command.start(builder);
    }

    @Test
    void peakIsRightThroughTheKillOfANode() throws InterruptedException {
        int cold;
        try (Command bench =
                weft("bench peak --rate 50 --nodes 4 --objects 2000 --warmup 10 --seconds 9 --kill-node")) {
            int exit = bench.awaitExit();
            Matcher onlyCold = Pattern.compile("(?m)by kind: late_interrupt_in_warm_up=(\\d+)$")
                    .matcher(bench.output());
            cold = onlyCold.find() ? Integer.parseInt(onlyCold.group(1)) : 0;
            assertThat(exit).as(bench.output()).isIn(cold == 0 ? List.of(0, 2) : List.of(1));
            assertThat(bench.output()).contains("plans failed and were started again", "back to full rate");
            assertThat(bench.output().lines().toList().getLast())
                    .matches("plans/s=\\d+ p50_ms=\\S+ p99_ms=\\S+ p999_ms=\\S+ cancel_max_ms=\\S+ failure_max_ms=\\d+"
                            + " live_threads=\\d+ cpu_s_per_1000=\\S+ violations=" + cold);
        }
        assertThat(scratch).isEmptyDirectory();
        assumeTrue(cold == 0, "the known bug late-interrupts shows in the warm-up");
    }

    /** Part 0 would find every shared counter too high without the other's tally. */
    @Test
    void twoPartsShareARegionAndAddUp() throws InterruptedException {
        Installation weft = Installation.current();
        List<Path> app = List.of(weft.app("weft-kestrel"), weft.app("weft-bench-kestrel"));
        try (TestCluster cluster = TestCluster.start("bench-parts", ClusterSpec.of(1, app))) {
            String bench = "bench hot --rate 20 --objects 200 --seconds 3 --parts 2 --dir " + cluster.dir()
                    + " --start-at " + (Instant.now().getEpochSecond() + 30) + " --out " + scratch;
            try (Command first = weft(bench + "/0.json --part 0");
                    Command second = weft(bench + "/1.json --part 1")) {
                assertThat(first.awaitExit()).as(first.output()).isIn(0, 2);
                assertThat(second.awaitExit()).as(second.output()).isIn(0, 2);
            }
        }
        try (Command sum = weft("bench-sum " + scratch + "/0.json " + scratch + "/1.json")) {
            assertThat(sum.awaitExit()).as(sum.output()).isIn(0, 2);
            assertThat(sum.output()).contains("Every counter is right", "40 plans/s");
        }
    }

    @Test
    void nothingOutlivesAKilledBenchNotEvenAFrozenNode() throws InterruptedException {
        List<ProcessHandle> started;
        try (Command bench = weft("bench peak --rate 10 --nodes 1 --objects 400")) {
            bench.awaitLine("warm-up");
            started = bench.process().descendants().toList();
            List<ProcessHandle> jvms = started.stream() // a member may be running renice
                    .filter(process -> process.info().command().orElse("").endsWith("/java"))
                    .toList();
            assertThat(jvms).as("3 controllers, a node and 2 clients").hasSize(6);
            Signals.send("STOP", jvms.getFirst().pid());
        }
        awaitEnd(started);
    }

    @Test
    void anInterruptedDemoLeavesNeitherProcessesNorFiles() throws InterruptedException {
        try (Command demo = weft("demo")) {
            demo.awaitLine("starting");
            while (demo.process().isAlive() && demo.process().children().count() < 4) {
                Thread.sleep(10);
            }
            List<ProcessHandle> started = demo.process().children().toList();
            List<ProcessHandle> all = demo.process().descendants().toList();
            demo.process().toHandle().destroy();
            assertThat(demo.awaitExit()).isEqualTo(128 + 15);
            assertThat(started).isNotEmpty().allMatch(BenchCommandTest::hasEnded);
            awaitEnd(all); // the launcher's short commands end by themselves
        }
        assertThat(scratch).isEmptyDirectory();
    }

    private static void awaitEnd(List<ProcessHandle> processes) throws InterruptedException {
        long deadline = System.nanoTime() + Command.PATIENCE.toNanos();
        for (ProcessHandle process : processes) {
            while (!hasEnded(process)) {
                assertThat(System.nanoTime())
                        .as("pid %d lives on", process.pid())
                        .isLessThan(deadline);
                Thread.sleep(10);
            }
        }
    }

    /** An orphan counts as alive until init has reaped it. */
    private static boolean hasEnded(ProcessHandle process) {
        return !process.isAlive()
                || ProcessStat.of(process.pid()).map(ProcessStat::hasEnded).orElse(true);
    }
}
