package dev.weft.thread;

import dev.weft.loop.Loop;
import dev.weft.thread.base.Limits;
import dev.weft.thread.state.Death;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The end of a process's threads, when its session closes or it exits. Their locks may pass on only once they are out of
 * them, and the loop may stop only once they have ended. Call without the lock.
 */
public final class Closing {
    /** How long the closer itself waits for each of those. */
    private static final long LIMIT_NANOS = 500 * Limits.MILLI;

    private static final long CANCELS_LIMIT_NANOS = 5_000 * Limits.MILLI;

    /** Cancels that wait for their window leave at 800 a second even if none is answered. */
    private static final long HELD_CANCELS_LIMIT_NANOS = 300_000 * Limits.MILLI;

    private final Loop loop;
    private final CurrentIncarnation current;

    Closing(Loop loop, CurrentIncarnation current) {
        this.loop = loop;
        this.current = current;
    }

    /** Fails every thread, and lets no other begin. They keep their locks, and have their grace. */
    public void failThreads() {
        awaitCancels();
        try (var _ = loop.lock()) {
            current.failThreads(_ -> true);
        }
    }

    /**
     * Fails this member's own threads that are in calls, and waits briefly for their chains to hear. A member that has left
     * can tell nobody, so those threads would keep their locks until their vouchers were over.
     */
    public void failCalls() {
        awaitCancels();
        try (var _ = loop.lock()) {
            current.failThreads(segment -> segment.lifetime() != null && segment.outcall() != null);
        }
        awaitNone(Death::isUntold);
    }

    /** Waits briefly, and returns whether every thread is out of all shared calls and monitors. */
    public boolean awaitOut() {
        return awaitNone(Closing::mayRunInside);
    }

    /** Runs the action once every thread is out. If that takes long, this returns first. */
    public void whenOut(Runnable action) {
        whenNone(Closing::mayRunInside, action);
    }

    /** As {@link #whenOut}, once the started threads have ended too. */
    public void whenEnded(Runnable action) {
        whenNone(segment -> !hasDiedDormant(segment) && ThreadSegments.runs(segment), action);
    }

    private static boolean mayRunInside(ThreadSegment segment) {
        return !hasDiedDormant(segment) && segment.isInside();
    }

    private static boolean hasDiedDormant(ThreadSegment segment) {
        Death death = segment.death();
        return death != null && death.wasDormant;
    }

    private void whenNone(Predicate<ThreadSegment> awaited, Runnable action) {
        if (awaitNone(awaited)) {
            action.run();
            return;
        }
        Thread.ofPlatform().daemon().name("weft-closing").start(() -> {
            while (any(awaited)) {
                LockSupport.parkNanos(Limits.TICK_NANOS);
            }
            action.run();
        });
    }

    /** A cancel is followed up only while its sender's process lives. */
    public void awaitCancels() {
        var _ = awaitEndOf(() -> underLock(current::holdsCancelsBack), HELD_CANCELS_LIMIT_NANOS);
        var _ = awaitEndOf(() -> underLock(current::isCancelling), CANCELS_LIMIT_NANOS);
    }

    private boolean awaitNone(Predicate<ThreadSegment> awaited) {
        return awaitEndOf(() -> any(awaited), LIMIT_NANOS);
    }

    private boolean awaitEndOf(BooleanSupplier condition, long limitNanos) {
        long deadline = loop.nanoTime() + limitNanos;
        boolean interrupted = false;
        while (condition.getAsBoolean() && loop.nanoTime() - deadline < 0) {
            interrupted |= Thread.interrupted();
            LockSupport.parkNanos(5 * Limits.MILLI);
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
        return !condition.getAsBoolean();
    }

    private boolean any(Predicate<ThreadSegment> test) {
        return underLock(() -> current.anyThread(test));
    }

    private boolean underLock(BooleanSupplier condition) {
        try (var _ = loop.lock()) {
            return condition.getAsBoolean();
        }
    }
}
