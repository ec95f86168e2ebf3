package dev.weft.thread;

import org.jspecify.annotations.Nullable;

/** What a frame knows of its own changes, in fields where the monitor's holder has unreleased writes too. */
final class Overlap {
    /** The whole state when the frame last had nothing unsaved, if that could be noted. */
    @Nullable
    Object before;

    private @Nullable Strand holder;
    private byte @Nullable [] saved;
    private int mounts;
    private int activations;

    /** Fields that the frame may have changed, and could not save without the holder's writes. */
    private long unsure;

    /** Those of them that it had read afresh. In the others, it may merely have kept a local variable. */
    private long reached;

    private int releases;

    /** Call while no other thread runs in the object. */
    void note(Cell cell, @Nullable Object state) {
        Strand now = cell.holder;
        before = state;
        saved = cell.state();
        // Only the runtime's own threads tell when they run.
        holder = now != null && (now.activeIn != cell || (now.mounts != 0 && !now.mounted)) ? now : null;
        mounts = now == null ? 0 : now.mounts;
        activations = cell.holderActivations;
    }

    /** Whether the holder has stood still since {@link #before} and nobody has saved, so that all changes are new. */
    boolean isExact(Cell cell) {
        return before != null
                && saved == cell.state()
                && holder != null
                && holder == cell.holder
                && holder.mounts == mounts
                && cell.holderActivations == activations;
    }

    /** A release saves the whole state, and so ends all doubt. */
    long unsure(Cell cell) {
        return cell.releases == releases ? unsure : 0;
    }

    long unsureAndReached(Cell cell) {
        return unsure(cell) & reached;
    }

    void setUnsure(Cell cell, long fields, long reachedNow) {
        reached = unsureAndReached(cell) | reachedNow;
        unsure = fields;
        releases = cell.releases;
    }
}
