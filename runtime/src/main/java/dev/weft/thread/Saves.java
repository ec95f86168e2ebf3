package dev.weft.thread;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Writes an object's state to its log, and undoes what must not be saved. A release saves the whole state. */
final class Saves {
    static final long ALL = -1L;

    /** A larger state waits for its dependencies, rather than be compared and stored with a patch. */
    private static final int LARGE_BYTES = 16 * 1024;

    final UnlockedWrites unlocked;

    private final Site site;
    private boolean congested;

    Saves(Site site) {
        this.site = site;
        this.unlocked = new UnlockedWrites(site, this);
    }

    /** The holder leaves the monitor, or waits. */
    void release(Strand strand, Cell cell) {
        strand.checkAlive();
        if (cell.touchedBy(strand) != 0 && cell.history != null && !cell.loading) {
            save(strand, cell, body -> site.app.save(body));
            for (Frame frame = strand.frame; frame != null; frame = frame.outer) {
                if (frame.cell == cell) {
                    frame.markSaved();
                }
            }
        }
    }

    /** The first save, after the constructor. */
    void create(Strand strand, Cell cell) {
        save(strand, cell, body -> site.app.save(body));
    }

    boolean delete(Strand strand, Cell cell) {
        boolean existed = cell.history != null;
        if (existed) {
            write(strand, cell, null);
        }
        if (cell.body != null) {
            site.app.deleted(cell.body);
        }
        try (var _ = site.loop.lock()) {
            cell.body = null;
            cell.heldTouched = 0;
            cell.mustStay = false;
        }
        return existed;
    }

    /** If the state cannot be saved, the strand's changes are undone and the error goes on. */
    void save(Strand strand, Cell cell, Function<Object, byte[]> encoder) {
        strand.await(() -> Snapshots.claim(strand, cell));
        try {
            Object body = Objects.requireNonNull(cell.body);
            byte[] state;
            try {
                state = Snapshots.frozen(strand, cell, () -> encoder.apply(body));
            } catch (RuntimeException | Error e) {
                strand.checkAlive();
                Frame frame = strand.frame;
                // A frame that only saves for other threads has nothing to undo, and they may still be writing.
                if (cell.holder == strand || frame == null || frame.marked() != 0) {
                    restore(strand, cell, strand, () -> cell.touchedBy(strand));
                }
                throw e;
            }
            cell.frozenBy = null;
            if (!Arrays.equals(state, cell.state())) {
                write(strand, cell, state);
            }
            if (cell.holder == strand) {
                cell.heldTouched = 0; // before the next saver looks, or it would leave these fields to this release
                cell.releases++;
            }
        } finally {
            try (var _ = site.loop.lock()) {
                Snapshots.unclaim(cell);
            }
        }
    }

    private void write(Strand strand, Cell cell, byte @Nullable [] state) {
        strand.await(new Write(strand, cell, state));
    }

    /** A step: done once the record is in the log or on its way there, saved or not. A null state deletes. */
    private final class Write implements BooleanSupplier {
        private final Strand strand;
        private final Cell cell;
        private final byte @Nullable [] state;
        private long deadline;

        Write(Strand strand, Cell cell, byte @Nullable [] state) {
            this.strand = strand;
            this.cell = cell;
            this.state = state;
        }

        @Override
        public boolean getAsBoolean() {
            if (!isReady()) {
                return false;
            }
            if (cell.borrowed || (site.serves(cell.shard) && site.takesWrites(cell.shard))) {
                send();
                Causality.part(strand, cell);
                return true;
            }
            long now = site.loop.nanoTime();
            if (deadline == 0) {
                deadline = (now + Limits.PATIENCE_NANOS) | 1;
            } else if (now - deadline > 0) {
                site.fence.kill(strand, cell.ref + " cannot be saved: too few of its copies take writes");
                strand.checkAlive();
            }
            congested = true;
            site.stall(strand);
            return false;
        }

        /** An object's existence is never undone, so making and deleting wait for their dependencies. */
        private boolean isReady() {
            boolean undoable = state != null
                    && state.length < LARGE_BYTES
                    && cell.history != null
                    && cell.history.state().length < LARGE_BYTES;
            if (!site.causality.meet(strand, cell)) {
                return false;
            }
            if (undoable) {
                return true;
            }
            boolean settled = site.causality.settle(strand);
            cell.seen = strand.deps;
            return settled;
        }

