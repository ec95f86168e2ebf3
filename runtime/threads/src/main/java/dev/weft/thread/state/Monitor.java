package dev.weft.thread.state;

import dev.weft.thread.change.SharedHold;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An object's monitor: its holder, its queue and its waiters. {@code Monitors} runs the protocol. Guarded by the loop
 * lock.
 *
 * <p>Both lines are first come, first served. They are rings of the segments themselves, so standing in one allocates
 * nothing. Invariant: the queue is empty while there is no holder.
 */
public abstract class Monitor {
    /**
     * Where a segment stands. It is in at most one line of one monitor.
     *
     * <pre>
     * NONE -> QUEUED                        it found the monitor held
     * NONE -> WAITING, TIMED_WAITING        it held the monitor, and called wait
     * WAITING, TIMED_WAITING -> NOTIFIED    it is in the queue, and must pass the notification on if it dies
     * any -> NONE                           it got the monitor or failed, or an interrupt or its limit ended its wait
     * </pre>
     */
    public enum Place {
        NONE,
        QUEUED,
        WAITING,
        TIMED_WAITING,
        NOTIFIED;

        public boolean isWaiting() {
            return this == WAITING || this == TIMED_WAITING;
        }
    }

    @Nullable
    ThreadSegment holder;

    /** The holder was woken by a notify, which must pass on if its hold is undone. */
    boolean holderNotified;

    /** The holder had to queue, and left others in the queue. */
    boolean holderQueued;

    /** This hold's fencing token, or 0 if nobody has asked. */
    long token;

    /** The marks of the frames that the holder and its streams have left since it took the monitor. */
    long heldTouched;

    /** Code of the hold has reached outside the saved state, as any use of a transient field does. */
    boolean holdIsExposed;

    /** The hold is being undone, so nothing of it may be saved. */
    boolean holdIsVoid;

    /** Null until a call without the monitor changes the object during this hold. */
    volatile @Nullable SharedHold sharedHold;

    /** What an undoing of the hold must take back, though no state shows it. Null for nothing. Grows under the lock. */
    private volatile @Nullable List<Runnable> takeBacks;

    /** How many of those the save under way has made needless. Only the saver uses this. */
    private int takeBacksInSave;

    private @Nullable ThreadSegment firstQueued;
    private @Nullable ThreadSegment firstWaiter;
    private int queueLength;
    private int waiterCount;

    /** When the monitor last passed to a thread in its queue, and since when it has done so without standing still. */
    private long passedNanos;

    private long movingSinceNanos;

    /** The monitor passes to a thread in its queue. Returns how long that has moved with no gap of the given length. */
    public final long notePassedOn(long now, long stillNanos) {
        if (Math.abs(now - passedNanos) > stillNanos) {
            movingSinceNanos = now;
        }
        passedNanos = now;
        return now - movingSinceNanos;
    }

    public final void giveToken(long fencingToken) {
        token = fencingToken;
    }

    /** A frame of the holder or of one of its streams ends, with these marks. */
    public final void addToHold(long marks) {
        heldTouched |= holder == null ? 0 : marks;
    }

    /** The holder has run no code under this hold yet. */
    public final void holdBegun() {
        holdIsExposed = false;
        forgetTakeBacks();
        holdMovedParts();
    }

    /**
     * The hold has changed one of these fields in a way that no comparison shows. The action runs under the lock if the hold is
     * undone before it is next saved.
     */
    public final void whenUndone(long fields, Runnable takeBack) {
        SharedHold hold = shareHold();
        if (hold != null) {
            hold.addChanged(fields);
        }
        List<Runnable> all = Objects.requireNonNullElseGet(takeBacks, ArrayList::new);
        all.add(takeBack);
        takeBacks = all;
    }

    /** Under the lock, while the object is frozen: a call's snapshot has all that the hold has changed so far. */
    public final void savingHoldSoFar() {
        List<Runnable> all = takeBacks;
        takeBacksInSave = all == null ? 0 : all.size();
    }

    public final boolean hasTakeBacks() {
        return takeBacks != null;
    }

    /** Under the lock: that save is over. If it was written, no undoing takes those changes back. */
    public final void savedHoldSoFar(boolean written) {
        List<Runnable> all = takeBacks;
        if (written && all != null) {
            all.subList(0, Math.min(takeBacksInSave, all.size())).clear();
        }
        takeBacksInSave = 0;
    }

    private void forgetTakeBacks() {
        if (takeBacks != null) {
            takeBacks = null; // it is volatile, and the test spares nearly every hold a fence
        }
    }

