package dev.weft.loop;

import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Tells from the age of the queues for a carrier whether the process is overloaded. It only steers, so races do no harm. */
final class Backlog {
    /** A process is overloaded if its ready threads all wait this long, and for longer than a hiccup takes to clear. */
    private static final long LAG_NANOS = 50_000_000;

    private static final long STANDING_NANOS = 40_000_000;

    private final Queue<Ready> ready;

    /** The queues that go ahead of the ready one. After a mass cancel they have all the work. */
    private final Queue<Task> urgent;

    private final InterruptedQueue interrupted;

    /** The loop's last look at the clock, and its last look that found no long wait in the queue. */
    private long coarseNanos = System.nanoTime();

    private long promptNanos = coarseNanos;

    /** The last batch left no thread waiting. The loop may have slept since, which a newer thread has not waited for. */
    private boolean drained;

    private boolean drainedAhead;

    /** Until then it counts that a job had waited long before it came to the queues. */
    private long heldBackUntil = coarseNanos;

    // The jobs that were held back since the last takeQueuedNanos.
    private long heldBackNanos;
    private long heldBackJobs;

    Backlog(Queue<Ready> ready, Queue<Task> urgent, InterruptedQueue interrupted) {
        this.urgent = urgent;
        this.interrupted = interrupted;
        this.ready = ready;
    }

    void queued(Task task) {
        task.queuedNanos = coarseNanos;
    }

    void heldBack(long nanos) {
        if (nanos >= LAG_NANOS) {
            heldBackUntil = coarseNanos + LAG_NANOS;
        }
        heldBackNanos += nanos;
        heldBackJobs++;
    }

    /** See {@link Loop#takeQueuedNanos}. */
    long takeQueuedNanos() {
        long before = heldBackNanos / Math.max(1, heldBackJobs);
        heldBackNanos = 0;
        heldBackJobs = 0;
        return before + Math.max(drained ? 0 : age(ready.peek()), drainedAhead ? 0 : age(urgent.peek()));
    }

    private long age(@Nullable Ready first) {
        return first == null ? 0 : coarseNanos - first.queuedNanos();
    }

    long coarseNanos() {
        return coarseNanos;
    }

    void batchBegins(long now) {
        coarseNanos = now;
        boolean lags = !drained && (lags(ready.peek(), now) || now - heldBackUntil < 0);
        lags |= !drainedAhead && (lags(urgent.peek(), now) || lags(interrupted.peek(), now));
        if (!lags) {
            promptNanos = now;
        }
    }

    private static boolean lags(@Nullable Ready first, long now) {
        return first != null && now - first.queuedNanos() >= LAG_NANOS;
    }

    void batchEnds() {
        drained = ready.isEmpty();
        drainedAhead = urgent.isEmpty() && interrupted.isEmpty();
    }

    boolean isDrained() {
        return drained;
    }

    boolean isStanding() {
        return coarseNanos - promptNanos > STANDING_NANOS;
    }
}
