package dev.weft.thread;

import org.jspecify.annotations.Nullable;

/** What a frame knows of its own changes, which it makes without the monitor and may not be able to save at once. */
final class Overlap {
    /** The whole state when the frame last had nothing unsaved but {@link #unsure}, if that could be noted. */
    @Nullable
    Object before;

    private @Nullable Strand holder;
    private byte @Nullable [] saved;
    private int mounts;
    private int activations;
    private int wholeSave;

    /** Fields that others have saved or put back since the note. */
    private long disturbed;

    private long unsure;
    private long own;

    /** How many saves had begun when the frame became unsure. */
    private int since;

    /** Call while no other thread runs in the object. */
    void note(Cell cell, @Nullable Object state) {
        Strand now = cell.holder;
        before = state;
        saved = cell.state();
        // Only the runtime's own threads tell when they run.
        holder = now != null && (now.activeIn != cell || (now.mounts != 0 && !now.mounted)) ? now : null;
        mounts = now == null ? 0 : now.mounts;
        activations = cell.holderActivations;
        wholeSave = cell.lastWholeSave;
        disturbed = 0;
    }

    /** Whether all that has changed since the note is new, and none of it the holder's. */
    boolean isExact(Cell cell) {
        return holderStoodStill(cell) && saved == cell.state() && disturbed(cell) == 0;
    }

    boolean holderStoodStill(Cell cell) {
        return before != null
                && holder != null
                && holder == cell.holder
                && holder.mounts == mounts
                && cell.holderActivations == activations;
    }

    /** The fields in which a change that leads back to the noted value is still a change. */
    long disturbed(Cell cell) {
        return cell.lastWholeSave == wholeSave ? disturbed : Saves.ALL;
    }

    static void disturb(Site site, Cell cell, long fields) {
        try (var _ = site.loop.lock()) {
            for (Frame frame = cell.frames; frame != null; frame = frame.next) {
                if (frame.overlap != null) {
                    frame.overlap.disturbed |= fields;
                }
            }
        }
    }

    /**
     * The fields that the frame may have changed and has not saved. Any later save of the whole state takes them along,
     * but may turn out to be void.
     */
    long unsure(Cell cell) {
        return cell.lastWholeSave - since > 0 && !cell.repairing ? 0 : unsure;
    }

    /** Those of them in which its code has used a part that has changed. In the others, it has merely kept one. */
    long own(Cell cell) {
        return unsure(cell) & own;
    }

    void setUnsure(Cell cell, long fields, long used) {
        own = own(cell) | used;
        unsure = fields;
        since = cell.savesBegun;
    }
}
