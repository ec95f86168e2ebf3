package dev.weft.thread.head;

import dev.weft.thread.base.Limits;
import dev.weft.thread.message.OutageLength;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a thread is making progress, from how its head spends its time. Time in the application counts in full,
 * and that includes sleeping and waiting for a monitor. Hops and short waits in the runtime count a little, so that a
 * long loop of calls makes progress too. A long wait in the runtime, or a pause of the process, wipes out what has been
 * counted. A loop of slow calls or saves makes progress all the same; see {@link SlowSteps}.
 *
 * <p>The count travels with the head, and {@code Heartbeats} tells the origin when it is enough. This is the lowest layer of
 * every {@code ThreadSegment}.
 */
public class Progress {
    /** More than a call of twenty hops collects, if all that takes time in it is faults. */
    private static final long ENOUGH_NANOS = 1_500 * Limits.MILLI;

    /** So a chain of hops that take up to 100 ms each is reported within {@link Limits#FAULT_TIMEOUT_NANOS}. */
    private static final long HOP_NANOS = 40 * Limits.MILLI;

    private static final long MOST_FOR_A_WAIT_NANOS = 200 * Limits.MILLI;
    private static final long LONG_WAIT_NANOS = 500 * Limits.MILLI;

    /** A head that has just arrived looks busy, though it has not had its turn. So this outlasts a pause that goes unnoticed. */
    private static final long LEAST_WORK_NANOS = Limits.UNNOTICED_PAUSE_NANOS + Limits.TICK_NANOS / 2;

    /** A segment that keeps waiting for service says so at each tick. */
    private static final long STALLED_NANOS = 3 * Limits.TICK_NANOS;

    /** More than one thread waits for in a row because of its own writes. */
    private static final int SAVES_OF_A_QUEUE = 8;

    /** What the head does in its present stretch. Any may follow any, but only the first becomes the second. */
    public enum Activity {
        APPLICATION,
        /** The same, and the origin has been told. That report stands until it is retracted. */
        REPORTED,
        RUNTIME
    }

    /** This segment's slow calls to other members and waits for saves, since the origin was last told. */
    private @Nullable SlowSteps slowSteps;

    /** The present wait in the runtime, or the one that is about to begin, is for a save of the thread's own writes. */
    private boolean awaitsSave;

    /** The same, for a state that is read from disk. */
    private boolean awaitsRead;

    /** It has written, or made a call that may have, since its last such wait. A wait for others' writes shows no pace. */
    private boolean mayHaveWritten;

    private Activity activity = Activity.APPLICATION;
    private long sinceNanos;
    private long countedNanos;
    private int savesAwaited;
    private long stalledUntilNanos;

    /** When the head last came back from a member that had just been paused. */
    private long calleeThawedNanos;

    /** The head is kept out of an object that a drain is emptying. That is no fault, and no work either. */
    private boolean atGate;

    /** It is at a gate in front of a slow borrower, and so in a queue that moves. */
    private boolean isHeldBack;

    /** It has been in the present stretch. */
    private boolean wasAtGate;

    /** The longest outage that the origin has been told of since it was last told of progress. */
    private OutageLength toldOfOutage = OutageLength.NONE;

    /** A shard that was out of service when the head waited for it in the present stretch, or -1. */
    private int unservedShard = -1;

    /** Comes before all else. */
    public final void beginProgress(long now) {
        sinceNanos = now;
        stalledUntilNanos = now;
        calleeThawedNanos = now - LONG_WAIT_NANOS;
    }

    /** Whether a pause has just ended, of this process or of a member that the head has been to from here. */
    public final boolean followsAPause(long now, long thawedNanos) {
        return now - thawedNanos < LONG_WAIT_NANOS || now - calleeThawedNanos < LONG_WAIT_NANOS;
    }

