package dev.weft.thread.monitor;

import dev.weft.thread.api.Moving;
import dev.weft.thread.state.Monitor;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import org.jspecify.annotations.Nullable;

/**
 * The waiters that are on their way to an object which has come home. A thread of the runtime's, the <em>usher</em>, has the monitor
 * meanwhile. Guarded by the loop lock.
 *
 * <p>Invariant: a waiter that arrives while the usher holds the monitor has missed no notification. Any other is woken.
 */
public final class Landing {
    public final ResidentObject resident;

    /** Of the loan that has ended. */
    public final int term;

    public final Moving.@Nullable Berth berth;

    /** By their tickets. */
    private final @Nullable ThreadSegment[] arrived;

    private int missing;
    private int unpacking;
    private @Nullable ThreadSegment usher;
    private @Nullable ThreadSegment holder;

    public Landing(ResidentObject resident, int term, int waiters, Moving.@Nullable Berth berth) {
        this.resident = resident;
        this.term = term;
        this.berth = berth;
        this.arrived = new ThreadSegment[waiters];
        this.missing = waiters;
    }

    /** The second is who has the monitor: the usher itself, or a thread that has moved here with its hold, and cannot use that until the landing ends */
    public void setUsher(ThreadSegment thread, ThreadSegment holding) {
        usher = thread;
        holder = holding;
    }

    /** Whether the monitor has been kept since the loan ended, so that nobody can have deleted the object. */
    public boolean isGuarded() {
        return holder != null;
    }

    public int missing() {
        return missing;
    }

    /** A waiter has reached this node, and its frame is being made. {@link #endUnpacking} must follow. */
    public void beginUnpacking() {
        unpacking++;
    }

    /** That waiter has been admitted, or has failed. */
    public void endUnpacking() {
        if (--unpacking == 0 && usher != null) {
            usher.wake();
        }
    }

    public boolean isUnpacking() {
        return unpacking > 0;
    }

    /** Returns whether the waiter is in time. */
    public boolean admit(ThreadSegment waiter, int ticket) {
        if (usher == null || resident.holder() != holder || arrived[ticket] != null) {
            return false;
        }
        arrived[ticket] = waiter;
        if (--missing == 0) {
            usher.wake();
        }
        return true;
    }

    /** Puts those that still wait into the order that they had, and admits no more. */
    public void end() {
        usher = null;
        for (ThreadSegment waiter : arrived) {
            if (waiter != null && waiter.awaitedMonitor() == resident) {
                Monitor.Place place = waiter.place();
                if (place.isWaiting()) {
                    Monitor.leaveLine(waiter);
                    resident.putInLine(waiter, place);
                }
            }
        }
    }
}
