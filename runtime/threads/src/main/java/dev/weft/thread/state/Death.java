package dev.weft.thread.state;

import dev.weft.ThreadFailedError;
import dev.weft.jdk.JdkAccess;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.jspecify.annotations.Nullable;

/**
 * Why a thread is dead on one member, and how its Java thread there is made to stop. {@code DeadThread} has its states.
 *
 * <p>This is a part of a {@link ThreadSegment}. It is made once, under the loop lock, and published through a volatile field.
 */
public final class Death {
    /** A dead thread that swallows its error is stopped after this, unless the grace applies. */
    private static final long LAST_WORDS_NANOS = 5_000 * Limits.MILLI;

    /** The error's private constructor, which can leave out the stack trace. */
    private static final MethodHandle NEW_ERROR = findConstructor();

    public final String reason;
    public final long atNanos;

    /** The segment was dormant, or {@linkplain ThreadSegment#diesUnseen as good as}, so it has stopped already. Its frames stay until it is roused. */
    public final boolean wasDormant;

    /** What {@code DeadThreads} keeps of the thread until it is fenced. It is here since a table costs most of a mass death's time. */
    private @Nullable Object record;

    /** An error or an exception has begun to unwind the thread. The grace runs from then. Written by its own Java thread. */
    private volatile boolean unwinding;

    private volatile long graceSinceNanos;

    /** The monitor on another member that code here was waiting on, or 0. Own thread only. */
    private long waitingOn;

    /** The thread has had its error. Written by its own Java thread. */
    private volatile boolean thrown;

    private long thrownAtNanos;

    /**
     * The error that is unwinding the thread. The runtime throws it again on the way out, since stack traces are most
     * of what a death costs. Each new operation clears it: a resource's {@code close} must not throw what is already
     * thrown.
     */
    private @Nullable ThreadFailedError error;

    /** The thread is inside a monitor that is not, or may no longer be, its own. */
    private volatile boolean skipHandlers;

    /** The Java thread was interrupted only to wake it. */
    private boolean interruptedToWake;

    /** Later segments may still take the thread for alive, so no caller here may have its error yet. */
    private boolean untold;

    /** The frames here are unwound, and so hold no private lock, and none has a handler. Nothing shows when they leave. */
    private final boolean isSilent;

    /** Its private locks on other members may have passed on. */
    private volatile boolean hasLostLocks;

    /** This is its origin, it held a private lock between calls, and it has not tried to give that back since its error. */
    private volatile boolean keepsLock;

    /** Its first error came out of no call, so not out of the one that gives such a lock back. */
    private volatile boolean failedBetweenCalls;

    /** Made at an ordinary thread's first error, if it keeps a lock. */
    private volatile @Nullable KeptLock keptLock;

    private Death(String reason, long atNanos, boolean isSilent, boolean wasDormant) {
        this.wasDormant = wasDormant;
        this.isSilent = isSilent;
        this.reason = reason;
        this.atNanos = atNanos;
        graceSinceNanos = atNanos;
    }

    /** Only for the protocol behind {@link ThreadSegment#kill}. A death is for ever. */
    public static Death mark(ThreadSegment segment, String reason) {
        boolean isDormant = segment.diesUnseen();
        boolean isSilent = isDormant || (segment.lacksThread() && !mayBeSeen(segment));
        Death death = new Death(reason, segment.loop().nanoTime(), isSilent, isDormant);
        death.keepsLock = segment.lifetime != null && segment.locks.areKeptBetweenCalls(segment);
        segment.death = death;
        if (!isDormant) {
            segment.keepThread(); // unwound frames need one to fail on
        }
        return death;
    }

    public @Nullable Object record() {
        return record;
    }

    public void setRecord(@Nullable Object kept) {
        record = kept;
    }

    /** Wakes a dead thread that sleeps or blocks in the application's code. Only an interrupt can. */
    public void wakeWithInterrupt(ThreadSegment segment) {
        interruptedToWake = true;
        segment.interruptJavaThread();
    }

    /** The application must not see that interrupt. For the segment's own thread, under the lock. */
    public void takeBackWakingInterrupt(ThreadSegment segment) {
        if (interruptedToWake) {
            interruptedToWake = false;
            segment.clearInterrupt();
            SegmentSignals.wakingIsOver(segment);
        }
    }

    /** Whether that interrupt is still there. Under the lock. */
    boolean isWaking() {
        return interruptedToWake;
    }

    /** For the segment's own thread to throw. */
    public ThreadFailedError failure(ThreadSegment segment) {
        KeptLock kept = keptLock;
        if (kept != null) {
            kept.failing();
        } else if (keepsLock && !segment.isStarted()) {
            keptLock = new KeptLock();
        }
        boolean retried;
        try (var _ = segment.loop().lock()) {
            retried = thrown && segment.isStarted() && !segment.isInside();
            if (!thrown) {
                thrownAtNanos = segment.loop().nanoTime();
            }
            thrown = true;
            takeBackWakingInterrupt(segment);
        }
        if (error != null && !retried) {
            return error;
        }
        String advice = retried ? ". A thread from Weft.start stays dead: to retry, start a new one." : "";
        String message = describe(segment.id) + advice;
        error = !wasDormant && mayBeSeen(segment) ? new ThreadFailedError(message) : withoutTrace(message);
        return error;
    }

