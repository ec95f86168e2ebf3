package dev.weft.thread.state;

import dev.weft.thread.change.SharedHold;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the current hold of an object's {@link Monitor} has done, which its release saves or its undoing takes back. This is a layer
 * of every {@link ResidentObject}. Guarded by the loop lock, but the holder may use it without while it is the object's saver.
 */
public abstract sealed class ResidentHold extends Monitor permits ResidentBody {
    private long token;
    private long heldTouched;
    private boolean holdIsExposed;
    private boolean holdIsVoid;

    /** The holder has run no code under this hold. */
    private boolean isHoldNew;

    /** Null unless an attempt has encoded the body with the hold's changes, and no thread has run in it since. */
    private byte @Nullable [] heldState;

    private long abandoned;
    private long ofRefusedResults;
    private volatile @Nullable SharedHold sharedHold;

    /** What an undoing of the hold must take back, though no state shows it. Null for nothing. Grows under the lock. */
    private volatile @Nullable List<Runnable> takeBacks;

    /** How many of those the save under way has made needless. Only the saver uses this. */
    private int takeBacksInSave;

    /** Null until the holder starts a task. Only {@link TaskGroup} writes it. */
    @Nullable
    TaskGroup tasks;

    /** Null unless the hold is a transaction's. */
    @Nullable
    KeptHold kept;

    private ResidentObject resident() {
        return (ResidentObject) this;
    }

    // Its beginning and its end

    /** The holder has run no code under this hold yet. */
    public final void holdBegun() {
        holdIsExposed = false;
        isHoldNew = true;
        forgetTakeBacks();
        holdMovedParts();
    }

    /** All that the hold has changed so far is saved. */
    public final void holdSaved() {
        heldTouched = 0;
        ofRefusedResults = 0;
        forgetTakeBacks();
    }

    /** The monitor may pass on only later. A call that saves meanwhile must take the live state, and not a value that the transaction has overwritten. */
    public final void holdCommitted() {
        holdSaved();
        sharedHold = null;
    }

    /** That thread begins to undo a hold, which is its own unless it constructs the object. */
    public final void beginUndoingHold(ThreadSegment undoer) {
        holdIsVoid = holder == undoer;
        setHeldState(null);
        List<Runnable> all = takeBacks;
        if (holdIsVoid && all != null) {
            takeBacks = null;
            all.forEach(Runnable::run);
        }
    }

    /** The holder's changes are undone, and it goes on holding. */
    public final void holdUndone() {
        heldTouched = 0;
        abandoned = 0;
        ofRefusedResults = 0;
        sharedHold = null;
        token = 0; // the old one names a hold that is void
        holdIsVoid = false;
        holdMovedParts();
    }

    /** Moves a dead segment's hold, with its unsaved writes, to the thread that will undo them. */
    public final void transferHold(ThreadSegment from, ThreadSegment to) {
        changeHolder(from, to);
        holdIsVoid = true;
    }

    /** Goes on with a hold that has begun on another node, and may have changed those fields of the body. */
    public final void adoptHold(ThreadSegment segment, long fencingToken, long marks, boolean wasNotified) {
        takeOverHold(segment, wasNotified);
        token = fencingToken;
        heldTouched = marks;
    }

    /** The segment has just freed the monitor. */
    final void holdEnded(ThreadSegment segment) {
        setHeldState(null);
        kept = null;
        heldTouched = 0;
        abandoned = 0;
        ofRefusedResults = 0;
        token = 0;
        holdIsVoid = false;
        if (sharedHold != null) {
            sharedHold = null; // it is volatile, and the test spares nearly every release a fence
        }
        TaskGroup.end(resident(), segment.death == null ? TaskGroup.State.RELEASED : TaskGroup.State.UNDONE);
    }

    /** The body is gone, and with it the hold's changes. A hold that has deleted the object has changed every field. */
    final void holdLostBody(boolean deletedInHold) {
        heldTouched = deletedInHold ? Frame.ALL_FIELDS : 0;
        sharedHold = null;
    }

    private void forgetTakeBacks() {
        if (takeBacks != null) {
            takeBacks = null; // it is volatile, and the test spares nearly every hold a fence
        }
    }

    /** A holder that has kept a part from before its hold can change that in whatever field it has moved to. */
    private void holdMovedParts() {
        for (Frame frame = holder == null ? null : holder.frame; frame != null; frame = frame.outer) {
            if (frame.resident == this && frame.held() != 0 && frame.mayHoldMovedPart()) {
                heldTouched = Frame.ALL_FIELDS;
            }
        }
    }

    // What attempts begin with

    /** For an object that {@linkplain ResidentObject#hasOnlyItsHold has only its hold}, and in which nothing runs: its body as bytes, if those are known. */
    public final byte @Nullable [] liveState() {
        return holder == null || isHoldNew ? resident().state() : heldState;
    }

    /** The hold has left the body in that state so far, or with null, in one that nobody has encoded. */
    public final void setHeldState(byte @Nullable [] state) {
        isHoldNew = false;
        heldState = state;
    }

    /** The segment has stopped running in the object. */
    final void hasRun(ThreadSegment segment) {
        isHoldNew &= holder != segment;
        heldState = null;
    }

    // Its changes

