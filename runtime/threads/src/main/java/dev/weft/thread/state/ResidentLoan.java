package dev.weft.thread.state;

import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of a <em>borrowed</em> {@link ResidentObject}: its shard has moved on while it was in use here, so its saves go through the
 * new primary; see {@code Loans}.
 *
 * <p>It is made and written under the loop lock. {@link #isBorrowed} reads no field of it, so it may be asked without.
 */
public final class ResidentLoan {
    /** Stands in for a missing part. Nothing writes to it. */
    static final ResidentLoan NONE = new ResidentLoan();

    /**
     * How far the object is on its way home with frames in it; see {@code Movers}.
     *
     * <pre>
     * OPEN -> CLOSED -> OPEN                 newcomers, and frames that are to rewind, wait for it to fall quiet
     * OPEN, CLOSED -> PACKING -> OPEN        nothing runs in it
     *                 PACKING -> LEFT        its frames are stubs, and this instance is only what they point at
     * </pre>
     */
    public enum Stage {
        OPEN,
        CLOSED,
        PACKING,
        LEFT
    }

    private Stage stage = Stage.OPEN;
    private Map<Frame, Stub> stubs = Map.of();
    private @Nullable LoanedWrite unstamped;
    private boolean isAwaited;
    private @Nullable Runnable atNextGrant;
    private BooleanSupplier atCall = () -> false;

    private ResidentLoan() {}

    /** The object's shard moves to another primary. The loan lasts until the object leaves the heap. */
    public static void begin(ResidentObject resident) {
        if (resident.loan == null) {
            resident.loan = new ResidentLoan();
        }
    }

    public boolean isBorrowed() {
        return this != NONE;
    }

    /** A thread waits for the object, which must be borrowed, to go home. */
    public static void markAwaited(ResidentObject resident) {
        Objects.requireNonNull(resident.loan).isAwaited = true;
    }

    /** Whether any has since the loan began. */
    public boolean isAwaited() {
        return isAwaited;
    }

    /** The object must be borrowed. The action gives the answer of {@link #hurriesHome}. */
    public static void setAtCall(ResidentObject resident, BooleanSupplier action) {
        Objects.requireNonNull(resident.loan).atCall = action;
    }

    /** A thread has come to the object. Returns whether that may be expected to go home in a moment. */
    public boolean hurriesHome() {
        return atCall.getAsBoolean();
    }

    /** The object's newest writes, until the primary has taken them. */
    public @Nullable LoanedWrite unstamped() {
        return unstamped;
    }

    /** The object must be borrowed. */
    public static void setUnstamped(ResidentObject resident, @Nullable LoanedWrite newest) {
        Objects.requireNonNull(resident.loan).unstamped = newest;
    }

    /** The object must be borrowed. */
    public static void setStage(ResidentObject resident, Stage next) {
        Objects.requireNonNull(resident.loan).stage = next;
    }

    /** Also while it is being packed. */
    public boolean isClosed() {
        return stage == Stage.CLOSED || stage == Stage.PACKING;
    }

    /** The object must be borrowed. The action may close it. */
    public static void setAtNextGrant(ResidentObject resident, @Nullable Runnable action) {
        Objects.requireNonNull(resident.loan).atNextGrant = action;
    }

    /** The monitor has just passed to one that has queued. */
    public boolean isClosedAtGrant() {
        Runnable action = atNextGrant;
        if (action != null) {
            atNextGrant = null;
            action.run();
        }
        return isClosed();
    }

    public boolean isPacking() {
        return stage == Stage.PACKING;
    }

    public boolean hasLeft() {
        return stage == Stage.LEFT;
    }

    /** The object has gone home. With no body and no marks, nothing can be saved or undone in this instance. */
    public static void leave(ResidentObject resident, Map<Frame, Stub> all) {
        setStage(resident, Stage.LEFT);
        Objects.requireNonNull(resident.loan).stubs = all;
        setAtCall(resident, () -> false); // the stubs may stay for long, and need not keep the mover's record
        resident.frames.all().forEach(Frame::forgetMarks);
        resident.dropBody();
    }

    /** For a frame of an object that {@link #hasLeft}. */
    public Stub stubOf(Frame frame) {
        return Objects.requireNonNull(stubs.get(frame));
    }
}
