package dev.weft.thread;

import dev.weft.RefusedError;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Saves what calls write without the object's monitor, and leaves out the holder's unreleased writes.
 *
 * <p>With no such writes, the whole state is saved. Otherwise the call notes the state, and what has changed since then
 * goes on top of the last saved state, provided that the holder has stood still. If it has run, or the changes cannot be
 * merged, only fields that it has not reached are saved, and a change in the others waits for its release. The wait has
 * a limit, since the holder may be waiting for this very call.
 *
 * <p>Invariant: when a frame notes the state, all that it has changed is saved, or is {@link Overlap#unsure}.
 */
final class UnlockedWrites {
    private static final long PATIENCE_NANOS = 1_000 * Limits.MILLI;

    private final Site site;
    private final Saves saves;

    UnlockedWrites(Site site, Saves saves) {
        this.site = site;
        this.saves = saves;
    }

    /** The frame begins, or goes on after a pause. Beside unreleased writes, it notes the state. */
    void entered(Frame frame) {
        Cell cell = frame.cell;
        if (cell.holder == null || cell.holder == frame.strand || !maySave(frame) || unreleased(frame) == 0) {
            return;
        }
        Overlap overlap = overlapOf(frame);
        frame.strand.await(() -> Snapshots.claim(frame.strand, cell));
        try {
            Snapshots.frozen(frame.strand, cell, () -> {
                overlap.note(cell, ifPossible(() -> site.app.note(frame.body(), Objects.requireNonNull(cell.state()))));
                return overlap;
            });
        } finally {
            try (var _ = site.loop.lock()) {
                Snapshots.unclaim(cell);
            }
        }
    }

    /** The thread is about to use another object. That is no release, but a failure there must not undo a write. */
    void calling(Strand strand) {
        Frame frame = strand.frame;
        if (frame != null && frame.touched() != 0 && frame.cell.holder != strand) {
            if ((frame.written | frame.changed()) != 0) {
                save(frame, 0);
            } else {
                pausing(strand);
            }
        }
        if (frame != null) {
            frame.paused = true;
        }
    }

    /** The thread is about to block. While there is no holder, the save is left to the next one. */
    void pausing(Strand strand) {
        Frame frame = strand.frame;
        if (frame == null || frame.touched() == 0 || frame.cell.holder == strand || strand.death != null) {
            return;
        }
        Cell cell = frame.cell;
        try (var _ = site.loop.lock()) {
            if (cell.holder == null && cell.takers == 0 && !cell.hasWaiters()) {
                cell.saveBeforeHold = true;
                frame.leftSave = true;
                return;
            }
        }
        save(frame, 0);
    }

    /** Follows {@link #calling}. */
    void resumed(Strand strand) {
        Frame frame = strand.frame;
        if (frame == null) {
            return;
        }
        frame.paused = false;
        if (frame.cell.holder != null && strand.death == null && !isExact(frame)) {
            entered(frame);
        }
    }

    /** Follows {@link #pausing}. What blocked may itself have changed a concurrent field, as a queue's take does. */
    void woke(Strand strand) {
        Frame frame = strand.frame;
        if (frame != null && strand.death == null && maySave(frame) && !isExact(frame)) {
            if (frame.marked() != 0 && unreleased(frame) != 0) {
                changedEarlier(frame, frame.marked() & site.app.concurrentFields(frame.body()));
            }
            entered(frame);
        }
    }

    /** The frame answers for changes to these fields that were made before it noted the state. */
    void changedEarlier(Frame frame, long fields) {
        frame.alias(fields);
        if (fields != 0 && unreleased(frame) != 0) {
            Overlap overlap = overlapOf(frame);
            overlap.setUnsure(frame.cell, overlap.unsure(frame.cell) | fields, 0);
        }
    }

    /** Takes the monitor of the frame's own object. Changes that can be told from the holder's are saved first. */
    void enterOwn(Frame frame) {
        try {
            if (isExact(frame) && frame.touched() != 0) {
                save(frame, 0);
                frame.paused = true;
            }
            site.monitors.enter(frame.strand, frame.cell);
        } finally {
            frame.paused = false;
        }
    }

    /** Under the lock, in the step that would take the monitor. If true, {@link #saveAndHold} must follow. */
    boolean mustSaveBeforeHold(Strand strand, Cell cell) {
        boolean must = cell.saveBeforeHold && cell.holder == null && cell.body != null && maySave(strand, cell);
        cell.takers += must ? 1 : 0;
        return must;
    }

    /** Later, paused frames' changes could not be told from the holder's. Until then, frames save as they pause. */
    void saveAndHold(Strand strand, Cell cell, BooleanSupplier hold) {
        try {
            saves.save(strand, cell, body -> {
                byte[] state = unreleased(strand, cell) == 0 ? ifPossible(() -> site.app.save(body)) : null;
                return state != null ? state : Objects.requireNonNull(cell.state());
            });
            strand.await(() -> {
                cell.saveBeforeHold = false;
                return hold.getAsBoolean();
            });
        } finally {
            try (var _ = site.loop.lock()) {
                cell.takers--;
            }
        }
    }

    /** The thread is about to take a private lock. A fresh note tells what it changes under that from the holder's. */
    void locking(Strand strand) {
        Frame frame = strand.frame;
        if (frame != null && frame.aliased != 0 && strand.death == null && unreleased(frame) != 0 && !isExact(frame)) {
            checkpoint(strand);
        }
    }

    /** Saves what the innermost frame has written without the monitor, so that a failure further on keeps it. */
    void checkpoint(Strand strand) {
        Frame frame = strand.frame;
        if (frame != null && frame.touched() != 0 && frame.cell.holder != strand) {
            save(frame, 0);
            resumed(strand);
        }
    }

    void returning(Frame frame) {
        frame.takeBack();
        if (frame.strand.death == null && frame.cell.holder != frame.strand && frame.touched() != 0) {
            save(frame, 0);
            if (frame.overlap != null && frame.hasTakenBack()) {
                changedEarlier(frame, frame.marked()); // by its tasks, perhaps while it was paused
                save(frame, 0);
            }
            if (frame.overlap != null) {
                resolve(frame, frame.overlap);
            }
        }
    }

    private void resolve(Frame frame, Overlap overlap) {
        Cell cell = frame.cell;
        if (overlap.unsure(cell) == 0 || !maySave(frame)) {
            return;
        }
        long concurrent = site.app.concurrentFields(frame.body());
        boolean mayRefuse = !frame.visiting && (overlap.unsureAndReached(cell) & ~concurrent) != 0;
        if (!frame.visiting || overlap.unsureAndReached(cell) == 0 || !mayHaveForked(cell)) {
            awaitRelease(frame, overlap, mayRefuse);
        }
        if (overlap.unsure(cell) == 0) {
            return;
        }
        // Threads may use a concurrent collection at once, and the holder's own tasks any. A write there must not go.
        save(frame, overlap.unsure(cell) & (concurrent | (frame.visiting ? overlap.unsureAndReached(cell) : 0)));
        if (overlap.unsureAndReached(cell) != 0) {
            throw new RefusedError("A call on " + cell.ref + " used "
                    + site.app.fieldNames(frame.body(), overlap.unsureAndReached(cell))
                    + " without the monitor while the monitor's holder was changing it, and the holder did not release"
                    + " within 1 s. Any change that the call made there is saved or undone with the holder's. Make the"
                    + " method synchronized, or use a concurrent collection.");
        }
    }

    /** Calls that will not be refused share one limit for the whole hold. */
    private void awaitRelease(Frame frame, Overlap overlap, boolean ownLimit) {
        Cell cell = frame.cell;
        long deadline;
        try (var _ = site.loop.lock()) {
            long now = site.loop.nanoTime();
            if (cell.awaitedRelease != cell.releases + 1) {
                cell.awaitedRelease = cell.releases + 1;
                cell.releaseAwaitedSinceNanos = now;
            }
            deadline = (ownLimit ? now : cell.releaseAwaitedSinceNanos) + PATIENCE_NANOS;
        }
        frame.strand.await(() -> overlap.unsure(cell) == 0
                || unreleased(frame) == 0
                || frame.strand.wakeAt(deadline)
                || cell.sleep(frame.strand));
    }

    /** Whether the holder may be waiting for a lambda of its own, as in a parallel stream. */
    private boolean mayHaveForked(Cell cell) {
        try (var _ = site.loop.lock()) {
            for (Frame frame = cell.frames; frame != null; frame = frame.next) {
                if (frame.strand == cell.holder && frame.exposed) {
                    return true;
                }
            }
            return false;
        }
    }

    /** The fields in {@code whole} are saved as they are, whoever changed them. */
    private void save(Frame frame, long whole) {
        if (maySave(frame)) {
            saves.save(frame.strand, frame.cell, body -> encode(frame, body, whole));
            frame.markSaved();
        }
    }

    private byte[] encode(Frame frame, Object body, long whole) {
        Cell cell = frame.cell;
        byte[] base = Objects.requireNonNull(cell.state());
        long others = unreleased(frame);
        if (others == 0) {
            frame.overlap = null;
            // A field that a dead thread wrote without the monitor is saved as it is, or this write would go with it.
            return cell.stains == 0 ? site.app.save(body) : saveFields(body, base, 0, frame.touched());
        }
        Overlap overlap = overlapOf(frame);
        boolean exact = overlap.isExact(cell) && overlap.unsure(cell) == 0;
        byte[] state = exact ? site.app.merge(body, base, overlap.before, frame.written, 0) : null;
        long unsure = 0;
        long own = frame.changed();
        if (state == null) {
            long contested = site.app.sharing(body, base, others);
            long both = frame.marked() & contested & ~(frame.written | whole);
            long changed = overlap.before == null ? both : site.app.changedSince(body, overlap.before, both);
            unsure = site.app.differing(body, base, changed | (both & overlap.unsure(cell)));
            // Changes are the frame's own, even by way of an old local variable, if the holder stood still or was
            // locked out.
            own |= unsure != 0 && (exact || releasesOwnLock(frame)) ? changed : 0;
            state = saveFields(body, base, frame.written, (frame.marked() & ~contested) | whole);
        }
        overlap.setUnsure(cell, unsure, own);
        overlap.before = null;
        frame.alias(unsure);
        if (state != base && frame.hasHeldParts()) {
            long related = frame.reached | frame.aliased | site.app.sharing(body, base, others);
            followMovedParts(frame, body, state, related & ~others);
        }
        return state;
    }

    /** A part that the holder has changed may now be only under one of these fields, which then counts as the holder's. */
    private void followMovedParts(Frame frame, Object body, byte[] state, long fields) {
        long unsaved = site.app.differing(body, state, fields);
        try (var _ = site.loop.lock()) {
            frame.cell.heldTouched |= frame.cell.holder == null ? 0 : unsaved;
        }
    }

    /** Fields that share a part are saved together, or it might become two. */
    private byte[] saveFields(Object body, byte[] base, long assigned, long whole) {
        return (assigned | whole) == 0
                ? base
                : Objects.requireNonNull(site.app.merge(
                        body, base, null, assigned, whole == 0 ? 0 : site.app.sharing(body, base, whole)));
    }

    private static <T> @Nullable T ifPossible(Supplier<T> encoding) {
        try {
            return encoding.get();
        } catch (RefusedError | RuntimeException e) {
            return null; // whoever wrote that may put it right, or else is refused
        }
    }

    /** Not while the object is under construction or deleted, nor when called back from its own save or load. */
    private static boolean maySave(Frame frame) {
        return frame.body == frame.cell.body && maySave(frame.strand, frame.cell);
    }

    private static boolean maySave(Strand strand, Cell cell) {
        return cell.history != null && cell.saver != strand && !cell.loading;
    }

    private static boolean releasesOwnLock(Frame frame) {
        return frame.releasesOwnLock != null && frame.releasesOwnLock.getAsBoolean();
    }

    private static boolean isExact(Frame frame) {
        return frame.overlap != null && frame.overlap.isExact(frame.cell);
    }

    private static Overlap overlapOf(Frame frame) {
        if (frame.overlap == null) {
            frame.overlap = new Overlap();
        }
        return frame.overlap;
    }

    /** The fields that the monitor's holder may have changed, and that this frame must not save. */
    private long unreleased(Frame frame) {
        return unreleased(frame.strand, frame.cell);
    }

    private long unreleased(Strand strand, Cell cell) {
        if (cell.holder == null || cell.holder == strand) {
            return 0;
        }
        try (var _ = site.loop.lock()) {
            return cell.holder == null || cell.holder == strand ? 0 : cell.touchedBy(cell.holder);
        }
    }
}
