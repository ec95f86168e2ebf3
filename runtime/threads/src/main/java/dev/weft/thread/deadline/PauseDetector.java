package dev.weft.thread.deadline;

import dev.weft.thread.base.Limits;

/** Tells from the lateness of a member's ticks whether its process has been paused, and whether it is short of CPU. */
public final class PauseDetector {
    private static final long LATE_NANOS = Limits.TICK_NANOS + 50 * Limits.MILLI;
    private static final long PAUSED_NANOS = Limits.UNNOTICED_PAUSE_NANOS;

    /** A pause or a collection makes a tick or two slow. */
    private static final int SLOW_TICKS_OF_TEN = 3;

    private long tickNanos;

    /** When the loop was last seen to run. An overloaded one may go long without a tick, but not without a message. */
    private long ranNanos;

    private long thawedNanos;
    private long pausedNanos;

    /** A bit for each of the last ten ticks. */
    private int slowTicks;

    public PauseDetector(long now) {
        tickNanos = now;
        ranNanos = now;
        thawedNanos = now - Limits.START_WAIT_NANOS; // before any call that it can meet
    }

    /** The ticks go on after the member was idle. Only the lateness of its lease's renewal can show a pause in that time. */
    public void resume(long now, long renewalOverdueNanos) {
        tickNanos = now;
        ranNanos = now;
        if (renewalOverdueNanos > PAUSED_NANOS) {
            thawedNanos = now;
        }
    }

    /** The loop is at work. */
    public void runs(long now) {
        if (now - ranNanos > PAUSED_NANOS) {
            thawedNanos = now;
            pausedNanos += now - ranNanos;
        }
        ranNanos += Math.max(0, now - ranNanos); // the time may have been read earlier in this hold of the lock
    }

    public void tick(long now, boolean threadsQueue) {
        runs(now);
        // After a pause, threads have queued for long however little there is to do.
        boolean slow = thawedNanos - tickNanos <= 0 && (threadsQueue || now - tickNanos > LATE_NANOS);
        slowTicks = (slowTicks << 1 | (slow ? 1 : 0)) & 0x3ff;
        tickNanos = now;
    }

    /** The time less all pauses so far. Messages may be read before the tick that would notice the last one. */
    long withoutPauses(long now) {
        return (now - ranNanos > PAUSED_NANOS ? ranNanos : now) - pausedNanos;
    }

    /** When the last pause ended. Threads may run before the tick that would notice it. */
    long thawedNanos(long now) {
        return now - ranNanos > PAUSED_NANOS ? now : thawedNanos;
    }

    /** How long the process has run since then. */
    long runningNanos(long now) {
        return Math.max(0, now - thawedNanos(now));
    }

    boolean isBusy() {
        return Integer.bitCount(slowTicks) >= SLOW_TICKS_OF_TEN;
    }
}
