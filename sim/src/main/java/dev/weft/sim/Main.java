package dev.weft.sim;

import dev.weft.sim.world.Timeline;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line. */
@Command(
        name = "simulate",
        description = "Runs whole clusters through faults, each from a seed. Exits with 1 on a violation.")
public final class Main implements Callable<Integer> {
    private static final long PROGRESS_NANOS = 10 * Timeline.SECOND;

    @Option(names = "--seeds", paramLabel = "N", description = "how many seeds to run (default: 1)")
    private long seeds = 1;

    @Option(
            names = {"--from", "--seed"},
            paramLabel = "S",
            description = "the first seed (default: 0)")
    private long from;

    @Option(names = "--fail-fast", description = "stop at the first violation")
    private boolean failFast;

    @Option(names = "--trace", description = "print all that happens, for one seed")
    private boolean trace;

    @Option(names = "--nodes", paramLabel = "N", description = "the cluster's size (default: what suits the scenario)")
    private int nodes;

    @Option(
            names = "--costs",
            description =
                    "count frames, bytes and memory under writes, while machines are lost and slow; needs --nodes")
    private boolean costs;

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            description = "${COMPLETION-CANDIDATES} (default: RANDOM, or MACHINE_LOSS with --nodes)")
    private @Nullable Scenario scenario;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "show this")
    boolean help;

    private final PrintWriter out = new PrintWriter(System.out, false, StandardCharsets.UTF_8);
    private final long startNanos = System.nanoTime();
    private long shownNanos = startNanos;
    private long done;
    private long violations;
    private long known;
    private long faults;
    private long plans;
    private long succeeded;
    private long events;
    private long simulatedMillis;

    public static void main(String[] args) {
        System.exit(new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws InterruptedException {
        if (seeds < 1 || (trace && seeds > 1) || (nodes != 0 && nodes < 3)) {
            throw new CommandLine.ParameterException(
                    new CommandLine(this), "--seeds must be at least 1, and just 1 with --trace; --nodes at least 3");
        }
        if (costs) {
            if (nodes < 32) {
                throw new CommandLine.ParameterException(new CommandLine(this), "--costs needs --nodes 32 or more");
            }
            Costs.measure(from, nodes, phase -> {
                out.println(phase);
                out.println("  heap   KB_a_node=" + liveHeapBytes() / nodes / 1024);
                out.flush();
            });
            return 0;
        }
        Scenario chosen = scenario != null ? scenario : nodes == 0 ? Scenario.RANDOM : Scenario.MACHINE_LOSS;
        if (trace) {
            add(Simulation.run(from, chosen, nodes, out::println));
        } else {
            Sweep.run(from, seeds, chosen, nodes, failFast, this::add);
        }
        out.println(summary());
        out.flush();
        return violations == 0 ? 0 : 1;
    }

    private void add(Result result) {
        done++;
        faults += result.faults();
        plans += result.plans();
        succeeded += result.succeeded();
        events += result.events();
        simulatedMillis += result.simulatedNanos() / Timeline.MILLI;
        if (result.knownBug() != null) {
            known++;
            out.println("known bug in seed " + result.seed() + ": " + result.knownBug());
            out.flush();
        }
        if (result.violation() != null) {
            violations++;
            out.println("seed " + result.seed() + ": " + result.violation());
            out.flush();
        }
        if (System.nanoTime() - shownNanos > PROGRESS_NANOS) {
            shownNanos = System.nanoTime();
            System.err.println(summary());
        }
    }

    private String summary() {
        return "seeds=" + done + " violations=" + violations + " known=" + known + " faults=" + faults + " plans="
                + plans + " succeeded="
                + succeeded + " events=" + events + " simulated_s=" + simulatedMillis / 1000 + " wall_s="
                + (System.nanoTime() - startNanos) / Timeline.SECOND;
    }

    /** It includes the simulated disks. */
    private static long liveHeapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
