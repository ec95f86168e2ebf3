package dev.weft.thread;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An object's monitor: its holder, its queue and its waiters. {@link Monitors} runs the protocol. Guarded by the loop lock.
 *
 * <p>Both lines are first come, first served. They are rings of the strands themselves, so standing in one allocates
 * nothing. Invariant: the queue is empty while there is no holder.
 */
abstract class Monitor {
    /**
     * Where a strand stands. It is in at most one line of one monitor.
     *
     * <pre>
     * NONE -> QUEUED                        it found the monitor held
     * NONE -> WAITING, TIMED_WAITING        it held the monitor, and called wait
     * WAITING, TIMED_WAITING -> NOTIFIED    it is in the queue, and must pass the notification on if it dies
     * any -> NONE                           it got the monitor or failed, or an interrupt or its limit ended its wait
     * </pre>
     */
    enum Place {
        NONE,
        QUEUED,
        WAITING,
        TIMED_WAITING,
        NOTIFIED;

        boolean isWaiting() {
            return this == WAITING || this == TIMED_WAITING;
        }
    }

    @Nullable
    Strand holder;

    /** The holder was woken by a notify, which must pass on if it dies before releasing. */
    boolean holderNotified;

    /** The holder had to queue, and left others in the queue. */
    boolean holderQueued;

    /** This hold's fencing token, or 0 if nobody has asked. */
    long token;

    /** The marks of the frames that the holder and its tasks have left since it took the monitor. */
    long heldTouched;

    /** The hold is being undone, so nothing of it may be saved. */
    boolean holdIsVoid;

    /** Null until a call without the monitor changes the object during this hold. */
    volatile @Nullable SharedHold sharedHold;

    private @Nullable Strand firstQueued;
    private @Nullable Strand firstWaiter;
    private int queueLength;
    private int waiterCount;

    final void giveToken(long fencingToken) {
        token = fencingToken;
    }

    /** A frame of the holder or of one of its tasks ends, with these marks. */
    final void addToHold(long marks) {
        heldTouched |= holder == null ? 0 : marks;
    }

    /** All that the hold has changed so far is saved. */
    final void holdSaved() {
        heldTouched = 0;
    }

    /** That thread begins to undo a hold, which is its own unless it constructs the object. */
    final void beginUndoingHold(Strand saver) {
        holdIsVoid = holder == saver;
    }

    /** The holder's changes are undone, and it goes on holding. */
    final void holdUndone() {
        heldTouched = 0;
        sharedHold = null;
        holdIsVoid = false;
    }

    /** A call without the monitor is about to change the object. Null if nobody holds the monitor. */
    final @Nullable SharedHold shareHold() {
        if (sharedHold == null && holder != null) {
            sharedHold = new SharedHold();
        }
        return sharedHold;
    }

    final @Nullable Strand firstQueued() {
        return firstQueued;
    }

    final @Nullable Strand firstWaiter() {
        return firstWaiter;
    }

    final boolean hasWaiters() {
        return firstWaiter != null;
    }

    final int queueLength() {
        return queueLength;
    }

    final int waiterCount() {
        return waiterCount;
    }

    /** The first in the queue, up to that many. */
    final List<Strand> queued(int most) {
        return list(firstQueued, Math.min(most, queueLength));
    }

    /** The first waiters, up to that many. */
    final List<Strand> waiters(int most) {
        return list(firstWaiter, Math.min(most, waiterCount));
    }

    /** Takes the strand out of its line here, if it is in one, and puts it at the end of the line for that place. */
    final void move(Strand strand, Place to) {
        if (strand.monitors.place.isWaiting()) {
            firstWaiter = without(firstWaiter, strand);
            waiterCount--;
        } else if (strand.monitors.place != Place.NONE) {
            firstQueued = without(firstQueued, strand);
            queueLength--;
        }
        strand.monitors.place = to;
        if (to.isWaiting()) {
            firstWaiter = with(firstWaiter, strand);
            waiterCount++;
        } else if (to != Place.NONE) {
            firstQueued = with(firstQueued, strand);
            queueLength++;
        }
    }

    private static Strand with(@Nullable Strand first, Strand last) {
        Strand behind = first == null ? last : first;
        Strand ahead = first == null ? last : Objects.requireNonNull(first.monitors.aheadInLine);
        last.monitors.aheadInLine = ahead;
        last.monitors.behindInLine = behind;
        ahead.monitors.behindInLine = last;
        behind.monitors.aheadInLine = last;
        return behind;
    }

    private static @Nullable Strand without(@Nullable Strand first, Strand strand) {
        Strand ahead = Objects.requireNonNull(strand.monitors.aheadInLine);
        Strand behind = Objects.requireNonNull(strand.monitors.behindInLine);
        ahead.monitors.behindInLine = behind;
        behind.monitors.aheadInLine = ahead;
        strand.monitors.aheadInLine = null;
        strand.monitors.behindInLine = null;
        return behind == strand ? null : first == strand ? behind : first;
    }

    private static List<Strand> list(@Nullable Strand first, int count) {
        List<Strand> strands = new ArrayList<>(count);
        for (Strand next = first; next != null && strands.size() < count; next = next.monitors.behindInLine) {
            strands.add(next);
        }
        return strands;
    }
}
