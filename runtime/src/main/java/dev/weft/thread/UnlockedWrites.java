package dev.weft.thread;

import dev.weft.RefusedError;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a call saves what it writes without the object's monitor; {@link Drafter} decides what.
 *
 * <p>Invariant: whenever a frame notes the state, pauses or returns, each of its changes is saved or is in a field of
 * {@link Overlap#unsure}. An undoing of such a field fails the thread, and the call returns only once none is left. Its
 * wait for the holder's release has a limit, since the holder may be waiting for this very call.
 */
final class UnlockedWrites {
    private static final long PATIENCE_NANOS = 1_000 * Limits.MILLI;

    private final Site site;
    private final Saves saves;
    private final Drafter drafter;

    UnlockedWrites(Site site, Saves saves) {
        this.site = site;
        this.saves = saves;
        this.drafter = new Drafter(site);
    }

    /** The frame begins, or goes on after a pause. Beside unreleased writes, it notes the state. */
    void entered(Frame frame) {
        note(frame, false);
    }

    /** What has blocked may itself have changed a concurrent part, as a queue's take does. */
    private void note(Frame frame, boolean hasBlocked) {
        Cell cell = frame.cell;
        if (cell.holder == null || cell.holder == frame.strand || !maySave(frame) || frame.unreleased() == 0) {
            return;
        }
        Overlap overlap = frame.overlap();
        frame.strand.await(() -> Snapshots.claim(frame.strand, cell));
        try {
            Snapshots.frozen(frame.strand, cell, () -> {
                if (hasBlocked && frame.marked() != 0) {
                    changedEarlier(frame, frame.marked() & site.app.fieldsWithConcurrentParts(frame.body()));
                }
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
                pause(frame);
            }
        }
        if (frame != null) {
            frame.paused = true;
        }
    }

    /** The thread is about to make a call of the JDK's that may block. */
    void pausing(Strand strand) {
        Frame frame = strand.frame;
        if (frame != null && frame.touched() != 0 && frame.cell.holder != strand) {
            pause(frame);
            frame.blocking = true;
        }
    }

    /** Leaves the save to the next holder if there is none, but not an assignment, which no undoing puts back. */
    private void pause(Frame frame) {
        Strand strand = frame.strand;
        if (strand.death != null) {
            return;
        }
        Cell cell = frame.cell;
        try (var _ = site.loop.lock()) {
            if (cell.holder == null && !cell.hasWaiters() && frame.written == 0) {
                cell.saveBeforeHold = true;
                frame.leaveSave();
                return;
            }
        }
        if (maySave(frame) && saveIfPossible(strand, cell, body -> drafter.draft(frame, body, 0))) {
            frame.markSaved();
        } else {
            frame.leaveSave();
        }
    }

    /** Makes the save that paused frames have left, for a new holder that has run no code yet. */
    void saveForPaused(Strand holder, Cell cell) {
        cell.saveBeforeHold = false;
        if (cell.body != null && maySave(holder, cell)) {
            saveIfPossible(holder, cell, body -> new Saves.Draft(site.app.save(body), true));
        }
    }

    private boolean saveIfPossible(Strand strand, Cell cell, Function<Object, Saves.Draft> encoder) {
        boolean[] possible = {false};
        saves.save(strand, cell, body -> {
            Saves.Draft draft = ifPossible(() -> encoder.apply(body));
            possible[0] = draft != null;
            return draft != null ? draft : new Saves.Draft(Objects.requireNonNull(cell.state()), false);
        });
        return possible[0];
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

    /** Follows {@link #pausing}. */
    void woke(Strand strand) {
        Frame frame = strand.frame;
        if (frame == null) {
            return;
        }
        frame.blocking = false;
        if (strand.death == null && !isExact(frame)) {
            note(frame, true);
        }
    }

    /** The frame answers for changes to these fields that were made before it noted the state. */
    void changedEarlier(Frame frame, long fields) {
        if (fields != 0) {
            frame.alias(fields);
            frame.overlap().setUnsure(frame.cell, frame.unsure() | fields, 0);
        }
    }

    /** Takes the monitor of the frame's own object. Changes that can be told from the holder's are saved first. */
    void enterOwn(Frame frame) {
        frame.unguarded |= frame.reached;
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

    /** The thread is about to take a private lock. A fresh note tells what it changes under that from the holder's. */
    void locking(Strand strand) {
        Frame frame = strand.frame;
        if (frame != null && frame.aliased != 0 && strand.death == null && frame.unreleased() != 0 && !isExact(frame)) {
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
        if (frame.strand.death != null || frame.cell.holder == frame.strand || frame.touched() == 0) {
            return;
        }
        save(frame, 0);
        if (frame.overlap != null && maySave(frame)) {
            long lent = frame.hasTakenBack() ? frame.marked() : 0;
            frame.aliased = frame.unsure(); // its code has ended
            if (lent != 0) {
                changedEarlier(frame, lent); // by its tasks, perhaps while it was paused
                save(frame, 0);
            }
            if (frame.unsure() != 0) {
                resolve(frame);
            }
        }
    }

    private void resolve(Frame frame) {
        long concurrent = site.app.concurrentFields(frame.body());
        if (!frame.visiting || frame.unsureAndOwn() == 0 || frame.aliases != null || !mayHaveForked(frame.cell)) {
            long deadline = deadline(frame.cell, !frame.visiting && (frame.unsureAndOwn() & ~concurrent) != 0);
            while (frame.unsure() != 0 && awaitHolder(frame, deadline)) {
                save(frame, 0); // the holder was undone, and has left this change alone
            }
        }
        if (frame.unsure() == 0) {
            return;
        }
        // Threads may use a concurrent collection at once, and the holder's own tasks any. A write there must not go.
        save(frame, frame.unsure() & (concurrent | (frame.visiting ? frame.unsureAndOwn() : 0)));
        long refused = frame.unsureAndOwn();
        if (refused != 0) {
            throw new RefusedError("A call on " + frame.cell.ref + " used " + site.app.fieldNames(frame.body(), refused)
                    + " without the monitor while the monitor's holder was changing it, and the holder did not release"
                    + " within 1 s. Any change that the call made there is saved or undone with the holder's. Make the"
                    + " method synchronized, or use a concurrent collection.");
        }
    }

    /** Calls that will not be refused share one limit for the whole hold. */
    private long deadline(Cell cell, boolean ownLimit) {
        try (var _ = site.loop.lock()) {
            long now = site.loop.nanoTime();
            if (cell.releaseAwaitedSinceNanos == 0 && cell.holder != null) {
                cell.releaseAwaitedSinceNanos = now | 1;
            }
            return (ownLimit || cell.holder == null ? now : cell.releaseAwaitedSinceNanos) + PATIENCE_NANOS;
        }
    }

    /** Waits for a whole save or the deadline, or else until the unreleased writes are gone. True only in that case. */
    private boolean awaitHolder(Frame frame, long deadline) {
        boolean[] gone = {false};
        frame.strand.await(() -> {
            gone[0] = frame.unreleased() == 0;
            return frame.unsure() == 0 || gone[0] || frame.strand.wakeAt(deadline) || frame.cell.sleep(frame.strand);
        });
        return gone[0] && frame.unsure() != 0;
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

    /** The fields in {@code asTheyAre} are saved whoever changed them. */
    private void save(Frame frame, long asTheyAre) {
        if (maySave(frame)) {
            saves.save(frame.strand, frame.cell, body -> drafter.draft(frame, body, asTheyAre));
            frame.markSaved();
        }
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

    private static boolean isExact(Frame frame) {
        return frame.overlap != null && frame.overlap.isExact(frame.cell);
    }
}
