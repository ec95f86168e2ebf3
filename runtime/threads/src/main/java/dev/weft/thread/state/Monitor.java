package dev.weft.thread.state;

import dev.weft.thread.base.MonitorNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An object's monitor: its holder, its queue and its waiters. {@code Monitors} runs the protocol. This is a layer of every {@link ResidentObject}, and {@link ResidentHold} has what a holder has done. Guarded by the loop lock.
 *
 * <p>Both lines are first come, first served, but that transactions queue by age, and a thread that others queue behind goes early.
 * They are rings of the segments themselves, so standing in one allocates
 * nothing. Invariant: the queue is empty while there is no holder.
 */
public abstract sealed class Monitor permits ResidentHold {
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

    /** So a thread waits for at most three times as many holds as it would in the order of arrival. */
    private static final byte MOST_LET_AHEAD = 2;

    /** So joining a queue costs no more when that is long. */
    private static final int MOST_SEARCHED = 32;

    @Nullable
    ThreadSegment holder;

    /** The holder was woken by a notify, which must pass on if its hold is undone. */
    private boolean holderNotified;

    /** What this hold has added to its holder's {@code contended}. */
    private byte holderWeight;

    /** Some holder has had to queue since the object came into the heap. */
    private boolean wasContended;

    /** The monitor that the holder took on this member before this one. Only {@link SegmentMonitors} writes it. */
    @Nullable
    ResidentObject heldBelow;

    /** The monitor's name in call chains, or 0 until it is first asked for. */
    private long name;

    /** How many threads have died in {@code wait}, and may yet take the monitor back for their handlers. */
    private int deadWaiters;

    private @Nullable ThreadSegment firstQueued;
    private @Nullable ThreadSegment firstWaiter;
    private int queueLength;
    private int waiterCount;

    private ResidentObject resident() {
        return (ResidentObject) this;
    }

    /** Moves the segment to the end of the queue, or of the waiters. */
    public final void putInLine(ThreadSegment segment, Place place) {
        move(segment, place);
        segment.awaitedMonitor = resident();
    }

    /** Takes the segment out of the queue or the waiters of a monitor, if it is in one. */
    public static void leaveLine(ThreadSegment segment) {
        if (segment.awaitedMonitor != null) {
            segment.awaitedMonitor.move(segment, Place.NONE);
            segment.awaitedMonitor = null;
        }
    }

    /** The monitor must be free. */
    public final void beginHold(ThreadSegment segment) {
        holder = segment;
        holderNotified = segment.place == Place.NOTIFIED;
        segment.addHeld(resident());
        leaveLine(segment);
    }

    /** The monitor must be free. The segment may be in line for another. */
    final void takeOverHold(ThreadSegment segment, boolean wasNotified) {
        holder = segment;
        holderNotified = wasNotified;
        segment.addHeld(resident());
    }

    /** Frees the monitor. Returns the first in the queue, which the caller must make the next holder. */
    public final @Nullable ThreadSegment endHold(ThreadSegment segment) {
        segment.removeHeld(resident());
        holder = null;
        holderNotified = false;
        resident().holdEnded(segment);
        resident().wakeSleepers();
        segment.contended = Math.max(0, segment.contended - holderWeight);
        holderWeight = 0;
        ThreadSegment next = firstQueued;
        if (next != null) {
            weigh(next);
        }
        return next;
    }

    /**
     * A thread that has queued alone will hold others up only if the monitor is in demand. A waiter behind its notifier is no sign of that.
     * Nor is one meeting: after a crash, each of thousands of retries queues once behind its own dead attempt.
     */
    private void weigh(ThreadSegment next) {
        boolean contends = next.place != Place.NOTIFIED;
        if (queueLength > 1 || (contends && wasContended)) {
            holderWeight = (byte) Math.min(queueLength, Byte.MAX_VALUE);
            next.contended += holderWeight;
        }
        wasContended |= contends;
    }

    final void changeHolder(ThreadSegment from, ThreadSegment to) {
        from.removeHeld(resident());
        to.addHeld(resident());
        holder = to;
    }

    public final void countDeadWaiters(int change) {
        deadWaiters += change;
    }

    /** Whether a thread holds the monitor or may take it back. */
    final boolean isMonitorInUse() {
        return holder != null || hasWaiters() || deadWaiters > 0;
    }

