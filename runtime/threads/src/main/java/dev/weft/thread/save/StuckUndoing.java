package dev.weft.thread.save;

import dev.weft.loop.Loop;
import dev.weft.thread.base.Limits;
import dev.weft.thread.state.Snapshots;
import dev.weft.thread.state.ThreadSegment;
import org.jspecify.annotations.Nullable;

/**
 * Finds an undoing that waits for a private lock of a thread that it has stopped. It adds live keys again, whose
 * {@code hashCode} may take such a lock. Nothing reports that, so the saver's thread is looked at from outside.
 */
final class StuckUndoing implements AutoCloseable {
    /** How many ticks in a row must find it waiting. A running thread may hold it up for a moment. */
    private static final int TICKS = 10;

    private final ThreadSegment saver;
    private final Thread thread = Thread.currentThread();
    private final Runnable whenStuck;

    // Guarded by the loop lock.
    private Loop.Timer timer;
    private int ticks;

    private StuckUndoing(ThreadSegment saver, Runnable whenStuck) {
        this.saver = saver;
        this.whenStuck = whenStuck;
        this.timer = saver.loop().schedule(Limits.TICK_NANOS, this::look);
    }

    /** For the saver's own thread. The action runs under the lock, at most once. Null if nobody can have such a lock. */
    static @Nullable StuckUndoing maybeWatch(ThreadSegment saver, Runnable whenStuck) {
        if (!Snapshots.isBesidePrivateLocks()) {
            return null;
        }
        try (var _ = saver.loop().lock()) {
            return new StuckUndoing(saver, whenStuck);
        }
    }

    private void look() {
        Thread.State state = thread.getState();
        boolean waits = (state == Thread.State.BLOCKED || state == Thread.State.WAITING) && !saver.isBlocked();
        ticks = waits ? ticks + 1 : 0;
        if (ticks == TICKS) {
            whenStuck.run();
        } else {
            timer = saver.loop().schedule(Limits.TICK_NANOS, this::look);
        }
    }

    @Override
    public void close() {
        try (var _ = saver.loop().lock()) {
            timer.cancel();
        }
    }
}
