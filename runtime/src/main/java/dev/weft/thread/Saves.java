package dev.weft.thread;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes an object's state to its log. A release saves the whole state. */
final class Saves {
    static final long ALL = -1L;

    /** A larger state waits for its dependencies, rather than be compared and stored with a patch. */
    private static final int LARGE_BYTES = 16 * 1024;

    final UnlockedWrites unlocked;
    final Undoing undoing;

    private final Site site;
    private boolean congested;

    /** A state to write. It is whole if it has all that the body holds. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Draft(byte[] state, boolean whole) {}

    Saves(Site site) {
        this.site = site;
        this.unlocked = new UnlockedWrites(site, this);
        this.undoing = new Undoing(site);
    }

    /** The holder leaves the monitor, or waits. */
    void release(Strand strand, Cell cell) {
        strand.checkAlive();
        if (cell.touchedBy(strand) != 0 && cell.history != null && !cell.loading) {
            save(strand, cell, body -> new Draft(site.app.save(body), true));
            for (Frame frame = strand.frame; frame != null; frame = frame.outer) {
                if (frame.cell == cell) {
                    frame.markSaved();
                }
            }
        }
    }

    /** The first save, after the constructor. */
    void create(Strand strand, Cell cell) {
        save(strand, cell, body -> new Draft(site.app.save(body), true));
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
    void save(Strand strand, Cell cell, Function<Object, Draft> encoder) {
        strand.await(() -> Snapshots.claim(strand, cell));
        try {
            Object body = Objects.requireNonNull(cell.body);
            Draft draft;
            try {
                draft = Snapshots.frozen(strand, cell, () -> {
                    cell.savesBegun++;
                    return encoder.apply(body);
                });
            } catch (RuntimeException | Error e) {
                strand.checkAlive();
                Frame frame = strand.frame;
                // A frame that only saves for other threads has nothing to undo, and they may still be writing.
                if (cell.holder == strand || frame == null || frame.marked() != 0) {
                    undoing.restore(strand, cell, () -> cell.touchedBy(strand));
                }
                throw e;
            }
            cell.frozenBy = null;
            if (!Arrays.equals(draft.state, cell.state())) {
                write(strand, cell, draft.state);
            }
            if (draft.whole) {
                cell.lastWholeSave = cell.savesBegun;
            }
            if (cell.holder == strand) {
                cell.heldTouched = 0; // before the next saver looks, or it would leave these fields to this release
            }
        } finally {
            try (var _ = site.loop.lock()) {
                Snapshots.unclaim(cell);
            }
        }
    }

    private void write(Strand strand, Cell cell, byte @Nullable [] state) {
        strand.inherit();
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
}
