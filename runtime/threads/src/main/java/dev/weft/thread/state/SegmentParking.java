package dev.weft.thread.state;

import dev.weft.ThreadFailedError;
import dev.weft.loop.Loop;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.jvm.OutOfMemory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How a thread waits in the runtime. It does so in one way, {@link #await}. This is a layer of every {@link ThreadSegment}.
 */
public abstract sealed class SegmentParking extends SegmentActivity implements LocalMember.Sleeper permits SegmentDeps {
    /**
     * What the Java thread waits for. {@link SegmentInterrupts} begins and ends the last three.
     *
     * <pre>
     * NOTHING -> STEP -> NOTHING     a step of {@link #await} is not done, and then is
     * NOTHING -> SOCKET -> NOTHING   the application's code blocks on a socket
     * NOTHING -> LOCK -> NOTHING     it queues for a private lock, where only its death may interrupt it
     * NOTHING -> JDK -> NOTHING      it is in a wait that no interrupt ends, but for that of its death in a discarded object
     * </pre>
     */
    enum Wait {
        NOTHING,
        STEP,
        SOCKET,
        LOCK,
        JDK
    }

    /** Written by the segment's own thread, under the loop lock. */
    Wait waiting = Wait.NOTHING;

    /** What the Java thread is to run before its next step; see {@link #ask}. */
    private @Nullable Runnable question;

    /** It has been woken since the last step of {@link #await} began. A Java thread has its permit for this, but an unwound frame has none. */
    private boolean woken;

    private ThreadSegment segment() {
        return (ThreadSegment) this;
    }

    /**
     * Runs the step under the lock, while the lease and the voucher run, until it gives true; parks between tries. Whoever changes
     * what the step looks at calls {@link #wake}. Interrupts do not end the wait, and are not lost. Before each try the
     * segment exchanges dependencies with the object of its innermost frame, which it may be about to run in.
     *
     * @throws ThreadFailedError if the thread is dead
     */
    public final void await(BooleanSupplier step) {
        parkUntil(step, true);
    }

    /** One try of {@link #await}. After a false one, the thread must {@link #park} and try again. */
    public final boolean attempt(BooleanSupplier step) {
        return tryStep(step, true);
    }

    public final void park() {
        segment().noteParked();
        LockSupport.park(this);
    }

    /** As {@link #await}, whether or not the thread is alive and the lease runs. */
    public final void block(BooleanSupplier step) {
        parkUntil(step, false);
    }

    /** One try of {@link #block}. */
    public final boolean attemptBlocked(BooleanSupplier step) {
        return tryStep(step, false);
    }

    /** As {@link #block}, but it throws if the thread is dead. The segment takes on nothing from its object meanwhile. */
    public final void awaitApart(BooleanSupplier step) {
        block(() -> {
            segment().checkAlive();
            return step.getAsBoolean();
        });
    }

    /** Waits that long, whatever interrupts come. */
    public final void pause(long nanos) {
        long until = segment().loop().nanoTime() + nanos;
        await(() -> wakeAt(until));
    }

    /** A step that gives true from that time on. */
    public final boolean wakeAt(long untilNanos) {
        Loop loop = segment().loop();
        long left = untilNanos - loop.nanoTime();
        if (left > 0) {
            loop.schedule(left, this::wake);
        }
        return left <= 0;
    }

    @Override
    public final void wake() {
        ThreadSegment segment = segment();
        woken = true;
        Thread parked = isBlocked() ? segment.thread : null;
        if (segment.lacksThread() && segment.hasHead()) {
            segment.wakeWithoutThread();
        } else if (parked != null && segment.isOrdinary()) {
            segment.loop().wakeOutsiders(() -> LockSupport.unpark(parked));
        } else {
            LockSupport.unpark(parked);
        }
    }

    /** If the Java thread is parked in the runtime, has it run this under the lock, for what only that thread can tell. */
    public final void ask(Runnable asked) {
        if (isBlocked() && segment().thread != null) {
            Runnable earlier = question;
            question = earlier == null
                    ? asked
                    : () -> {
                        earlier.run();
                        asked.run();
                    };
            wake();
        }
    }

    private void answer() {
        Runnable asked = question;
        if (asked != null) {
            question = null;
            asked.run();
        }
    }

    /** For a segment without a Java thread, whose frames attempts move on: it is as if one had parked in a step, and had then given it up. */
    public final void rest() {
        waiting = Wait.STEP;
        woken = false;
    }

    public final boolean wasWoken() {
        return woken;
    }

    public final boolean isBlocked() {
        return waiting == Wait.STEP;
    }

    private void parkUntil(BooleanSupplier step, boolean alive) {
        while (!tryStep(step, alive)) {
            park();
        }
    }

    /** It is small, so that each caller inlines it and then knows its step, which need be no object. The two ends are shared. */
    private boolean tryStep(BooleanSupplier step, boolean alive) {
        boolean done = true;
        Loop.Held lock = segment().local.loop.lock();
        try {
            done = beginStep(alive) && step.getAsBoolean();
        } catch (OutOfMemoryError e) {
            OutOfMemory.inRuntime(e);
            throw e;
        } finally {
            endStep(done, lock);
        }
        if (done && isRunBy(Thread.currentThread())) {
            awaitSaver();
        }
        return done;
    }

    /** Returns whether the step may run. */
    private boolean beginStep(boolean alive) {
        ThreadSegment segment = segment();
        if (isBlocked()) {
            segment.collectInterrupt();
            answer();
        }
        woken &= !alive;
        return !alive || mayRun(segment);
    }

    private void endStep(boolean done, Loop.Held lock) {
        try (lock) {
            ThreadSegment segment = segment();
            waiting = done ? Wait.NOTHING : Wait.STEP;
            if (segment.hasHead()) {
                segment.upcalls.stepped(segment);
            }
            updateActivity();
            if (done) {
                segment.restoreInterrupt();
            }
        }
    }

    private static boolean mayRun(ThreadSegment segment) {
        segment.checkAlive();
        return segment.hasLeaseAndVoucher() && segment.mayResume();
    }
}