    /** The head is back from a call. One that the callee's pause has slowed is no step. Comes before {@link #progressArrives}. */
    public final void callReturned(long now, long thawedNanos, boolean calleeHasThawed) {
        noteWrite();
        if (calleeHasThawed) {
            calleeThawedNanos = now;
        } else {
            endStep(now, thawedNanos, false);
        }
    }

    /** The head has travelled here from a member that had just been paused. The call's base must not take that for a pace either. */
    public final void passedThawedMember(long now) {
        calleeThawedNanos = now;
    }

    public final void noteWrite() {
        mayHaveWritten = true;
    }

    public final boolean mayHaveWritten() {
        return mayHaveWritten;
    }

    private void endStep(long now, long thawedNanos, boolean isSave) {
        if (thawedNanos - sinceNanos > 0 || unservedShard >= 0) {
            slowSteps = null;
        } else if (slowSteps != null || now - sinceNanos > SlowSteps.SLOW_NANOS) {
            slowSteps = slowSteps == null ? new SlowSteps() : slowSteps;
            slowSteps.ended(now - sinceNanos, isSave);
        }
    }

    /**
     * The count that a head leaves with which has stayed on a member for that long, with no segment. It is negative if a segment would
     * have had something to tell: of enough progress, of a long wait, or of a pause.
     */
    public static int afterPassing(int countedMillis, long stayNanos, long sinceThawNanos) {
        long counted = countedMillis * Limits.MILLI + HOP_NANOS + Math.min(stayNanos, MOST_FOR_A_WAIT_NANOS);
        boolean isQuiet = counted < ENOUGH_NANOS && stayNanos <= LONG_WAIT_NANOS && sinceThawNanos >= LONG_WAIT_NANOS;
        return isQuiet ? (int) (counted / Limits.MILLI) : -1;
    }

    /** The count of a head that leaves its segment, and then passes the same member. That is no hop. */
    public static int beforePassing(int countedMillis) {
        return (int) Math.max(0, countedMillis - HOP_NANOS / Limits.MILLI);
    }

