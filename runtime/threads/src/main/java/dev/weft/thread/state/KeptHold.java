package dev.weft.thread.state;

import dev.weft.thread.change.Intent;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ResidentObject} whose monitor a transaction keeps to its end. The object's {@linkplain ResidentObject#state state}
 * stays the last committed one meanwhile. Guarded by the loop lock.
 */
public final class KeptHold {
    /** The transaction held the object on an earlier owner, or in an earlier instance. Nobody enters until it is known how that ended. */
    public final boolean isInDoubt;

    private @Nullable Intent intent;
    private byte @Nullable [] stored;

    /** How many operations of the transaction are under way in the object. The last one to end brings the intent up to date. */
    private int operations;

    /** How many more have brought it up to date already, and only await a last call. */
    private int paused;

    /** That of the outermost of the operations under way. Only the holder uses this. */
    private CallKind kind = CallKind.ORDINARY;

    /** The holder is loading the body, and has changed nothing yet. Its saves are ordinary ones. Only the holder uses this. */
    boolean reloading;

    private boolean isPatched;
    private boolean committed;
    private boolean aborted;

    // The holder's private locks, and everybody's stamps, when its outermost operation began. Only the holder uses
    // these three.
    private int locksOnEntry;
    private int stampsOnEntry;
    private boolean mayBeLeftLocked;

    private KeptHold(boolean isInDoubt) {
        this.isInDoubt = isInDoubt;
    }

    /** The object's holder is a transaction. The part goes with the hold. */
    public static void begin(ResidentObject resident) {
        resident.kept = new KeptHold(false);
    }

    /** The object has just been opened, and its key held this intent. */
    public static void found(ResidentObject resident, byte[] stored) {
        KeptHold hold = new KeptHold(true);
        hold.wrote(Intent.read(stored), stored);
        resident.kept = hold;
        resident.setState(Intent.before(stored));
    }

    /** The object is no longer in doubt. */
    public static void resolved(ResidentObject resident) {
        resident.kept = null;
    }

    /** Whether the segment must wait for the transaction's end, since the object exists, or does not, only for that. */
    public static boolean keepsOut(ResidentObject resident, ThreadSegment segment) {
        return resident.kept != null
                && resident.holder != segment
                && resident.maker() != segment
                && (!resident.hasState() || resident.isDeletedInHold());
    }

    /** What a transaction keeps in the heap for the object, if any does. The body is taken to be as large as its state. */
    public static long heapBytes(ResidentObject resident) {
        KeptHold hold = resident.kept;
        if (hold == null) {
            return 0;
        }
        long before = resident.stateLength();
        long after = hold.intent == null ? 0 : hold.intent.weight();
        return before + after + Math.max(before, after) + length(hold.stored);
    }

    private static long length(byte @Nullable [] bytes) {
        return bytes == null ? 0 : bytes.length;
    }

    /** Null while the object's key holds a plain state. */
    public @Nullable Intent intent() {
        return intent;
    }

    /** The intent as it is stored, or else an equivalent. That is so for one with a patch. */
    byte @Nullable [] stored(byte @Nullable [] committed) {
        return stored != null || intent == null ? stored : intent.toBytes(committed);
    }

    public void wrote(@Nullable Intent written, byte @Nullable [] value) {
        intent = written;
        stored = written == null ? null : value;
    }

    /** The object was in the heap before the transaction came, and its changes are patches. */
    public void markPatched() {
        isPatched = true;
    }

    /** Of {@link #heapBytes}, what would not be in the heap without the transaction. */
    public static long addedHeapBytes(ResidentObject resident) {
        KeptHold hold = resident.kept;
        return hold == null || !hold.isPatched || hold.stored != null
                ? heapBytes(resident)
                : hold.intent == null ? 0 : hold.intent.weight();
    }

    public void countOperations(int change) {
        operations += change;
    }

    public int operations() {
        return operations;
    }

    public void countPaused(int change) {
        paused += change;
    }

    /** Whether the holder has no frame in the object. */
    public boolean isLeft() {
        return operations == 0 && paused == 0;
    }

    /** An operation has begun. */
    public void began(CallKind as) {
        kind = operations == 1 ? as : kind;
    }

    /** That of the innermost operation. One inside another counts as ordinary. */
    public CallKind runningKind() {
        return operations == 1 ? kind : CallKind.ORDINARY;
    }

    /** The call that a paused operation has made has not committed. */
    public void resumeAs(CallKind own) {
        paused--;
        operations++;
        kind = own;
    }

    public boolean isReloading() {
        return reloading;
    }

    public void markCommitted() {
        committed = true;
    }

    public boolean isCommitted() {
        return committed;
    }

    /** The transaction is known not to commit, though the object may still have its writes. */
    public void markAborted() {
        aborted = true;
    }

    public static boolean isAborted(ResidentObject resident) {
        return resident.kept != null && resident.kept.aborted;
    }

    public void noteLocks(int locks, int stamps) {
        locksOnEntry = locks;
        stampsOnEntry = stamps;
    }

    public int locksOnEntry() {
        return locksOnEntry;
    }

    public int stampsOnEntry() {
        return stampsOnEntry;
    }

    public void markMayBeLeftLocked() {
        mayBeLeftLocked = true;
    }

    /** Whether an operation has ended with more stamps out than it found, or with a lock that could not be unlocked for it. */
    public boolean mayBeLeftLocked() {
        return mayBeLeftLocked;
    }
}
