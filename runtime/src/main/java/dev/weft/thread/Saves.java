package dev.weft.thread;

import dev.weft.RefusedError;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides what to save and when, and undoes what must not be saved.
 *
 * <p>A release saves the whole state. So does a call that wrote without the monitor, unless another thread has
 * unreleased writes: then only the call's own fields go on top of the last saved state.
 */
final class Saves {
    static final long ALL = -1L;

    /** A larger state waits for its dependencies, rather than be compared and stored with a patch. */
    private static final int LARGE_BYTES = 16 * 1024;

    private final Site site;
    private boolean congested;

    Saves(Site site) {
        this.site = site;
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

    /** A call that starts beside unreleased writes notes the state, to tell later what it changed itself. */
    void entered(Frame frame) {
        Cell cell = frame.cell;
        if (cell.holder == null
                || cell.holder == frame.strand
                || cell.saver == frame.strand
                || unreleased(frame) == 0) {
            return;
        }
        frame.strand.await(() -> Snapshots.claim(frame.strand, cell));
        try {
            frame.before = Snapshots.frozen(frame.strand, cell, () -> site.app.save(frame.body()));
        } catch (RefusedError e) {
            frame.before = null; // the holder may put that right before it releases
        } finally {
            try (var _ = site.loop.lock()) {
                Snapshots.unclaim(cell);
            }
        }
    }

    /** A call has come back to the innermost frame, whose local variables may lead into unreleased writes. */
    void resumed(Strand strand) {
        Frame frame = strand.frame;
        if (frame != null && frame.aliased != 0 && strand.death == null && (unreleased(frame) & frame.aliased) != 0) {
            entered(frame);
        }
    }

    void returning(Frame frame) {
        frame.takeBack();
        if (frame.strand.death == null && frame.cell.holder != frame.strand && frame.touched() != 0) {
            saveUnlocked(frame);
        }
    }

    /** Saves what the innermost frame has written without the monitor, so that a failure further on keeps it. */
    void checkpoint(Strand strand) {
        Frame frame = strand.frame;
        if (frame != null && frame.touched() != 0 && frame.cell.holder != strand) {
            saveUnlocked(frame);
        }
    }

    /** A call is no release, so a change made only through an earlier read of a field may wait for the return. */
    void calling(Strand strand) {
        Frame frame = strand.frame;
        if (frame != null && ((frame.written | frame.changed()) != 0 || frame.before != null)) {
            checkpoint(strand);
        }
    }

    private void saveUnlocked(Frame frame) {
        Cell cell = frame.cell;
        if (cell.history == null || frame.body != cell.body || cell.saver == frame.strand || cell.loading) {
            return; // under construction, deleted, or called back from its own save or load
        }
        save(frame.strand, cell, body -> {
            long others = unreleased(frame);
            if (others == 0 && cell.stains == 0) {
                return site.app.save(body);
            }
            // A field that a dead thread wrote without the monitor is saved as it is, or this write would go with it.
            long own = others == 0 ? frame.touched() : ownFields(frame, others);
            return site.app.saveFields(body, Objects.requireNonNull(cell.state()), own);
        });
        frame.markSaved();
    }

    /** The fields that the monitor's holder may have changed, and that this frame must not save. */
    private long unreleased(Frame frame) {
        Cell cell = frame.cell;
        if (cell.holder == null) {
            return 0;
        }
        try (var _ = site.loop.lock()) {
            return cell.holder == null || cell.holder == frame.strand ? 0 : cell.touchedBy(cell.holder);
        }
    }

    /** Of the fields that both sides reached, the frame owns those that changed during its call. */
    private long ownFields(Frame frame, long others) {
        long own = frame.written | (frame.marked() & ~others);
        byte[] before = frame.before;
        long both = (before == null ? frame.changed() : frame.marked()) & others & ~own;
        if (before == null) {
            return both == 0 ? own : own | (both & site.app.concurrentFields(frame.body()));
        }
        for (; both != 0; both &= both - 1) {
            long field = Long.lowestOneBit(both);
            if (!Arrays.equals(site.app.saveFields(frame.body(), before, field), before)) {
                own |= field;
            }
        }
        return own;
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
    private void save(Strand strand, Cell cell, Function<Object, byte[]> encoder) {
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
        long replaced;
        try {
            replaced = Snapshots.frozen(
                    saver, cell, () -> site.app.restore(body, state, ~fields.getAsLong() | keptFor(cell, culprit)));
        } catch (RuntimeException | Error e) {
            try (var _ = site.loop.lock()) {
                site.cells.discard(cell, "the saved state of " + cell.ref + " could not be put back: " + e);
            }
            return;
        }
        try (var _ = site.loop.lock()) {
            for (Frame frame = cell.frames; frame != null; frame = frame.next) {
                if (frame.strand != culprit && ((frame.touched() | frame.glanced) & replaced) != 0) {
                    site.fence.kill(frame.strand, "it was inside " + cell.ref + " when other writes there were undone");
                }
            }
        }
    }

    private long keptFor(Cell cell, Strand culprit) {
        long kept = 0;
        try (var _ = site.loop.lock()) {
            for (Frame frame = cell.frames; frame != null; frame = frame.next) {
                if (frame.strand != culprit && frame.strand.death == null) {
                    kept |= frame.written | (frame.strand == cell.holder ? frame.changed() : 0);
                }
            }
            return cell.holder == null || cell.holder == culprit ? kept : kept | cell.heldTouched;
        }
    }
}