    /** A holder that has kept a part from before its hold can change that in whatever field it has moved to. */
    private void holdMovedParts() {
        for (Frame frame = holder == null ? null : holder.frame; frame != null; frame = frame.outer) {
            if (frame.resident == this && frame.held() != 0 && frame.mayHoldMovedPart()) {
                heldTouched = Frame.ALL_FIELDS;
            }
        }
    }

    public final void exposeHold() {
        holdIsExposed = holder != null;
    }

    /** Returns whether the holder was notified, once. The caller passes that on. */
    public final boolean takeNotification() {
        boolean notified = holderNotified;
        holderNotified = false;
        return notified;
    }

    /** All that the hold has changed so far is saved. */
    public final void holdSaved() {
        heldTouched = 0;
        forgetTakeBacks();
    }

    /** That thread begins to undo a hold, which is its own unless it constructs the object. */
    public final void beginUndoingHold(ThreadSegment saver) {
        holdIsVoid = holder == saver;
        List<Runnable> all = takeBacks;
        if (holdIsVoid && all != null) {
            takeBacks = null;
            all.forEach(Runnable::run);
        }
    }

    /** The holder's changes are undone, and it goes on holding. */
    public final void holdUndone() {
        heldTouched = 0;
        sharedHold = null;
        token = 0; // the old one names a hold that is void
        holdIsVoid = false;
        holdMovedParts();
    }

    /** A call without the monitor is about to change the object. Null if nobody holds the monitor. */
    public final @Nullable SharedHold shareHold() {
        if (sharedHold == null && holder != null) {
            sharedHold = new SharedHold();
        }
        return sharedHold;
    }

    public final @Nullable ThreadSegment firstQueued() {
        return firstQueued;
    }

    public final @Nullable ThreadSegment firstWaiter() {
        return firstWaiter;
    }

    public final boolean hasWaiters() {
        return firstWaiter != null;
    }

    public final int queueLength() {
        return queueLength;
    }

    public final int waiterCount() {
        return waiterCount;
    }

    /** The first in the queue, up to that many. */
    public final List<ThreadSegment> queued(int most) {
        return list(firstQueued, Math.min(most, queueLength));
    }

    /** The first waiters, up to that many. */
    public final List<ThreadSegment> waiters(int most) {
        return list(firstWaiter, Math.min(most, waiterCount));
    }

    /** Takes the segment out of its line here, if it is in one, and puts it at the end of the line for that place. */
    final void move(ThreadSegment segment, Place to) {
        if (segment.monitors.place.isWaiting()) {
            firstWaiter = without(firstWaiter, segment);
            waiterCount--;
        } else if (segment.monitors.place != Place.NONE) {
            firstQueued = without(firstQueued, segment);
            queueLength--;
        }
        segment.monitors.place = to;
        if (to.isWaiting()) {
            firstWaiter = with(firstWaiter, segment);
            waiterCount++;
        } else if (to != Place.NONE) {
            firstQueued = with(firstQueued, segment);
            queueLength++;
        }
    }

    private static ThreadSegment with(@Nullable ThreadSegment first, ThreadSegment last) {
        ThreadSegment behind = first == null ? last : first;
        ThreadSegment ahead = first == null ? last : Objects.requireNonNull(first.monitors.aheadInLine);
        last.monitors.aheadInLine = ahead;
        last.monitors.behindInLine = behind;
        ahead.monitors.behindInLine = last;
        behind.monitors.aheadInLine = last;
        return behind;
    }

    private static @Nullable ThreadSegment without(@Nullable ThreadSegment first, ThreadSegment segment) {
        ThreadSegment ahead = Objects.requireNonNull(segment.monitors.aheadInLine);
        ThreadSegment behind = Objects.requireNonNull(segment.monitors.behindInLine);
        ahead.monitors.behindInLine = behind;
        behind.monitors.aheadInLine = ahead;
        segment.monitors.aheadInLine = null;
        segment.monitors.behindInLine = null;
        return behind == segment ? null : first == segment ? behind : first;
    }

    private static List<ThreadSegment> list(@Nullable ThreadSegment first, int count) {
        List<ThreadSegment> segments = new ArrayList<>(count);
        for (ThreadSegment next = first; next != null && segments.size() < count; next = next.monitors.behindInLine) {
            segments.add(next);
        }
        return segments;
    }

    // What other packages may read. The fields' comments say what each means.

    public @Nullable ThreadSegment holder() {
        return holder;
    }

    public boolean wasHolderNotified() {
        return holderNotified;
    }

    public boolean holdIsExposed() {
        return holdIsExposed;
    }

    public long token() {
        return token;
    }

    public long heldTouched() {
        return heldTouched;
    }

    public boolean holdIsVoid() {
        return holdIsVoid;
    }

    public @Nullable SharedHold sharedHold() {
        return sharedHold;
    }
}
