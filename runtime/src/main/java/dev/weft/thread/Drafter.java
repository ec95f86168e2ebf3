package dev.weft.thread;

import java.util.Objects;

/**
 * Works out the state that a call saves without the monitor, which must leave out the holder's unreleased writes.
 *
 * <p>With no such writes, it is the whole state. Otherwise what has changed since the call's note goes on top of the last
 * saved state, provided that the holder has stood still. If it has run, or the changes cannot be merged, only fields that
 * it has not reached are saved, and those of the others that the call may have changed become {@link Overlap#unsure}.
 */
final class Drafter {
    private final Site site;

    Drafter(Site site) {
        this.site = site;
    }

    /** For the saver, while the object is frozen. */
    Saves.Draft draft(Frame frame, Object body, long asTheyAre) {
        long others = frame.unreleased();
        Saves.Draft draft =
                others == 0 ? alone(frame, body) : new Saves.Draft(beside(frame, body, others, asTheyAre), false);
        if ((frame.unreleased() & ~others) != 0) {
            return draft(frame, body, asTheyAre); // the holder could not be stopped in time, and went on to more fields
        }
        byte[] base = base(frame);
        if (!draft.whole() && draft.state() != base) {
            Overlap.disturb(site, frame.cell, site.app.sharing(body, base, frame.marked() | asTheyAre));
            if (others != 0 && frame.hasHeldParts()) {
                long related = frame.changed() | frame.aliased | site.app.sharing(body, base, others);
                followMovedParts(frame, body, draft.state(), related & ~others);
            }
        }
        return draft;
    }

    private Saves.Draft alone(Frame frame, Object body) {
        // A field that a dead thread wrote without the monitor is saved as it is, or this write would go with it.
        boolean whole = frame.cell.stains == 0;
        byte[] state = whole ? site.app.save(body) : saveFields(body, base(frame), 0, frame.touched());
        frame.overlap = null;
        return new Saves.Draft(state, whole);
    }

    private byte[] beside(Frame frame, Object body, long others, long asTheyAre) {
        Cell cell = frame.cell;
        byte[] base = base(frame);
        Overlap overlap = frame.overlap();
        boolean exact = overlap.isExact(cell) && frame.unsure() == 0;
        byte[] state = exact ? site.app.merge(body, base, overlap.before, frame.written, 0) : null;
        if (state == null) {
            long contested = site.app.sharing(body, base, others);
            doubt(frame, body, frame.marked() & contested & ~(frame.written | asTheyAre), exact);
            state = saveFields(body, base, frame.written, (frame.marked() & ~contested) | asTheyAre);
        }
        overlap.before = null;
        return state;
    }

    /** Makes the frame unsure of those of these fields in which it may have an unsaved change. */
    private void doubt(Frame frame, Object body, long fields, boolean exact) {
        Cell cell = frame.cell;
        Overlap overlap = frame.overlap();
        long handled = frame.handled;
        // The holder may take the call's change back, as when it empties a queue. Without a race it can do so only
        // in a concurrent part, or after the call has tried to save and has left its private lock.
        long concurrent = site.app.fieldsWithConcurrentParts(body);
        long hidden = overlap.disturbed(cell) | (overlap.holderStoodStill(cell) ? 0 : concurrent);
        long changed = overlap.before == null ? fields : site.app.changedSince(body, overlap.before, fields);
        long doubtful = changed | (fields & (frame.unsure() | (hidden & handled)));
        long differing = site.app.differing(body, base(frame), doubtful);
        long own = frame.used() | (exact ? changed : 0) | (handled & frame.unguarded);
        if ((differing & handled & ~own) != 0
                && frame.aliases != null
                && site.app.leadToChange(body, base(frame), frame.aliases)) {
            own |= handled;
        }
        long unsure = differing | (doubtful & handled & (concurrent | frame.unsureAndOwn()));
        overlap.setUnsure(cell, unsure, own & differing);
        frame.alias(unsure);
    }

    /** A part that the holder has changed may now be only under one of these fields, which then counts as the holder's. */
    private void followMovedParts(Frame frame, Object body, byte[] state, long fields) {
        long unsaved = site.app.differing(body, state, fields);
        try (var _ = site.loop.lock()) {
            frame.cell.heldTouched |= frame.cell.holder == null ? 0 : unsaved;
        }
    }

    /** Fields that share a part are saved together, or it might become two. */
    private byte[] saveFields(Object body, byte[] base, long assigned, long asTheyAre) {
        return (assigned | asTheyAre) == 0
                ? base
                : Objects.requireNonNull(site.app.merge(
                        body, base, null, assigned, asTheyAre == 0 ? 0 : site.app.sharing(body, base, asTheyAre)));
    }

    private static byte[] base(Frame frame) {
        return Objects.requireNonNull(frame.cell.state());
    }
}