    /** A visiting segment's error goes no further than its frames, since a dead thread sends no reply. */
    private static boolean mayBeSeen(ThreadSegment segment) {
        boolean seen = segment.isStarted() || segment.isOrdinary() || segment.frame() == null;
        for (Frame frame = segment.frame(); frame != null && !seen; frame = frame.outer) {
            seen = frame.mayCatch();
        }
        return seen || segment.loadingHere() != null;
    }

    private static ThreadFailedError withoutTrace(String message) {
        try {
            return (ThreadFailedError) NEW_ERROR.invokeExact(message, false);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    private static MethodHandle findConstructor() {
        try {
            return MethodHandles.privateLookupIn(ThreadFailedError.class, MethodHandles.lookup())
                    .findConstructor(
                            ThreadFailedError.class, MethodType.methodType(void.class, String.class, boolean.class));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Weft's API is of another version than its runtime", e);
        }
    }

    public String describe(ThreadId thread) {
        return "thread " + thread + " failed: " + reason;
    }

    /** Whether a poll on the dead segment's own thread is to throw. */
    public boolean mustStop(ThreadSegment segment, long nowNanos) {
        if (segment.isInside()) {
            return !(thrown || unwinding)
                    || (livesOn(segment) ? nowNanos - graceSinceNanos > LAST_WORDS_NANOS : skipsHandlers(nowNanos));
        }
        return segment.isStarted() && (!thrown || nowNanos - atNanos > LAST_WORDS_NANOS);
    }

    /**
     * Whether the thread may still work under a private lock that it held between calls. No exit shows the end of that. A started thread
     * keeps the lock until it ends, and an ordinary one until its next call, which is mostly the unlocking. If its error came out of a
     * call, that may have been the unlocking, and no other need follow. So then it keeps the lock only while it handles the error, and
     * for a moment in any case. Under the lock.
     */
    public boolean mayUseKeptLock(ThreadSegment segment) {
        if (!keepsLock || segment.lifetime == null) {
            return false;
        }
        if (segment.isStarted()) {
            return segment.lifetime.runsOn();
        }
        KeptLock kept = keptLock;
        return thrown
                && segment.thread != null
                && segment.thread.isAlive()
                && (failedBetweenCalls
                        || segment.loop().nanoTime() - thrownAtNanos < LAST_WORDS_NANOS
                        || (kept != null && kept.isInCleanUp(segment.thread)));
    }

    public void noteFirstErrorBetweenCalls() {
        failedBetweenCalls = true;
    }

    /** The thread uses the runtime again, perhaps to call that object. Returns whether it stays dead for that, since it is cleaning up. */
    public boolean noteUse(ThreadSegment segment, @Nullable Ref target) {
        KeptLock kept = keptLock;
        KeptLock.Use use = keepsLock && kept != null ? kept.use(segment, target) : KeptLock.Use.GOES_ON;
        if (thrown && !segment.isStarted() && use != KeptLock.Use.FAILS) {
            keepsLock = false;
        }
        return use != KeptLock.Use.GOES_ON;
    }

    /** From now on its polls stop it before it reaches the outside, as if its member had no lease. */
    public void loseLocks() {
        skipHandlers = true;
        hasLostLocks = true;
    }

    public boolean hasLostLocks() {
        return hasLostLocks;
    }

    /** Whether the Java thread is the application's own. It keeps its thread-locals and all that it has open, so no handler is skipped. */
    public static boolean livesOn(ThreadSegment segment) {
        return segment.isOrdinary();
    }

    /** For a thread of the runtime's. */
    public boolean skipsHandlers(long nowNanos) {
        return skipHandlers || nowNanos - graceSinceNanos > Limits.GRACE_NANOS;
    }

    /** Only the first call counts. */
    public void beginUnwinding(long nowNanos) {
        if (!unwinding) {
            graceSinceNanos = nowNanos;
            unwinding = true;
        }
    }

    public void renewGrace(long nowNanos) {
        graceSinceNanos = nowNanos;
    }

    /** From now on the thread's {@code catch} and {@code finally} blocks do not run, unless it {@link #livesOn}. */
    public void skipHandlers() {
        skipHandlers = true;
    }

    public void setWaitingOn(long monitor) {
        waitingOn = waitingOn == 0 ? monitor : waitingOn;
    }

    public boolean wasWaitingOn(long monitor) {
        return waitingOn == monitor;
    }

    /** The runtime has caught the error where it must not throw. The thread's next poll or call throws it again. */
    public void postponeError() {
        thrown = false;
        unwinding = false;
    }

    /** The next error will be a new one. */
    public void forgetError() {
        error = null;
    }

    /** Whether the segment is the origin of a failed thread, and must not tell of that yet. */
    public static boolean isUntold(ThreadSegment segment) {
        Death death = segment.death;
        return death != null && death.untold;
    }

    public boolean isUntold() {
        return untold;
    }

    public void setUntold(boolean keptBack) {
        untold = keptBack && !isSilent;
    }

    public boolean wasThrown() {
        return thrown;
    }
}
