package dev.weft.thread.head;

import dev.weft.thread.base.Limits;
import dev.weft.thread.message.OutageLength;

/**
 * Tells whether a thread is making progress, from how its head spends its time. Time in the application counts in full,
 * and that includes sleeping and waiting for a monitor. Hops and short waits in the runtime count a little, so that a
 * long loop of calls makes progress too. A long wait in the runtime, or a pause of the process, wipes out what has been
 * counted. A loop of slow calls or saves makes progress all the same; see {@link SlowSteps}.
 *
 * <p>Each segment has one. The count travels with the head, and {@code Heartbeats} tells the origin when it is enough.
 */
public final class Progress {
    /** More than a call of twenty hops collects, if all that takes time in it is faults. */
    private static final long ENOUGH_NANOS = 1_500 * Limits.MILLI;

    /** So a chain of hops that take up to 100 ms each is reported within {@link Limits#FAULT_TIMEOUT_NANOS}. */
    private static final long HOP_NANOS = 40 * Limits.MILLI;

    private static final long MOST_FOR_A_WAIT_NANOS = 200 * Limits.MILLI;
    private static final long LONG_WAIT_NANOS = 500 * Limits.MILLI;

    /** A head that has just arrived looks busy, though it has not had its turn. */
    private static final long LEAST_WORK_NANOS = 250 * Limits.MILLI;

    /** A segment that keeps waiting for service says so at each tick. */
    private static final long STALLED_NANOS = 3 * Limits.TICK_NANOS;

    /** More than one thread waits for in a row because of its own writes. */
    private static final int SAVES_OF_A_QUEUE = 8;

    /** What the head does in its present stretch. Any may follow any, but only the first becomes the second. */
    public enum Activity {
        APPLICATION,
        /** The same, and the origin has been told. */
        REPORTED,
        RUNTIME
    }

    /** This segment's calls to other members and its waits for saves, since the origin was last told. */
    private final SlowSteps slowSteps = new SlowSteps();

    /** The present wait in the runtime, or the one that is about to begin, is for a save. */
    private boolean awaitsSave;

    private Activity activity = Activity.APPLICATION;
    private long sinceNanos;
    private long countedNanos;
    private int savesAwaited;
    private long stalledUntilNanos;

    /** When the head last came back from a member that had just been paused. */
    private long calleeThawedNanos;

    /** The head is kept out of an object that a drain is emptying. That is no fault, so it counts as queueing. */
    private boolean atGate;

    /** The longest outage that the origin has been told of since it was last told of progress. */
    private OutageLength toldOfOutage = OutageLength.NONE;

    /** A shard that was out of service when the head waited for it in the present stretch, or -1. */
    int unservedShard = -1;

    /** Its segment's place among the {@code Visitors}, or -1. */
    int slot = -1;

    public Progress(long now) {
        sinceNanos = now;
        stalledUntilNanos = now;
        calleeThawedNanos = now - LONG_WAIT_NANOS;
    }

    /** Whether a pause has just ended, of this process or of a member that the head has been to from here. */
    public boolean followsAPause(long now, long thawedNanos) {
        return now - thawedNanos < LONG_WAIT_NANOS || now - calleeThawedNanos < LONG_WAIT_NANOS;
    }

    /** The head is back from a call. One that the callee's pause has slowed is no step. Comes before {@link #arrive}. */
    public void returned(long now, long thawedNanos, boolean calleeHasThawed) {
        if (calleeHasThawed) {
            calleeThawedNanos = now;
        } else {
            endStep(now, thawedNanos);
        }
    }

    private void endStep(long now, long thawedNanos) {
        if (thawedNanos - sinceNanos > 0 || unservedShard >= 0) {
            slowSteps.clear();
        } else {
            slowSteps.ended(now - sinceNanos);
        }
    }

    public void arrive(int countedMillis, Activity next, long now) {
        countedNanos = countedMillis * Limits.MILLI + HOP_NANOS;
        activity = next;
        sinceNanos = now;
        toldOfOutage = OutageLength.NONE;
        unservedShard = -1;
        savesAwaited = 0;
    }