    /** Needs no lock, since every thread works out the same name. */
    final long monitorName(MonitorNames names) {
        if (name == 0) {
            name = names.of(resident().ref);
        }
        return name;
    }

    /** Spares the hashing of a name that the caller has. With 0 it is still worked out when it is needed. */
    public final void knowMonitorName(long known) {
        name = known;
    }

    /** Returns whether the holder was notified, once. The caller passes that on. */
    public final boolean takeNotification() {
        boolean notified = holderNotified;
        holderNotified = false;
        return notified;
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
        boolean wasWaiting = segment.place.isWaiting();
        if (wasWaiting) {
            firstWaiter = without(firstWaiter, segment);
            waiterCount--;
        } else if (segment.place != Place.NONE) {
            firstQueued = without(firstQueued, segment);
            queueLength--;
        }
        segment.place = to;
        if (to.isWaiting()) {
            firstWaiter = with(firstWaiter, segment);
            waiterCount++;
        } else if (to != Place.NONE) {
            firstQueued = queueWith(segment);
            queueLength++;
        }
        if (wasWaiting != to.isWaiting()) {
            segment.upcalls.waitChanged(segment);
        }
    }

    private ThreadSegment queueWith(ThreadSegment segment) {
        segment.letAhead = 0;
        if (segment.transaction != null) {
            return byAge(firstQueued, segment, segment.transaction.birth);
        }
        return firstQueued != null && segment.contended > 0 ? early(firstQueued, segment) : with(firstQueued, segment);
    }

    private static ThreadSegment with(@Nullable ThreadSegment first, ThreadSegment last) {
        ThreadSegment behind = first == null ? last : first;
        ThreadSegment ahead = first == null ? last : Objects.requireNonNull(first.aheadInLine);
        last.aheadInLine = ahead;
        last.behindInLine = behind;
        ahead.behindInLine = last;
        behind.aheadInLine = last;
        return behind;
    }

    /**
     * A transaction passes the younger ones at the queue's end. Otherwise each of those could get the monitor, deadlock with it and be
     * undone, in turn. It passes no other thread, or two that restart for that one's sake could keep it out for ever.
     */
    private static ThreadSegment byAge(@Nullable ThreadSegment first, ThreadSegment segment, long birth) {
        if (first == null) {
            return with(null, segment);
        }
        ThreadSegment behind = first;
        do {
            ThreadSegment ahead = Objects.requireNonNull(behind.aheadInLine);
            if (ahead.transaction == null || ahead.transaction.birth <= birth) {
                var _ = with(behind, segment);
                return first;
            }
            behind = ahead;
        } while (behind != first);
        var _ = with(first, segment);
        return segment;
    }

    /**
     * Those who queue for the segment's other monitors wait as long as it does. So it steps in before the first thread that holds fewer up.
     * Each of those lets only a few in, which bounds the wait of all behind it.
     */
    private static ThreadSegment early(ThreadSegment first, ThreadSegment segment) {
        ThreadSegment behind = first;
        for (int i = 0; i < MOST_SEARCHED && (i == 0 || behind != first); i++) {
            if (behind.contended < segment.contended && behind.letAhead < MOST_LET_AHEAD) {
                behind.letAhead++;
                segment.letAhead = MOST_LET_AHEAD;
                var _ = with(behind, segment);
                return i == 0 ? segment : first;
            }
            behind = Objects.requireNonNull(behind.behindInLine);
        }
        return with(first, segment);
    }

    private static @Nullable ThreadSegment without(@Nullable ThreadSegment first, ThreadSegment segment) {
        ThreadSegment ahead = Objects.requireNonNull(segment.aheadInLine);
        ThreadSegment behind = Objects.requireNonNull(segment.behindInLine);
        ahead.behindInLine = behind;
        behind.aheadInLine = ahead;
        segment.aheadInLine = null;
        segment.behindInLine = null;
        return behind == segment ? null : first == segment ? behind : first;
    }

    private static List<ThreadSegment> list(@Nullable ThreadSegment first, int count) {
        List<ThreadSegment> segments = new ArrayList<>(count);
        for (ThreadSegment next = first; next != null && segments.size() < count; next = next.behindInLine) {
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

    public @Nullable ResidentObject heldBelow() {
        return heldBelow;
    }
}
