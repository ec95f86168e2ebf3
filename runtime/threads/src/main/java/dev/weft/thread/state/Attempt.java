package dev.weft.thread.state;

import dev.weft.loop.Attention;
import dev.weft.model.Draft;
import dev.weft.model.Ref;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.jvm.FrameMemo;
import dev.weft.thread.jvm.ThreadLocals;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call's run on a private body, by a Java thread that is no logical thread; see {@code docs/internals/brief-visits.md}. This class is
 * what the application's side sees of it. Only that thread uses it, unless a method says otherwise.
 *
 * <p>Invariant: an attempt changes nothing but its own body, and so may be thrown away at any moment. Woven code asks for its thread's
 * segment before each step that has any other effect. That question {@linkplain #endIfRunning ends the attempt}.
 */
public abstract class Attempt {
    /** Unwinds the application's code. That may catch it, since the attempt is lost either way. */
    private static final class Over extends Error {
        private static final long serialVersionUID = 1;

        Over() {
            super("the call starts again on a thread of its own", null, false, false);
        }
    }

    private static final int SLOTS = 256;
    private static final int MOST_SLICES = 2;

    /** By their threads' IDs. An attempt that finds its slot taken is not made. */
    private static final @Nullable Attempt[] RUNNING = new Attempt[SLOTS];

    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(Attempt[].class);

    public final Ref ref;

    @SuppressWarnings("MutablePublicArray") // nobody changes either
    public final byte[] request, state;

    /** It belongs to no runtime, and has the call's marks and path. */
    public final Frame frame;

    /** Whether the body will stay in the heap, and so must be whole. */
    public final boolean keepsBody;

    /** What the application knows of a body that it has loaded only in part. */
    private @Nullable Object partial;

    /** Those that its releases have taken off the frame's marks. */
    private long releasedFields;

    private @Nullable Thread thread;
    private boolean mayLeave;
    private boolean isAside;
    private boolean isLost;
    private int slices;

    /** Set by another thread, which has raised {@link Attention}. */
    private volatile boolean isDropped;

    private int holds;
    private boolean hasHeld;
    private int notifications;
    private @Nullable Draft draft;

    /** The reply, or else the request of the frame's last call. Null until the method has ended. */
    private byte @Nullable [] outcome;

    private @Nullable Ref target;
    private byte @Nullable [] rest;

    /** @param body one that has that state and that nothing else refers to, or null if it must be loaded */
    protected Attempt(Ref ref, byte[] request, byte[] state, @Nullable Object body, boolean keepsBody) {
        this.keepsBody = keepsBody;
        this.ref = ref;
        this.request = request;
        this.state = state;
        frame = new Frame(ref);
        frame.body = body;
        frame.isOfAttempt = true;
    }

    /** The one that the calling thread is making, if any. */
    public static @Nullable Attempt current() {
        Thread own = Thread.currentThread();
        Attempt attempt = RUNNING[(int) own.threadId() & (SLOTS - 1)];
        return attempt != null && attempt.thread == own && !attempt.isAside ? attempt : null;
    }

    /** The calling thread has asked for its segment, and has none. */
    public static void endIfRunning() {
        Attempt attempt = current();
        if (attempt != null) {
            attempt.end();
        }
    }

    /** An error would ruin a class that is being initialised. So that goes on as no logical thread, once it can tell of nothing unsaved. */
    private void end() {
        if (!ClassInits.isRunning(Thread.currentThread())) {
            throw giveUp();
        }
        isLost = true;
        var _ = aside(() -> {
            awaitSaves();
            return this;
        });
    }

    /** Waits until all that the call and its object have seen is saved. */
    protected abstract void awaitSaves();

    protected abstract boolean hasUsedItsSlice();

    // Its beginning and end

    protected final void allowLeaving(boolean frameMayLeave) {
        mayLeave = frameMayLeave;
    }

    /** Makes it the calling thread's {@link #current} one. False if that cannot be. Otherwise {@link #finish} must follow. */
    public final boolean begin() {
        Thread own = Thread.currentThread();
        thread = own;
        frame.running = own;
        FrameMemo.forget(own);
        Attention.forgetExcuse();
        return SLOT.compareAndSet(RUNNING, (int) own.threadId() & (SLOTS - 1), (Attempt) null, this);
    }

    public final void finish() {
        SLOT.setRelease(RUNNING, (int) Thread.currentThread().threadId() & (SLOTS - 1), (Attempt) null);
        frame.running = null;
        isLost |= ThreadLocals.areInUse();
    }

    /** For any thread. The caller keeps {@link Attention} up until the attempt has finished. */
    protected final void markDropped() {
        isDropped = true;
    }

    protected final boolean isDropped() {
        return isDropped;
    }

    /** Marks it as lost, and gives what to throw. */
    public final Error giveUp() {
        isLost = true;
        return new Over();
    }

    /** Whether its method has run to an end that may count. */
    public final boolean hasEnded() {
        return outcome != null && !isLost;
    }

    public final boolean tookLong() {
        return slices >= MOST_SLICES;
    }

    /**
     * The slow path of a poll. Faults are no concern of an attempt's, since it is checked when it ends. Its first slice may have gone to
     * another process. After a second it may be waiting for a change, which would never come to its body.
     */
    public final void poll() {
        if (hasUsedItsSlice() && ++slices < MOST_SLICES) {
            Thread.yield();
        }
        if (isOver()) {
            end();
        }
    }

    /** Whether its code had better stop. */
    public final boolean isOver() {
        return isLost || isDropped || tookLong();
    }

    /** Runs code that tells the outside nothing, as no logical thread. */
    public final <T extends @Nullable Object> T aside(Supplier<T> observer) {
        isAside = true;
        try {
            return observer.get();
        } finally {
            isAside = false;
            FrameMemo.forget(Thread.currentThread());
        }
    }

    // The object's own monitor. It is free, since nobody else is in the body.

    public final void enter() {
        holds++;
        hasHeld = true;
    }

    /** The outermost exit encodes the state, so that what a release would refuse ends the attempt there. */
    public final void exit() {
        if (--holds == 0 && frame.touched() != 0) {
            Draft saved = maybeDraft();
            if (saved == null) {
                throw giveUp();
            }
            released(saved);
            releasedFields |= frame.fresh();
            frame.markSaved();
        }
    }

    /** See {@code Encoding.maybeDraft}. */
    protected abstract @Nullable Draft maybeDraft();

    public final boolean holdsMonitor() {
        return holds > 0;
    }

    /** The waiters hear of it once the attempt is kept. */
    public final void signal(boolean all) {
        notifications = all || notifications == Integer.MAX_VALUE ? Integer.MAX_VALUE : notifications + 1;
    }

    /** How many waiters are to be notified. */
    public final int notifications() {
        return notifications;
    }

    public final boolean hasHeldMonitor() {
        return hasHeld;
    }

    /** A release has left the body in that state. */
    public final void released(Draft saved) {
        draft = saved;
    }

    /** Null if no release may have changed the state. */
    public final @Nullable Draft draft() {
        return draft;
    }

    // Its body

    public final void setPartial(Object known) {
        partial = known;
    }

    public final @Nullable Object partial() {
        return partial;
    }

    /** Those that the call has assigned, and those of changeable types that it has read. */
    public final long usedFields() {
        return releasedFields | frame.fresh() | frame.readOnly | frame.read;
    }

    // How its method has ended

    public final boolean mayLeave() {
        return mayLeave && holds == 0;
    }

    public final void returned(byte[] reply) {
        outcome = reply;
    }

    /** The frame has ended at its last call, and the rest of it is in those bytes. */
    public final void left(Ref callee, byte[] nextRequest, byte[] restOfFrame) {
        target = callee;
        outcome = nextRequest;
        rest = restOfFrame;
    }

    public final boolean hasLeft() {
        return target != null;
    }

    @SuppressWarnings("NullAway") // these four are for the endings that have them
    public final byte[] reply() {
        return outcome;
    }

    @SuppressWarnings("NullAway")
    public final Ref target() {
        return target;
    }

    @SuppressWarnings("NullAway")
    public final byte[] nextRequest() {
        return outcome;
    }

    @SuppressWarnings("NullAway")
    public final byte[] rest() {
        return rest;
    }
}
