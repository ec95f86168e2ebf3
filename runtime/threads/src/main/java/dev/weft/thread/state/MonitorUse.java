package dev.weft.thread.state;

import dev.weft.model.ThreadId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The monitors that one thread holds on one member, and the one that it waits for there. Guarded by the loop lock. */
public final class MonitorUse {
    /** The newest monitor held here. The others follow through {@link Monitor#heldBelow}. */
    @Nullable
    ResidentObject held;

    /** The newest monitor that a block here holds on another member. Only the thread itself uses it. */
    @Nullable
    RemoteHold remoteHolds;

    /** How many of its monitors, anywhere, others queued for when it got them. It only steers the scheduler. */
    int contended;

    /** The object whose monitor it queues for or waits on. Null exactly while its place is NONE. */
    @Nullable
    ResidentObject awaited;

    /** The object whose monitor it has let go in {@code wait}, until it goes on with it. */
    private @Nullable ResidentObject released;

    /** Only {@link Monitor#move} changes this and its two neighbours. */
    Monitor.Place place = Monitor.Place.NONE;

    @Nullable
    ThreadSegment aheadInLine;

    @Nullable
    ThreadSegment behindInLine;

    /** The object that it waits to enter, since that has no finished body. */
    @Nullable
    ResidentObject awaitedBody;

    /** The thread whose end it waits for, with no limit. */
    @Nullable
    ThreadId joined;

    /**
     * A plain object whose monitor it holds, or else cannot go on without. Its own thread writes this without the lock, and
     * clears it before it leaves that monitor.
     */
    private volatile @Nullable Object plain;

    /** When it joined its present line, or began one of those two waits. */
    long awaitingSinceNanos;

    /** How long it stood in its latest queue, until that has been counted for a frame. */
    private long queuedNanos;

    void add(ResidentObject resident) {
        resident.heldBelow = held;
        held = resident;
    }

    /** It is mostly the newest, but {@code wait} can release any. */
    void remove(ResidentObject resident) {
        if (held == resident) {
            held = resident.heldBelow;
        } else {
            ResidentObject above = Objects.requireNonNull(held);
            while (above.heldBelow != resident) {
                above = Objects.requireNonNull(above.heldBelow);
            }
            above.heldBelow = resident.heldBelow;
        }
        resident.heldBelow = null;
    }

    /** The thread that this one cannot go on without, as far as the runtime knows. */
    public @Nullable ThreadId blocker() {
        ThreadSegment blocker = awaitedBody != null
                ? awaitedBody.awaitedForBody()
                : awaited != null && !place.isWaiting() ? awaited.holder : null;
        return blocker != null ? blocker.id : joined;
    }

    void setPlain(@Nullable Object lock) {
        plain = lock;
    }

    public @Nullable Object plain() {
        return plain;
    }

    public void setReleased(@Nullable ResidentObject resident) {
        released = resident;
    }

    public @Nullable ResidentObject released() {
        return released;
    }

    public void startClock(long nowNanos) {
        awaitingSinceNanos = nowNanos;
    }

    /** It has reached the front of the queue. Returns how long that took. */
    public long stopClock(long nowNanos) {
        queuedNanos = nowNanos - awaitingSinceNanos;
        return queuedNanos;
    }

    public long takeQueuedNanos() {
        long nanos = queuedNanos;
        queuedNanos = 0;
        return nanos;
    }

    // What other packages may read. The fields' comments say what each means.

    public @Nullable ResidentObject held() {
        return held;
    }

    public @Nullable RemoteHold remoteHolds() {
        return remoteHolds;
    }

    public int contended() {
        return contended;
    }

    public @Nullable ResidentObject awaited() {
        return awaited;
    }

    public @Nullable ResidentObject awaitedBody() {
        return awaitedBody;
    }

    public Monitor.Place place() {
        return place;
    }

    public long awaitingSinceNanos() {
        return awaitingSinceNanos;
    }
}