        private void send() {
            History history = state == null ? null : site.causality.next(cell, state);
            cell.history = history;
            if (cell.borrowed) {
                site.loans.write(cell);
            } else {
                site.causality.saw(cell, site.write(cell.shard, cell.ref, history == null ? null : history.encode()));
            }
        }
    }

    void wakeCongested() {
        if (congested) {
            congested = false;
            site.wakeStalled();
        }
    }

    /**
     * Puts the fields back, on a thread of the runtime's own. The action runs first, under the lock, with no save under
     * way. The fields are asked for once no other thread runs in the object.
     */
    void rollBack(Strand janitor, Cell cell, LongSupplier fields, Runnable first) {
        janitor.await(() -> {
            if (cell.maker != null ? cell.sleep(janitor) : Snapshots.claim(janitor, cell)) {
                first.run();
                return true;
            }
            return false;
        });
        try {
            restore(janitor, cell, janitor, fields);
        } finally {
            try (var _ = site.loop.lock()) {
                Snapshots.unclaim(cell);
            }
        }
    }

    /**
     * Puts back the last saved state, but for what living threads are writing. A thread that may still refer to a
     * discarded part of the state must not carry on against it, and fails.
     */
    private void restore(Strand saver, Cell cell, Strand culprit, LongSupplier fields) {
        Object body = cell.body;
        byte[] state = cell.state();
        if (body == null || state == null) {
            return;
        }
        try {
            Snapshots.frozen(saver, cell, () -> {
                long undone = site.app.sharing(body, state, fields.getAsLong()) & ~keptFor(cell, culprit);
                if (site.app.hasCaches(body) && site.app.differing(body, state, undone) != 0) {
                    giveUp(cell, culprit);
                } else {
                    long concurrent = site.app.concurrentFields(body);
                    ToLongFunction<Frame> pending = frame -> pending(frame, concurrent);
                    long overwritten = site.app.differing(body, state, undone & cell.ofLiving(site, culprit, pending));
                    long replaced = site.app.restore(body, state, ~undone);
                    failUsers(cell, culprit, replaced, frame -> pending.applyAsLong(frame) & overwritten);
                }
                return cell;
            });
        } catch (RuntimeException | Error e) {
            try (var _ = site.loop.lock()) {
                site.cells.discard(cell, "the saved state of " + cell.ref + " could not be put back: " + e);
            }
        }
    }

    /** The object is loaded afresh, as after a failover. The culprit has an error of its own to throw. */
    private void giveUp(Cell cell, Strand culprit) {
        try (var _ = site.loop.lock()) {
            cell.discarded = true;
            for (Strand occupant : cell.occupants()) {
                if (occupant != culprit) {
                    site.fence.kill(
                            occupant, "writes to " + cell.ref + " were undone, and its transient fields start again");
                }
            }
        }
    }

    private void failUsers(Cell cell, Strand culprit, long replaced, ToLongFunction<Frame> erased) {
        try (var _ = site.loop.lock()) {
            for (Frame frame = cell.frames; frame != null; frame = frame.next) {
                if (frame.strand != culprit
                        && (((frame.touched() | frame.glanced) & replaced) | erased.applyAsLong(frame)) != 0) {
                    site.fence.kill(frame.strand, "it was inside " + cell.ref + " when other writes there were undone");
                }
            }
        }
    }

    /** The fields whose contents the frame may have changed without the monitor, and that it has yet to save. */
    private static long pending(Frame frame, long concurrent) {
        Cell cell = frame.cell;
        long unsure = frame.overlap == null ? 0 : frame.overlap.unsure(cell);
        return cell.holder == frame.strand ? 0 : frame.changed() | unsure | pendingByAlias(frame, concurrent);
    }

    /** Those that it may have changed through a local variable from before its last save. */
    private static long pendingByAlias(Frame frame, long concurrent) {
        Cell cell = frame.cell;
        // A save that was left to the next holder has not been made yet, or may be among the void versions.
        if (frame.strand.activeIn == cell || (frame.leftSave && (cell.saveBeforeHold || cell.repairing))) {
            return frame.aliased;
        }
        if (frame.paused) {
            return 0;
        }
        // Between two holds of the monitor, only a concurrent part can be changed without a race.
        return frame.strand.awaited != null ? frame.aliased & concurrent : frame.aliased;
    }

    private long keptFor(Cell cell, Strand culprit) {
        try (var _ = site.loop.lock()) {
            long kept = cell.ofLiving(
                    site, culprit, frame -> frame.written | (frame.strand == cell.holder ? frame.changed() : 0));
            return cell.holder == null || cell.holder == culprit ? kept : kept | cell.heldTouched;
        }
    }
}