    public final void progressArrives(int countedMillis, Activity next, long now) {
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
    public final boolean endStretch(Activity next, long now, long thawedNanos) {
        if (activity == Activity.RUNTIME && awaitsSave) {
            awaitsSave = false;
            mayHaveWritten = false;
            endStep(now, thawedNanos, true);
        }
        // A loop may read each of its objects only once, on different members. So one very slow read must show the
        // pace.
        boolean readSlowly = false;
        if (activity == Activity.RUNTIME && awaitsRead) {
            awaitsRead = false;
            endStep(now, thawedNanos, true);
            readSlowly = slowSteps != null && now - sinceNanos > LONG_WAIT_NANOS;
        }
        // A short wait at the gate counts as any other.
        boolean passedGate = wasAtGate && !atGate && now - sinceNanos > LONG_WAIT_NANOS;
        wasAtGate = atGate;
        long elapsed = passedGate ? 0 : now - sinceNanos;
        if (thawedNanos - sinceNanos > 0 || (activity == Activity.RUNTIME && elapsed > LONG_WAIT_NANOS)) {
            countedNanos = 0;
        } else if (activity == Activity.REPORTED) {
            countedNanos = Math.min(elapsed, Limits.BLANKET_PERIOD_NANOS); // the last heartbeat has told of the rest
        } else {
            countedNanos += activity == Activity.RUNTIME ? Math.min(elapsed, MOST_FOR_A_WAIT_NANOS) : elapsed;
        }
        activity = next;
        sinceNanos = now;
        unservedShard = -1;
        savesAwaited = 0;
        return hasWorked()
                || passedGate
                || readSlowly
                || (slowSteps != null && slowSteps.countedNanos() >= ENOUGH_NANOS);
    }

    /** Whether what there is to tell is more than a slow pace, which faults in a row look like too. */
    public final boolean hasWorked() {
        return countedNanos >= ENOUGH_NANOS;
    }

    /** The head begins a wait for its object's state, which is on disk. */
    public final void countReadWait() {
        awaitsRead = true;
    }

    /** The head begins a wait for a save of its own writes. Returns when this stretch's first wait for a save began. */
    public final long countSaveWait(long now) {
        awaitsSave = true;
        return countWaitForOthers(now);
    }

    /** The same, for a save of only others' writes. */
    public final long countWaitForOthers(long now) {
        savesAwaited++;
        return activity == Activity.RUNTIME ? sinceNanos : now;
    }

    /**
     * Whether save after save has come in this stretch, and others have used each to write again, as in an exposed object.
     * The head then stands in a queue that moves, and no fault holds it up.
     */
    public final boolean queuesForSaves(long latestSinceNanos, long now) {
        return savesAwaited >= SAVES_OF_A_QUEUE && now - latestSinceNanos < LONG_WAIT_NANOS;
    }

    public final int progressMillis() {
        return (int) (countedNanos / Limits.MILLI);
    }

    /** The origin has been told, or the thread begins a call there. */
    public final void restartProgress() {
        paceReported();
        countedNanos = 0;
    }

    public final void paceReported() {
        if (slowSteps != null) {
            slowSteps.clear();
        }
        toldOfOutage = OutageLength.NONE;
    }

    /** As {@link #restartProgress}, in the middle of a stretch. */
    public final void reportedAt(long now) {
        restartProgress();
        if (activity != Activity.RUNTIME) {
            activity = Activity.REPORTED;
            sinceNanos = now;
        }
    }

    /** Counts a stretch in the application from now on, as one that the origin has not been told of. */
    public final void beginAnew(long now) {
        if (activity != Activity.RUNTIME) {
            restartProgress();
            activity = Activity.APPLICATION;
            sinceNanos = now;
        }
    }

    public final boolean isReported() {
        return activity == Activity.REPORTED;
    }

    public final boolean isInApplication() {
        return activity != Activity.RUNTIME;
    }

    /** Whether it is in the application, and the origin has not been told since it got there. */
    public final boolean isUnreported() {
        return activity == Activity.APPLICATION;
    }

    /** Whether the present stretch has gone on for long enough to be more than a moment between two others. */
    public final boolean hasLasted(long now, long thawedNanos) {
        long running = Math.min(now - sinceNanos, now - thawedNanos);
        return activity == Activity.REPORTED || running >= (isInApplication() ? LEAST_WORK_NANOS : LONG_WAIT_NANOS);
    }

    /** Whether it has been in the runtime for so long that it makes no progress itself. */
    public final boolean waitsLong(long now) {
        return activity == Activity.RUNTIME && now - sinceNanos > LONG_WAIT_NANOS;
    }

    /** The head waits for an owner, a lease or room to write. */
    public final void stallAt(long now) {
        stalledUntilNanos = now + STALLED_NANOS;
    }

    /** How long ago it last said so, or 0 if that wait is over. */
    public final long stalledNanos(long now) {
        return isStalled(now) ? now + STALLED_NANOS - stalledUntilNanos : 0;
    }

    public final void setAtGate(boolean keptOut) {
        atGate = keptOut;
        wasAtGate |= keptOut;
        isHeldBack = false;
    }

    /** It lasts until the next {@link #setAtGate}. */
    public final void holdBack() {
        setAtGate(true);
        isHeldBack = true;
    }

    public final boolean isHeldBack() {
        return isHeldBack;
    }

    public final boolean isAtGate() {
        return atGate;
    }

    public final boolean isStalled(long now) {
        return stalledUntilNanos - now > 0;
    }

    /** The head waits for a shard that is out of service. */
    public final void waitedFor(int shard) {
        unservedShard = shard;
    }

    /** Whether the origin has yet to hear of so long an outage. If so, the caller must tell it. */
    public final boolean isOutageNews(OutageLength outage) {
        if (outage.compareTo(toldOfOutage) <= 0) {
            return false;
        }
        toldOfOutage = outage;
        return true;
    }

    public final int unservedShard() {
        return unservedShard;
    }
}
