package dev.weft.bench;

import dev.weft.bench.load.Profile;
import dev.weft.bench.load.StepResult;
import dev.weft.bench.measure.Latencies;
import dev.weft.bench.measure.Violations;
import dev.weft.local.UserError;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The figures of a run, and the verdict on them. The reports of regions that ran side by side add up.
 *
 * @param counters the wrong counters, which are checked once, after the last step
 */
public record Report(
        int format,
        Profile profile,
        List<Integer> regions,
        List<Double> faultSeconds,
        List<Rate> steps,
        Violations counters) {
    static final int FORMAT = 1;

    private static final double P99_LIMIT_MILLIS = 50;
    private static final double P999_LIMIT_MILLIS = 200;

    /** One step, over all drivers. */
    record Rate(int rate, StepResult result, Usage usage) {
        /** A backlog of less than the latency limit's worth of plans is ordinary scatter. */
        boolean inTime() {
            return result.millisAt(99) <= P99_LIMIT_MILLIS
                    && result.millisAt(99.9) <= P999_LIMIT_MILLIS
                    && result.finished() > 0
                    && result.backlogGrowth() <= 10 + rate * P999_LIMIT_MILLIS / 1000;
        }
    }

    public long violations() {
        return counters.count()
                + steps.stream()
                        .mapToLong(step -> step.result().violations().count())
                        .sum();
    }

    /** Prints what is left to say, ending with the line of the highest rate held, and returns the exit code. */
    public int conclude(PrintStream out) {
        print(counters, out);
        long violations = violations();
        Rate best = steps.stream()
                .filter(Rate::inTime)
                .max(Comparator.comparingInt(Rate::rate))
                .orElse(steps.getFirst());
        if (violations > 0) {
            out.println("Promises were broken or answers were wrong.");
        } else {
            out.println("Every counter is right, " + (best.inTime() ? "and " : "but ") + best.rate() + " plans/s was "
                    + (best.inTime() ? "held." : "not held."));
        }
        out.println(figures(best, violations));
        if (violations > 0) {
            return 1;
        }
        return best.inTime() ? 0 : 2;
    }

    static void print(Rate step, List<Double> faultSeconds, PrintStream out) {
        StepResult result = step.result();
        out.println("rate " + step.rate() + ", " + (step.inTime() ? "in time: " : "late: ")
                + figures(step, result.violations().count()));
        out.println("  " + step.usage().describe(result.seconds()));
        Latencies cancels = result.cancels();
        if (cancels.count() > 0) {
            out.printf(
                    Locale.ROOT,
                    "  %d cancels: p50 %.2f ms, p99 %.2f ms%n",
                    cancels.count(),
                    cancels.millisAt(50),
                    cancels.millisAt(99));
        }
        for (int i = 0; i < faultSeconds.size(); i++) {
            double at = faultSeconds.get(i);
            double next = i + 1 < faultSeconds.size() ? faultSeconds.get(i + 1) : result.seconds();
            out.printf(
                    Locale.ROOT,
                    "  fault at %.1f s: back to full rate after %.1f s%n",
                    at,
                    result.lateUntil(at, next) - at);
        }
        if (result.failed() > 0) {
            out.println("  " + result.failed() + " plans failed and were started again");
        }
        print(result.violations(), out);
    }

    private static void print(Violations violations, PrintStream out) {
        violations.examples().forEach(example -> out.println("violation: " + example));
        if (violations.count() > 0) {
            out.println("  violations by kind: " + violations.byKind());
        }
    }

    private static String figures(Rate step, long violations) {
        StepResult result = step.result();
        return String.format(
                Locale.ROOT,
                "plans/s=%.0f p50_ms=%.2f p99_ms=%.2f p999_ms=%.2f cancel_max_ms=%.1f failure_max_ms=%.0f"
                        + " live_threads=%.0f cpu_s_per_1000=%.3f violations=%d",
                result.finished() / result.seconds(),
                result.millisAt(50),
                result.millisAt(99),
                result.millisAt(99.9),
                result.cancels().millisAt(100),
                result.slowestFailureMillis(),
                result.meanLive(),
                step.usage().cpuSeconds() * 1000 / Math.max(1, result.finished()),
                violations);
    }

    /** Adds the other's figures to this one's, which are used up. */
    Report plus(Report other) {
        if (profile != other.profile
                || !faultSeconds.equals(other.faultSeconds)
                || steps.size() != other.steps.size()
                || steps.getFirst().result().seconds()
                        != other.steps.getFirst().result().seconds()) {
            throw new UserError("only runs with the same profile, --seconds, --fault-at and number of rates add up");
        }
        if (!Collections.disjoint(regions, other.regions)) {
            throw new UserError("one run is given twice; each needs its own --region or --part");
        }
        List<Rate> sums = new ArrayList<>();
        for (int i = 0; i < steps.size(); i++) {
            Rate mine = steps.get(i);
            Rate theirs = other.steps.get(i);
            mine.result().add(theirs.result());
            mine.usage().add(theirs.usage());
            sums.add(new Rate(mine.rate() + theirs.rate(), mine.result(), mine.usage()));
        }
        counters.addAll(other.counters);
        List<Integer> allRegions =
                Stream.concat(regions.stream(), other.regions.stream()).toList();
        return new Report(FORMAT, profile, allRegions, faultSeconds, sums, counters);
    }
}