    /** A frame of the holder or of one of its streams ends, with these marks. */
    public final void addToHold(long marks) {
        heldTouched |= holder == null ? 0 : marks;
    }

    /** The result of a synchronized method that the holder has re-entered is refused, and it may have changed these fields. */
    public final void addRefusedResult(long fields) {
        ofRefusedResults |= fields;
    }

    /** Under the lock: the marks of the hold, but for those of the holder's innermost frame. */
    public final long unreleasedAround(Frame innermost) {
        long marks = heldTouched | marksOfSteps();
        for (Frame frame = innermost.outer; frame != null; frame = frame.outer) {
            marks |= frame.resident == this ? frame.touched() : 0;
        }
        return marks;
    }

    /** The fields in which the hold may have a change that must not be saved, and cannot be undone alone. */
    public final long ofRefusedResults() {
        return ofRefusedResults;
    }

    /** A frame of the hold ends while workers of its parallel streams may still store into these fields. */
    final void addAbandoned(long fields) {
        abandoned |= fields;
    }

    /** The fields into whose parts workers of the hold's parallel streams may still store. No barrier sees the JDK's own stores. */
    public final long leftToWorkers() {
        long fields = abandoned;
        for (Frame frame = holder == null ? null : holder.frame; frame != null; frame = frame.outer) {
            fields |= frame.resident == this && StreamWorkers.anyRunFor(frame) ? frame.reachable() : 0;
        }
        return fields;
    }

    /** The marks of the frames that the holder and its streams have left since it took the monitor. */
    public final long heldTouched() {
        return heldTouched;
    }

    /** The fields that the segment may have changed and not saved. */
    public final long touchedBy(ThreadSegment segment) {
        long touched = holder == segment ? heldTouched : 0;
        for (Frame frame = segment.frame; frame != null; frame = frame.outer) {
            if (frame.resident == this && !frame.isInDeletedBody()) {
                touched |= frame.touched();
            }
        }
        return touched;
    }

    /** Under the lock: the marks of the holder and its streams. */
    public final long unreleased() {
        return (holder == null ? 0 : touchedBy(holder)) | marksOfSteps();
    }

    /** Under the lock: as {@link #unreleased}, but without the marks of strangers that run on the holder's thread. */
    public final long unreleasedWithoutStrangers() {
        long marks = heldTouched | marksOfSteps();
        for (Frame frame = holder == null ? null : holder.frame; frame != null; frame = frame.outer) {
            if (frame.resident == this && !frame.tasks().isStranger()) {
                // A use of a transient field marks all. It also has the parts claimed, so the barrier knows better.
                marks |= frame.touched() == Frame.ALL_FIELDS && frame.isExposed() ? frame.changed() : frame.touched();
            }
        }
        return marks;
    }

    private long marksOfSteps() {
        long marks = 0;
        for (Frame frame : tasks == null ? List.<Frame>of() : resident().frames.unsettled()) {
            marks |= frame.tasks().group() == tasks ? frame.touched() : 0;
        }
        return marks;
    }

    /**
     * The hold has changed one of these fields in a way that no comparison shows. The action runs under the lock if the hold is
     * undone before it is next saved.
     */
    public final void whenUndone(long fields, Runnable takeBack) {
        SharedHold hold = shareHold();
        if (hold != null) {
            hold.addChanged(fields);
        }
        List<Runnable> all = Objects.requireNonNullElseGet(takeBacks, ArrayList::new);
        all.add(takeBack);
        takeBacks = all;
    }

    /** Under the lock, while the object is frozen: a call's snapshot has all that the hold has changed so far. */
    public final void savingHoldSoFar() {
        List<Runnable> all = takeBacks;
        takeBacksInSave = all == null ? 0 : all.size();
    }

    public final boolean hasTakeBacks() {
        return takeBacks != null;
    }

    /** Under the lock: that save is over. If it was written, no undoing takes those changes back. */
    public final void savedHoldSoFar(boolean written) {
        List<Runnable> all = takeBacks;
        if (written && all != null) {
            all.subList(0, Math.min(takeBacksInSave, all.size())).clear();
        }
        takeBacksInSave = 0;
    }

    /** A call without the monitor is about to change the object. Null if nobody holds the monitor. */
    public final @Nullable SharedHold shareHold() {
        if (sharedHold == null && holder != null) {
            sharedHold = new SharedHold();
        }
        return sharedHold;
    }

    /** Null until a call without the monitor changes the object during this hold. */
    public final @Nullable SharedHold sharedHold() {
        return sharedHold;
    }

    /** Whether the hold is being undone, so that nothing of it may be saved. */
    public final boolean holdIsVoid() {
        return holdIsVoid;
    }

    // What it has given out

    public final void giveToken(long fencingToken) {
        token = fencingToken;
    }

    /** This hold's fencing token, or 0 if nobody has asked. */
    public final long token() {
        return token;
    }

    /** Code of the hold has reached outside the saved state, as any use of a transient field does. */
    public final void exposeHold() {
        holdIsExposed = holder != null;
    }

    public final boolean holdIsExposed() {
        return holdIsExposed;
    }

    public final @Nullable TaskGroup tasks() {
        return tasks;
    }

    public final @Nullable KeptHold kept() {
        return kept;
    }
}
