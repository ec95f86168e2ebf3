package dev.weft.loop;

import java.util.Queue;

/** Tells from the age of the ready queue whether the process is overloaded. It only steers, so races do no harm. */
final class Backlog {
    /** A process is overloaded if its ready threads all wait this long, and for longer than a hiccup takes to clear. */
    private static final long LAG_NANOS = 50_000_000;

    private static final long STANDING_NANOS = 40_000_000;

    private final Queue<Task> ready;

    /** The loop's last look at the clock, and its last look that found no long wait in the queue. */
    private long coarseNanos = System.nanoTime();

    private long promptNanos = coarseNanos;

    /** The last batch left no thread waiting. The loop may have slept since, which a newer thread has not waited for. */
    private boolean drained;

    Backlog(Queue<Task> ready) {
        this.ready = ready;
    }

    void queued(Task task) {
        task.queuedNanos = coarseNanos;
    }

    void batchBegins(long now) {
        coarseNanos = now;
        Task first = ready.peek();
        if (drained || first == null || now - first.queuedNanos < LAG_NANOS) {
            promptNanos = now;
        }
    }

    void batchEnds() {
        drained = ready.isEmpty();
    }

    boolean isDrained() {
        return drained;
    }

    boolean isStanding() {
        return coarseNanos - promptNanos > STANDING_NANOS;
    }
}
