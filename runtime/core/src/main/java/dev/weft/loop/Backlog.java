package dev.weft.loop;

import java.util.List;
import java.util.Queue;

/** Tells from the age of the queues for a carrier whether the process is overloaded. It only steers, so races do no harm. */
final class Backlog {
    /** A process is overloaded if its ready threads all wait this long, and for longer than a hiccup takes to clear. */
    private static final long LAG_NANOS = 50_000_000;

    private static final long STANDING_NANOS = 40_000_000;

    private final Queue<Task> ready;

    /** The queues that go ahead of the ready one. After a mass cancel they have all the work. */
    private final List<Queue<Task>> ahead;

    /** The loop's last look at the clock, and its last look that found no long wait in the queue. */
    private long coarseNanos = System.nanoTime();

    private long promptNanos = coarseNanos;

    /** The last batch left no thread waiting. The loop may have slept since, which a newer thread has not waited for. */
    private boolean drained;

    private boolean drainedAhead;

    Backlog(Queue<Task> ready, List<Queue<Task>> ahead) {
        this.ahead = ahead;
        this.ready = ready;
    }

    void queued(Task task) {
        task.queuedNanos = coarseNanos;
    }

    void batchBegins(long now) {
        coarseNanos = now;
        boolean lags = !drained && lags(ready, now);
        for (int i = 0; i < ahead.size() && !drainedAhead; i++) {
            lags |= lags(ahead.get(i), now);
        }
        if (!lags) {
            promptNanos = now;
        }
    }

    private static boolean lags(Queue<Task> queue, long now) {
        Task first = queue.peek();
        return first != null && now - first.queuedNanos >= LAG_NANOS;
    }

    void batchEnds() {
        drained = ready.isEmpty();
        drainedAhead = true;
        for (int i = 0; i < ahead.size(); i++) {
            drainedAhead &= ahead.get(i).isEmpty();
        }
    }

    boolean isDrained() {
        return drained;
    }

    boolean isStanding() {
        return coarseNanos - promptNanos > STANDING_NANOS;
    }
}