    /**
     * Ends the present stretch, and returns whether enough has been counted to tell the origin.
     *
     * @param thawedNanos when the process last ran again after a pause
     */
    public boolean change(Activity next, long now, long thawedNanos) {
        if (activity == Activity.RUNTIME && awaitsSave) {
            awaitsSave = false;
            endStep(now, thawedNanos);
        }
        long elapsed = now - sinceNanos;
        if (thawedNanos - sinceNanos > 0 || (activity == Activity.RUNTIME && elapsed > LONG_WAIT_NANOS)) {
            countedNanos = 0;
        } else {
            countedNanos += activity == Activity.RUNTIME ? Math.min(elapsed, MOST_FOR_A_WAIT_NANOS) : elapsed;
        }
        activity = next;
        sinceNanos = now;
        unservedShard = -1;
        savesAwaited = 0;
        return Math.max(countedNanos, slowSteps.countedNanos()) >= ENOUGH_NANOS;
    }

    /** The head begins a wait for a save. Returns when the first one of this stretch began. */
    public long awaitSave(long now) {
        savesAwaited++;
        awaitsSave = true;
        return activity == Activity.RUNTIME ? sinceNanos : now;
    }

    /**
     * Whether save after save has come in this stretch, and others have used each to write again, as in an exposed object.
     * The head then stands in a queue that moves, and no fault holds it up.
     */
    public boolean queuesForSaves(long latestSinceNanos, long now) {
        return savesAwaited >= SAVES_OF_A_QUEUE && now - latestSinceNanos < LONG_WAIT_NANOS;
    }

    public int countedMillis() {
        return (int) (countedNanos / Limits.MILLI);
    }

    /** The origin has been told, or the thread begins a call there. */
    public void restart() {
        slowSteps.clear();
        countedNanos = 0;
        toldOfOutage = OutageLength.NONE;
    }

    /** As {@link #restart}, in the middle of a stretch. */
    public void reportedAt(long now) {
        restart();
        if (activity != Activity.RUNTIME) {
            activity = Activity.REPORTED;
            sinceNanos = now;
        }
    }

    public boolean isInApplication() {
        return activity != Activity.RUNTIME;
    }

    /** Whether it is in the application, and the origin has not been told since it got there. */
    public boolean isUnreported() {
        return activity == Activity.APPLICATION;
    }

    /** Whether the present stretch has gone on for long enough to be more than a moment between two others. */
    public boolean hasLasted(long now, long thawedNanos) {
        long running = Math.min(now - sinceNanos, now - thawedNanos);
        return activity == Activity.REPORTED || running >= (isInApplication() ? LEAST_WORK_NANOS : LONG_WAIT_NANOS);
    }

    /** Whether it has been in the runtime for so long that it makes no progress itself. */
    public boolean waitsLong(long now) {
        return activity == Activity.RUNTIME && now - sinceNanos > LONG_WAIT_NANOS;
    }

    /** The head waits for an owner, a lease or room to write. */
    public void stall(long now) {
        stalledUntilNanos = now + STALLED_NANOS;
    }

    public void setAtGate(boolean keptOut) {
        atGate = keptOut;
    }

    public boolean isAtGate() {
        return atGate;
    }

    public boolean isStalled(long now) {
        return stalledUntilNanos - now > 0;
    }

    /** The head waits for a shard that is out of service. */
    public void waitedFor(int shard) {
        unservedShard = shard;
    }

    /** Whether the origin has yet to hear of so long an outage. If so, the caller must tell it. */
    public boolean isNews(OutageLength outage) {
        if (outage.compareTo(toldOfOutage) <= 0) {
            return false;
        }
        toldOfOutage = outage;
        return true;
    }

    public void setSlot(int place) {
        slot = place;
    }

    public int unservedShard() {
        return unservedShard;
    }

    public int slot() {
        return slot;
    }
}
