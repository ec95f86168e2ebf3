package dev.weft.thread;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The monitors that one thread holds on one member, and the one that it waits for there. Guarded by the loop lock. */
final class MonitorUse {
    /** The newest monitor held here. The others follow through {@link Cell#heldBelow}. */
    @Nullable
    Cell held;

    /** The newest monitor that a block here holds on another member. Only the thread itself uses it. */
    @Nullable
    RemoteHold remoteHolds;

    /** How many of its monitors, anywhere, others queued for when it got them. It only steers the scheduler. */
    int contended;

    /** The object whose monitor it queues for or waits on. Null exactly while its place is NONE. */
    @Nullable
    Cell awaited;

    /** Only {@link Monitor#move} changes this and its two neighbours. */
    Monitor.Place place = Monitor.Place.NONE;

    @Nullable
    Strand aheadInLine;

    @Nullable
    Strand behindInLine;

    /** When it joined its present line. */
    long awaitingSinceNanos;

    /** How long it stood in its latest queue, until that has been counted for a frame. */
    private long queuedNanos;

    void add(Cell cell) {
        cell.heldBelow = held;
        held = cell;
    }

    /** It is mostly the newest, but {@code wait} can release any. */
    void remove(Cell cell) {
        if (held == cell) {
            held = cell.heldBelow;
        } else {
            Cell above = Objects.requireNonNull(held);
            while (above.heldBelow != cell) {
                above = Objects.requireNonNull(above.heldBelow);
            }
            above.heldBelow = cell.heldBelow;
        }
        cell.heldBelow = null;
    }

    void startClock(long nowNanos) {
        awaitingSinceNanos = nowNanos;
    }

    /** It has reached the front of the queue. Returns how long that took. */
    long stopClock(long nowNanos) {
        queuedNanos = nowNanos - awaitingSinceNanos;
        return queuedNanos;
    }

    long takeQueuedNanos() {
        long nanos = queuedNanos;
        queuedNanos = 0;
        return nanos;
    }
}
