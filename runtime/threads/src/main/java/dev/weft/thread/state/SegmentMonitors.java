package dev.weft.thread.state;

import dev.weft.model.ThreadId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The monitors that one thread holds on one member, and the one that it waits for there. This is a layer of every
 * {@link ThreadSegment}. Guarded by the loop lock.
 */
public abstract sealed class SegmentMonitors extends SegmentCalls permits SegmentLoading {
    /** The newest monitor held here. The others follow through {@link Monitor#heldBelow}. */
    @Nullable
    ResidentObject heldMonitor;

    /** The newest monitor that a block here holds on another member. Only the thread itself uses it. */
    @Nullable
    RemoteHold remoteHolds;

    /** How long the queues of its monitors, anywhere, were together when it got them, counting itself. It only decides who goes first. */
    int contended;

    /** The object whose monitor it queues for or waits on. Null exactly while its place is NONE. */
    @Nullable
    ResidentObject awaitedMonitor;

    /** The object whose monitor it has let go in {@code wait}, until it goes on with it. */
    private @Nullable ResidentObject releasedMonitor;

    /** Only {@link Monitor#move} changes this and its two neighbours. */
    Monitor.Place place = Monitor.Place.NONE;

    @Nullable
    ThreadSegment aheadInLine;

    @Nullable
    ThreadSegment behindInLine;

    /** How many later threads have stepped in just before it, in its present queue. */
    byte letAhead;

    /** The object that it waits to enter, since that has no finished body. */
    @Nullable
    ResidentObject awaitedBody;

    /** The object whose maker or transaction it waits out; see {@link ThreadSegment#awaitHoldOf}. */
    @Nullable
    ResidentObject awaitedHold;

    /** The thread whose end it waits for, with no limit. */
    @Nullable
    ThreadId joined;

    /**
     * A plain object whose monitor it holds, or else cannot go on without. Its own thread writes this without the lock, and
     * clears it before it leaves that monitor.
     */
    private volatile @Nullable Object plainMonitor;

    /** When it joined its present line, or began one of those two waits. */
    long awaitingSinceNanos;

    /** How long it stood in its latest queue, until that has been counted for a frame. */
    private long queuedNanos;

    void addHeld(ResidentObject resident) {
        resident.heldBelow = heldMonitor;
        heldMonitor = resident;
    }

    /** It is mostly the newest, but {@code wait} can release any. */
    void removeHeld(ResidentObject resident) {
        if (heldMonitor == resident) {
            heldMonitor = resident.heldBelow;
        } else {
            ResidentObject above = Objects.requireNonNull(heldMonitor);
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
                : awaitedMonitor != null && !place.isWaiting() ? awaitedMonitor.holder : null;
        if (blocker == null && awaitedHold != null) {
            blocker = awaitedHold.maker() != null ? awaitedHold.maker() : awaitedHold.holder;
        }
        return blocker != null ? blocker.id : joined;
    }

    void setPlainMonitor(@Nullable Object lock) {
        plainMonitor = lock;
    }

    public @Nullable Object plainMonitor() {
        return plainMonitor;
    }

    public void setReleasedMonitor(@Nullable ResidentObject resident) {
        releasedMonitor = resident;
    }

    public @Nullable ResidentObject releasedMonitor() {
        return releasedMonitor;
    }

    public void startWaitClock(long nowNanos) {
        awaitingSinceNanos = nowNanos;
    }

    /** It has reached the front of the queue. Returns how long that took. */
    public long stopWaitClock(long nowNanos) {
        queuedNanos = nowNanos - awaitingSinceNanos;
        return queuedNanos;
    }

    public long takeQueuedNanos() {
        long nanos = queuedNanos;
        queuedNanos = 0;
        return nanos;
    }

    // What other packages may read. The fields' comments say what each means.

    public @Nullable ResidentObject heldMonitor() {
        return heldMonitor;
    }

    public @Nullable RemoteHold remoteHolds() {
        return remoteHolds;
    }

    public int contended() {
        return contended;
    }

    public @Nullable ResidentObject awaitedMonitor() {
        return awaitedMonitor;
    }

    public @Nullable ResidentObject awaitedBody() {
        return awaitedBody;
    }

    public @Nullable ResidentObject awaitedHold() {
        return awaitedHold;
    }

    public Monitor.Place place() {
        return place;
    }

    public long awaitingSinceNanos() {
        return awaitingSinceNanos;
    }
}
