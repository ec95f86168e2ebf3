package dev.weft.net;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Runs the steps of handshakes beside the loop, which a thousand new connections would otherwise stop. They go by their {@link Rank}. So under
 * a flood the handshakes that begin also end, and the process's own do not queue behind it.
 *
 * <p>A handshake has a time limit. In a long queue the oldest is always about to pass it, so if that were begun, none would ever end. The
 * newest is begun instead, and the oldest is dialled again.
 */
final class TlsWorkers {
    private static final long LONG_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The first goes first. */
    enum Rank {
        /** This end has spoken. */
        UNDER_WAY,
        OWN_DIAL,
        NEWCOMER
    }

    private record Step(long sinceNanos, BooleanSupplier isWanted, Runnable work, Runnable then) {}

    private final Executor threads;
    private final Executor loop;
    private final LongSupplier nanoTime;
    private final Map<Rank, ArrayDeque<Step>> waiting = new EnumMap<>(Rank.class);

    /** @param loop runs a task in the loop's turn */
    TlsWorkers(Executor threads, Executor loop, LongSupplier nanoTime) {
        this.threads = threads;
        this.loop = loop;
        this.nanoTime = nanoTime;
    }

    /** Does the work on another thread, if it is still wanted by then. What follows runs in the loop's turn either way. */
    void run(Rank rank, BooleanSupplier isWanted, Runnable work, Runnable then) {
        synchronized (this) {
            waiting.computeIfAbsent(rank, _ -> new ArrayDeque<>())
                    .add(new Step(nanoTime.getAsLong(), isWanted, work, then));
        }
        threads.execute(this::runNext);
    }

    private void runNext() {
        Step step = next();
        try {
            if (step.isWanted.getAsBoolean()) {
                step.work.run();
            }
        } finally {
            loop.execute(step.then);
        }
    }

    /** There is one for each call. */
    private synchronized Step next() {
        Map.Entry<Rank, ArrayDeque<Step>> first = waiting.entrySet().stream()
                .filter(queue -> !queue.getValue().isEmpty())
                .findFirst()
                .orElseThrow();
        Step oldest = first.getValue().getFirst();
        boolean isTooOld = first.getKey() != Rank.UNDER_WAY
                && nanoTime.getAsLong() - oldest.sinceNanos > LONG_WAIT_NANOS
                && oldest.isWanted.getAsBoolean();
        return isTooOld ? first.getValue().removeLast() : first.getValue().removeFirst();
    }
}
