package dev.weft.replication;

import dev.weft.loop.Loop;
import dev.weft.store.Store;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One timer for all of a node's {@link Flusher}s. It is moved as their deadlines move, so it wakes nobody in vain. */
final class FlushTimer {
    private static final long LEAST_HEDGE_NANOS = 10_000_000;
    private static final long MOST_HEDGE_NANOS = 200_000_000;

    /** Deadlines this near are met in the same wake-up. */
    private static final long SLACK_NANOS = 4_000_000;

    private final Loop loop;
    private final Store store;
    private final List<Flusher> flushers = new ArrayList<>();
    private final Runnable reset = this::reset;
    private final Runnable ring = this::ring;
    private boolean resetDue;
    private Loop.@Nullable Timer timer;
    private long timerNanos;
    private long meanFlushNanos;

    FlushTimer(Loop loop, Store store) {
        this.store = store;
        this.loop = loop;
    }

    long nanoTime() {
        return loop.heldNanos();
    }

    /** How long a flush may take before it counts as slow. On a slow or full machine all are, and hedging would only add load. */
    long hedgeNanos() {
        return Math.clamp(3 * meanFlushNanos, LEAST_HEDGE_NANOS, MOST_HEDGE_NANOS);
    }

    void flushTook(long nanos) {
        meanFlushNanos += (Math.min(nanos, MOST_HEDGE_NANOS) - meanFlushNanos) / 32;
    }

    void deadlineChanged(Flusher flusher) {
        if (!flusher.listed) {
            flusher.listed = true;
            flushers.add(flusher);
        }
        // A busy node is awake anyway, so there the timer is left to ring early.
        if (!resetDue && !(timer != null && flusher.deadlineNanos() - timerNanos >= 0 && store.isBusy())) {
            resetDue = true;
            loop.atBatchEnd(reset);
        }
    }

    private void ring() {
        timer = null;
        long horizon = loop.nanoTime() + SLACK_NANOS;
        for (int i = 0; i < flushers.size(); i++) {
            Flusher flusher = flushers.get(i);
            if (flusher.hasDeadline() && flusher.deadlineNanos() - horizon <= 0) {
                flusher.deadlinePassed();
            }
        }
        if (!resetDue) {
            reset();
        }
    }

    private void reset() {
        resetDue = false;
        long first = 0;
        int kept = 0;
        for (int i = 0; i < flushers.size(); i++) {
            Flusher flusher = flushers.get(i);
            flusher.listed = flusher.hasDeadline();
            if (flusher.listed) {
                first = kept == 0 || flusher.deadlineNanos() - first < 0 ? flusher.deadlineNanos() : first;
                flushers.set(kept++, flusher);
            }
        }
        while (flushers.size() > kept) {
            flushers.removeLast();
        }
        if (timer != null && (kept == 0 || first != timerNanos)) {
            timer.cancel();
            timer = null;
        }
        if (timer == null && kept > 0) {
            timerNanos = first;
            timer = loop.schedule(Math.max(0, first - loop.nanoTime()), ring);
        }
    }
}
