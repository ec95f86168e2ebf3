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
 * One <em>stretch</em> of a call, run on a private body by a Java thread that is no logical thread; see {@code docs/internals/brief-visits.md}.
 * A stretch begins with the method or where that has unwound, and ends with it or where it next unwinds. This class is what the
 * application's side sees of it. Only that thread uses it, unless a method says otherwise.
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

    public enum Ending {
        /** Nothing has happened. The same stretch must run on a thread. */
        NEEDS_THREAD,
        /** The method has returned or thrown; see {@link #reply}. */
        RETURNED,
        /** The frame has left with its last call; see {@link #target}, {@link #nextRequest} and {@link #rest}. */
        LEFT,
        /** The frame has unwound at a call, which is yet to be made; see {@link #target} and {@link #nextRequest}. */
        CALLS,
        /** The frame has unwound in a wait on its object; see {@link #waitNanos}. */
        WAITS
    }

    /**
     * An unwound frame whose call or wait is over, as it was when the attempt began. Its values are its own still, and must not be changed.
     *
     * @param target what it has called
     * @param reply that of the call
     * @param isInterrupted whether an interrupt has ended the wait
     */
    public record Resumed(
            Frame frame,
            Object code,
            long path,
            FrameStack.CallSite site,
            SavedLocals locals,

            Ref target,
            byte[] reply,
            boolean isInterrupted) {}

    private static final int SLOTS = 256;
    private static final int MOST_SLICES = 2;

    /** By their threads' IDs. An attempt that finds its slot taken is not made. */
    private static final @Nullable Attempt[] RUNNING = new Attempt[SLOTS];

    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(Attempt[].class);

    private static final Ref NOWHERE = Ref.of("", "");

    /** It belongs to no runtime, and has the call's marks and path. */
    public final Frame frame = new Frame(NOWHERE);

    /** See {@link #blankTail}. */
    private final Frame tails = new Frame(NOWHERE);

    /** See {@link #takeRoom}. */
    private byte @Nullable [] room;

    /** What the application knows of a body that it has loaded only in part. */
    private @Nullable Object partial;

    /** Those that its releases have taken off the frame's marks. */
    private long releasedFields;

    private @Nullable Thread thread;
    private @Nullable Resumed resumed;
    private boolean mayLeave;
    private boolean mayStay;
    private boolean isAside;
    private boolean isLost;
    private int slices;

    /** Set by another thread, which has raised {@link Attention}. */
    private volatile boolean isDropped;

    /** How many entries the thread's call chain has for the monitor. */
    private int holds;

    /** The first of those is the method's own, which is synchronized. */
    private boolean ownsHold;

    private boolean hasHeld;
    private boolean hasReleased;
    private int notifications;
    private @Nullable Draft draft;

    /** See {@link #liveState}. */
    private byte @Nullable [] live;

    private Ending ending = Ending.NEEDS_THREAD;

    /** The reply, or else the request of the call at which the frame has unwound. */
    private byte @Nullable [] outcome;

    private @Nullable Ref target;

    private byte @Nullable [] rest;
    private boolean isApart;

    private long waitNanos;

    /** The frame that has left another object, and is being rewound. */
    private @Nullable Frame tail;

    /**
     * Comes first, for one that is new or {@linkplain #clear cleared}.
     *
     * @param body one that has that state and that nothing else refers to, or null if it must be loaded */
    protected final void open(Ref ref, @Nullable Object body) {
        frame.reuse(ref);
        frame.isOfAttempt = true;
        frame.body = body;
    }

    /** Makes one that has been kept as good as new. Nothing may refer to it any more, or to its frame. */
    @SuppressWarnings("ReferenceEquality") // that one marks a frame which has not been used
    protected void clear() {
        frame.clear();
        if (tails.ref() != NOWHERE) {
            var _ = blankTail(NOWHERE);
        }
        room = null;
        partial = null;
        releasedFields = 0;
        thread = null;
        resumed = null;
        mayLeave = false;
        mayStay = false;
        isAside = false;
        isLost = false;
        slices = 0;
        if (isDropped) {
            isDropped = false;
        }
        holds = 0;
        ownsHold = false;
        hasHeld = false;
        hasReleased = false;
        notifications = 0;
        draft = null;
        live = null;
        ending = Ending.NEEDS_THREAD;
        outcome = null;
        target = null;
        rest = null;
        isApart = false;
        waitNanos = 0;
        tail = null;
    }

    public final Ref ref() {
        return frame.ref();
    }

    /** It is empty unless the stretch begins its method. Nobody changes it. */
    public abstract byte[] request();

    /** It has the changes of the thread's own hold. Nobody changes it. */
    public abstract byte[] state();

    /** Whether the body will stay in the heap, and so must be whole. */
    public abstract boolean keepsBody();

    protected final void offerRoom(byte[] array) {
        room = array;
    }

    /** An array of the state's length that nothing else uses, for the next state. There is at most one. */
    public final byte @Nullable [] takeRoom() {
        byte[] taken = room;
        room = null;
        return taken;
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

    /** Whether the thread would let the frame leave with its last call, and whether it would let it unwind and stay. */
    public final void allow(boolean leaving, boolean staying) {
        mayLeave = leaving;
        mayStay = staying;
    }

    /** The thread has entered the monitor so often already. */
    protected final void inheritHolds(int count) {
        holds = count;
        hasHeld = count > 0;
    }

    /** The stretch goes on where that frame has unwound. */
    protected final void resume(Resumed from, boolean methodOwnsHold) {
        resumed = from;
        ownsHold = methodOwnsHold;
    }

    /** Null if the stretch begins its method. */
    public final @Nullable Resumed resumed() {
        return resumed;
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

    public final Ending ending() {
        return isLost ? Ending.NEEDS_THREAD : ending;
    }

    /** Whether its frame stays in the object, unwound. */
    public final boolean stays() {
        return ending() == Ending.CALLS || ending() == Ending.WAITS;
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

    // The object's own monitor. No other thread has it, since nobody else is in the body.

    public final void enter() {
        holds++;
        hasHeld = true;
    }

    public final void exit() {
        if (--holds == 0) {
            release();
        }
    }

    /** A synchronized method begins. One that re-enters counts for nothing, as in a frame of its thread's. */
    public final void enterMethod() {
        if (holds == 0) {
            enter();
            ownsHold = true;
        }
    }

    /** The method is over, and its outcome has been copied. */
    public final void exitMethod() {
        if (ownsHold) {
            ownsHold = false;
            exit();
        }
    }

    /** It encodes the state, so that what a release would refuse ends the attempt there. */
    private void release() {
        hasReleased = true;
        if (frame.touched() != 0) {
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
        return holds > 0 && ending != Ending.WAITS;
    }

    public final int holds() {
        return holds;
    }

    public final boolean ownsHold() {
        return ownsHold;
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
        hasReleased = true;
    }

    public final boolean hasReleased() {
        return hasReleased;
    }

    /** The state as of the last release, or else of its beginning. */
    public final byte[] releasedState() {
        return draft == null ? state() : draft.state();
    }

    /** For a stretch that is over: the state with the changes of a hold that goes on. Null if only a thread could encode that. */
    public final byte @Nullable [] liveState() {
        if (!holdsMonitor() || frame.touched() == 0) {
            return releasedState();
        }
        if (live == null) {
            Draft unreleased = maybeDraft();
            live = unreleased == null ? null : unreleased.state();
        }
        return live;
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

    // How it ends

    public final boolean mayLeave() {
        return mayLeave && holds == 0;
    }

    public final boolean mayStay() {
        return mayStay;
    }

    /** The frame is about to unwind at that call. Either {@link #left} or {@link #unwound} must follow. */
    public final void calls(Ref callee, byte[] nextRequest) {
        target = callee;
        outcome = nextRequest;
    }

    /** The frame releases the monitor, and is about to unwind in a wait with that limit, or 0 for none. {@link #unwound} must follow. */
    public final void waits(long nanos) {
        release();
        waitNanos = nanos;
    }

    /** The frame has unwound, and is to stay. Says whether its variables are {@linkplain Frame#isApart apart}. */
    public final void unwound(boolean apart) {
        isApart = apart;
        ending = !mayStay ? Ending.NEEDS_THREAD : target == null ? Ending.WAITS : Ending.CALLS;
    }

    /** The frame has ended at its last call, and the rest of it is in those bytes. */
    public final void left(byte[] restOfFrame) {
        rest = restOfFrame;
        ending = Ending.LEFT;
    }

    public final void returned(byte[] reply) {
        outcome = reply;
        ending = Ending.RETURNED;
    }

    /** Gives the reply to the call's tails, if it has any. Without this they are finished on a thread. */
    public abstract void finishTails();

    public final @Nullable Frame tail() {
        return tail;
    }

    /** A frame for a tail of that object, as good as new. It is the same each time. */
    public final Frame blankTail(Ref object) {
        tails.clear();
        tails.reuse(object);
        return tails;
    }

    public final void setTail(@Nullable Frame rewinding) {
        tail = rewinding;
    }

    /** Whether the method is over, so that only tails still run. */
    public final boolean hasReturned() {
        return ending == Ending.RETURNED;
    }

    public final long waitNanos() {
        return waitNanos;
    }

    final boolean isApart() {
        return isApart;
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
