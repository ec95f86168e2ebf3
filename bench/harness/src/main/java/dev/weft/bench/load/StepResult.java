package dev.weft.bench.load;

import dev.weft.bench.measure.Latencies;
import dev.weft.bench.measure.Violations;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * What drivers saw of one step. Results of the same step add up.
 *
 * <p>A plan's <em>ideal end</em> is when it would end on an infinitely fast system: when it was due, or in {@code peak}
 * when its answer or cancel was. A plan belongs to the window if its ideal end does, and its latency runs from there.
 */
public final class StepResult {
    public static final long SLOT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Whole latencies. In {@code peak}, of the plans whose quote's delay began when they reached it. */
    final Latencies whole = new Latencies();

    /** Of the other plans of {@code peak}, whose way out may hide in the quote's delay. */
    final Latencies partial = new Latencies();

    final Latencies cancels = new Latencies();
    final Violations violations = new Violations();

    /** For each slot of the window, the plans whose ideal end lies in it, and those of them that were late. */
    final long[] due;

    final long[] late;

    /** Plans that ended within the window, whenever they were due. */
    long finished;

    long failed;
    long slowestFailureNanos;
    double meanLive;

    StepResult(Step step) {
        due = new long[(int) Math.ceilDiv(step.toNanos() - step.fromNanos(), SLOT_NANOS)];
        late = new long[due.length];
    }

    public void add(StepResult other) {
        whole.addAll(other.whole);
        partial.addAll(other.partial);
        cancels.addAll(other.cancels);
        violations.addAll(other.violations);
        Arrays.setAll(due, slot -> due[slot] + other.due[slot]);
        Arrays.setAll(late, slot -> late[slot] + other.late[slot]);
        finished += other.finished;
        failed += other.failed;
        slowestFailureNanos = Math.max(slowestFailureNanos, other.slowestFailureNanos);
        meanLive += other.meanLive;
    }

    /** Partial latencies are lower bounds, so they can only make the figure worse. */
    public double millisAt(double percentile) {
        return Math.max(whole.millisAt(percentile), partial.millisAt(percentile));
    }

    public double seconds() {
        return due.length * SLOT_NANOS / 1e9;
    }

    /** By how many plans the backlog grew over the window. */
    public long backlogGrowth() {
        return Arrays.stream(due).sum() - finished;
    }

    /** The end of the last slot in this span, in seconds of the window, in which over 1% of plans took over 200 ms. */
    public double lateUntil(double fromSeconds, double toSeconds) {
        double until = fromSeconds;
        for (int slot = 0; slot < due.length; slot++) {
            double end = (slot + 1) * SLOT_NANOS / 1e9;
            if (end > fromSeconds && end <= toSeconds && late[slot] * 100 > due[slot]) {
                until = end;
            }
        }
        return until;
    }

    public Latencies cancels() {
        return cancels;
    }

    public Violations violations() {
        return violations;
    }

    public long finished() {
        return finished;
    }

    public long failed() {
        return failed;
    }

    public double slowestFailureMillis() {
        return slowestFailureNanos / 1e6;
    }

    public double meanLive() {
        return meanLive;
    }
}
