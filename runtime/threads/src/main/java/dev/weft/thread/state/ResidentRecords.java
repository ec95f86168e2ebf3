package dev.weft.thread.state;

import dev.weft.model.PatchedState;
import dev.weft.thread.records.RecordSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An object's last written state, and the unsaved records that the object depends on; see {@code Causality}. This is a layer of every
 * {@link ResidentObject}. It is written under the loop lock.
 */
public abstract sealed class ResidentRecords extends ResidentBody permits ResidentSaver {
    private byte @Nullable [] state;

    /** Null unless patches have been appended to {@link #state}. */
    private @Nullable PatchedState patched;

    /** Whether the stored value is an equivalent of the state, which no patch of the state would fit. */
    private boolean storedOtherwise;

    private RecordSet deps = RecordSet.NONE;
    private RecordSet runningDeps = RecordSet.NONE;

    ResidentRecords(byte @Nullable [] state) {
        this.state = state;
    }

    /** What was last written, and so what the undoing of a hold brings back. Null if the object does not exist. After each
     * patch this takes a copy of it all, so a call's usual path asks one of the next three instead.
     */
    public final byte @Nullable [] state() {
        PatchedState grown = patched;
        return grown == null ? state : grown.bytes();
    }

    public final boolean hasState() {
        return state != null;
    }

    /** Zero if it has none. */
    public final int stateLength() {
        PatchedState grown = patched;
        byte[] whole = state;
        return grown != null ? grown.length() : whole == null ? 0 : whole.length;
    }

    /** The object must exist. */
    public final PatchedState patchedState() {
        return patched != null ? patched : PatchedState.of(Objects.requireNonNull(state));
    }

    @SuppressWarnings("ReferenceEquality") // a state that is written whole is a new array
    public final boolean hasState(PatchedState other) {
        return state == other.base() && stateLength() == other.length();
    }

    /** Whether the stored value has the state's very bytes, alone or in an intent. */
    public final boolean isStoredAsWritten() {
        return state != null && !storedOtherwise;
    }

    /** The state, if the stored value has those very bytes. */
    public final byte @Nullable [] storedState() {
        return storedOtherwise || (kept != null && kept.intent() != null) ? null : state();
    }

    /** What the object's key holds: the state, or a transaction's intent. */
    public final byte @Nullable [] stateOrIntent() {
        return kept != null && kept.intent() != null ? kept.stored(state()) : state();
    }

    public final void setState(byte @Nullable [] written) {
        state = written;
        patched = null;
        storedOtherwise = false;
    }

    public final void setPatchedState(PatchedState written) {
        patched = written;
    }

    /** That record has replaced the stored value by an equivalent one. */
    public final void storedFormReplaced(RecordSet record) {
        storedOtherwise = true;
        dependOn(record);
    }

    /** The unsaved records that the body or the monitor may reflect. */
    public final RecordSet deps() {
        return deps;
    }

    public final void dependOn(RecordSet records) {
        deps = deps.union(records);
    }

    /** Any record that this drops must be saved. */
    public final void setDeps(RecordSet records) {
        deps = records;
    }

    /** The dependencies of the threads that may be running in the object, and so may be writing it. */
    public final RecordSet runningDeps() {
        return runningDeps;
    }

    public final void addRunningDeps(RecordSet records) {
        runningDeps = runningDeps.union(records);
    }

    public final void setRunningDeps(RecordSet records) {
        runningDeps = records;
    }
}
