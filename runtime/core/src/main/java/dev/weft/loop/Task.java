package dev.weft.loop;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * A virtual thread as the scheduler sees it.
 *
 * <pre>
 * OFF       -> QUEUED      it was started or woken
 * QUEUED    -> MOUNTED     a carrier took it from a queue
 * MOUNTED   -> OFF         it parked or ended
 * MOUNTED   -> AGAIN       it yielded, or was woken before its carrier had let go
 * AGAIN     -> QUEUED      its carrier let go
 * QUEUED    -> WAITING     it was put in the ready, urgent or pre-empted queue
 * WAITING   -> QUEUED      a carrier or a hurry claimed it
 * </pre>
 *
 * Only the carrier requeues a thread that is still mounted, and a queued one is not queued again, so the calls to
 * its gate never overlap. The JDK does submit a queued thread again, after anyone has taken its stack trace.
 */
final class Task extends VirtualThreads.Scheduled implements Ready {
    private static final int OFF = 0;
    private static final int MOUNTED = 1;
    private static final int AGAIN = 2;
    private static final int WAITING = 3;
    private static final int QUEUED = 4;
    private static final VarHandle STATE;

    static {
        try {
            STATE = MethodHandles.lookup().findVarHandle(Task.class, "state", int.class);
        } catch (ReflectiveOperationException e) {
            throw new ExceptionInInitializerError(e);
        }
    }

    /** While above 0, it goes with the interrupted threads. Each stretch takes one off. */
    volatile int hurriedStretches;

    long queuedNanos;

    /** How many stretches in a row it has used up. Only its carrier uses this. */
    int usedSlices;

    /** It yields only to leave a carrier that may be ranked low, and so is ready, not pre-empted. */
    boolean hasComputed;

    /** It yields only since it is expected to use up that many, or else this is 0. */
    int expectedSlices;

    /** It has used up a slice since it last stepped aside or left a low carrier. */
    boolean wasPreempted;

    /** The leader, while that runs the task in its turn in the queue. Only then may the thread take over a job. */
    @Nullable
    Carrier leader;

    /** The thread has been told that its slice is over, and so is about to yield. */
    boolean yields;

    /**
     * Its last stretch may have ended at a Java monitor. It may then own another, or be the one that the JVM has chosen to go next. Whoever
     * queues for those waits until it has run.
     */
    boolean wasBlocked;

    final Scheduler scheduler;
    private volatile int state;

    Task(Scheduler scheduler, Runnable body, Loop.Gate gate) {
        super(body, gate);
        this.scheduler = scheduler;
    }

    @Override
    public long queuedNanos() {
        return queuedNanos;
    }

    @Override
    protected void submit() {
        for (int seen = state; seen == OFF || seen == MOUNTED; seen = state) {
            if (STATE.compareAndSet(this, seen, seen == OFF ? QUEUED : AGAIN)) {
                if (seen == OFF) {
                    scheduler.submitWoken(this);
                }
                return;
            }
        }
    }

    /** Starts the thread for a carrier that is about to run it, so it joins no queue. */
    void startInHand() {
        state = QUEUED;
        thread.start();
    }

    /** Runs the thread until it lets go. True if it can run again already, and the caller must queue it. */
    boolean run() {
        state = MOUNTED;
        yields = false;
        resume();
        leader = null;
        Thread.State left = thread.getState();
        // One that the monitor's release has woken already looks like one that has yielded.
        wasBlocked = left == Thread.State.BLOCKED || (left == Thread.State.RUNNABLE && !yields);
        if (gate.isRunBy(thread)) {
            if (wasBlocked) {
                gate.blocked();
            } else {
                gate.unmounted();
            }
        }
        if (STATE.compareAndSet(this, MOUNTED, OFF)) {
            return false;
        }
        state = QUEUED;
        return true;
    }

    void markWaiting() {
        state = WAITING;
    }

    /** True for exactly one caller after each {@link #markWaiting}. */
    boolean claim() {
        return STATE.compareAndSet(this, WAITING, QUEUED);
    }
}
