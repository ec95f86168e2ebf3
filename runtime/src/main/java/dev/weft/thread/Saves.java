package dev.weft.thread;

import dev.weft.model.StateEdit;
import dev.weft.wire.Bytes;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a snapshot of an object's state and writes it to the log. A method here returns once the record is on its way;
 * {@link Causality} waits for it. The rule is in {@code docs/internals/unlocked-writes.md}.
 */
final class Saves {

    /** A larger state waits for its dependencies, rather than be compared and stored with a patch. */
    private static final int LARGE_BYTES = 16 * 1024;

    /** One kind of save. Both methods run on the cell's saver. */
    interface Kind {
        /** The state to write. It freezes the object if it reads it. */
        byte[] encode(Strand saver, Cell cell);

        /** The state cannot be saved, and the error will go on. */
        void refused(Strand saver, Cell cell);
    }

    private final Site site;
    private final Application app;
    private final Causality causality;
    private final ShardWriter writer;
    private final Loans loans;
    private final Undoing undoing;
    private final Kind release = new Release();
    private boolean congested;

    Saves(Site site, Application app, Causality causality, ShardWriter writer, Loans loans, Undoing undoing) {
        this.site = site;
        this.app = app;
        this.causality = causality;
        this.writer = writer;
        this.loans = loans;
        this.undoing = undoing;
    }

    /** The holder leaves the monitor, or waits. */
    void release(Strand strand, Cell cell) {
        strand.checkAlive();
        if ((cell.touchedBy(strand) != 0 || cell.tasks != null) && cell.maySave(strand)) {
            save(strand, cell, release);
            for (Frame frame = strand.frame; frame != null; frame = frame.outer) {
                if (frame.cell == cell) {
                    frame.markSaved();
                }
            }
        }
    }

    /** The first save, after the constructor. */
    void create(Strand strand, Cell cell) {
        save(strand, cell, release);
    }

    private final class Release implements Kind {
        @Override
        public byte[] encode(Strand saver, Cell cell) {
            byte[] state = whole(saver, cell);
            if (cell.tasks != null) {
                try (var _ = site.loop.lock()) {
                    cell.frames.cover(cell.frames.unsettled());
                    TaskGroup.end(cell, TaskGroup.State.RELEASED);
                }
            }
            return state;
        }

        @Override
        public void refused(Strand saver, Cell cell) {
            undoing.undoHold(saver, cell);
        }
    }

    /** Undoes a hold whose holder lives on. */
    void refuse(Strand holder, Cell cell) {
        holder.await(() -> Snapshots.claim(holder, cell));
        try {
            undoing.undoHold(holder, cell);
        } finally {
            Snapshots.finish(cell);
        }
    }

    boolean delete(Strand strand, Cell cell) {
        boolean existed = cell.history != null;
        if (existed) {
            write(strand, cell, null);
        }
        if (cell.body != null) {
            app.deleted(cell.body);
        }
        try (var _ = site.loop.lock()) {
            cell.dropBody();
        }
        return existed;
    }

    /** For the saver: the live state, with everybody's changes. Or else the last state, and an edit to it in the cell. */
    byte[] whole(Strand saver, Cell cell) {
        Object body = Objects.requireNonNull(cell.body);
        Snapshots.freeze(saver, cell);
        byte[] last = cell.state();
        boolean isMidway = last != null && !Updates.of(cell).isEmpty();
        if (last != null && isMidway) {
            Updates.requireReadable(cell);
            Updates.requireWhole(cell, app.compare(body, last), Frame.ALL_FIELDS);
        }
        cell.setEdit(last == null || isMidway ? null : app.edit(body, last));
        byte[] state = last != null && cell.edit != null ? last : app.save(body);
        if (cell.frames.anyWatchedOrUnsaved() || (saver.frame != null && saver.frame.owed != 0)) {
            try (var _ = site.loop.lock()) {
                cell.frames.cover(cell.frames.unsettled());
            }
        }
        return state;
    }

    private void uncover(Cell cell, boolean written) {
        try (var _ = site.loop.lock()) {
            cell.frames.uncover(written);
        }
    }

    void save(Strand strand, Cell cell, Kind kind) {
        while (true) {
            try {
                saveOnce(strand, cell, kind);
                return;
            } catch (Updates.Midway midway) {
                Updates.await(strand, midway.frame);
            }
        }
    }

    private void saveOnce(Strand strand, Cell cell, Kind kind) {
        strand.await(() -> Snapshots.claim(strand, cell));
        boolean written = false;
        try {
            byte[] state = encode(strand, cell, kind);
            Snapshots.thaw(cell);
            StateEdit edit = cell.edit;
            if (edit != null && edit.isEmpty()) {
                edit.apply(true);
            } else if (edit != null || !Arrays.equals(state, cell.state())) {
                write(strand, cell, state);
            }
            written = true;
            if (kind == release && cell.holder == strand) {
                cell.holdSaved(); // before the next saver looks, or it would leave these fields to this release
            }
        } finally {
            cell.setEdit(null);
            if (cell.frames.covering) {
                uncover(cell, written);
            }
            Snapshots.finish(cell);
        }
    }

    private static byte[] encode(Strand strand, Cell cell, Kind kind) {
        try {
            return kind.encode(strand, cell);
        } catch (Updates.Midway midway) {
            throw midway;
        } catch (RuntimeException | Error e) {
            strand.checkAlive();
            kind.refused(strand, cell);
            throw e;
        }
    }

    private void write(Strand strand, Cell cell, byte @Nullable [] state) {
        strand.inherit();
        if (cell.hasHeirs) {
            cell.passInheritedTo(strand);
        }
        strand.await(new Write(strand, cell, state));
    }

    /** A step: done once the record is in the log or on its way there, saved or not. A null state deletes. */
    private final class Write implements BooleanSupplier {
        private final Strand strand;
        private final Cell cell;
        private final byte @Nullable [] state;

        /** A huge state's stored form if it has no versions. It is a copy, so it is made before the lock is taken. */
        private final byte @Nullable [] stored;

        private long deadline;

        Write(Strand strand, Cell cell, byte @Nullable [] state) {
            this.strand = strand;
            this.cell = cell;
            this.state = state;
            boolean isHuge = state != null && state.length > Bytes.HUGE && cell.edit == null;
            this.stored = state != null && isHuge ? History.of(state).encode() : null;
        }

        @Override
        public boolean getAsBoolean() {
            if (!isReady()) {
                return false;
            }
            if (cell.borrowed || (site.serves(cell.shard) && writer.takesWrites(cell.shard))) {
                send();
                Causality.part(strand, cell);
                return true;
            }
            long now = site.loop.nanoTime();
            if (deadline == 0) {
                deadline = (now + Limits.PATIENCE_NANOS) | 1;
            } else if (now - deadline > 0) {
                strand.kill(cell.ref + " cannot be saved: too few of its copies take writes");
                strand.checkAlive();
            }
            congested = true;
            strand.stall();
            return false;
        }

        /** An object's existence is never undone, so making and deleting wait for their dependencies. */
        private boolean isReady() {
            boolean undoable = state != null
                    && state.length < LARGE_BYTES
                    && cell.history != null
                    && cell.history.state().length < LARGE_BYTES;
            if (!causality.meet(strand, cell)) {
                return false;
            }
            if (undoable) {
                return true;
            }
            boolean settled = causality.settle(strand);
            cell.setSeen(strand.deps);
            return settled;
        }

        private void send() {
            StateEdit edit = cell.edit;
            // With no version to undo and nothing left to depend on, nobody needs the last state's bytes any more.
            boolean isAlone = edit != null && !cell.borrowed && causality.isSettled(cell);
            byte[] patch = edit != null && isAlone ? edit.patch(History.NO_VERSIONS) : null;
            byte[] next = edit != null ? edit.apply(isAlone) : state;
            History history = next == null ? null : isAlone ? History.of(next) : causality.next(cell, next);
            if (edit == null && history != null && cell.history != null && !cell.borrowed) {
                patch = history.patchFrom(cell.history);
            }
            cell.setHistory(history);
            if (cell.borrowed) {
                loans.write(cell);
            } else if (patch != null) {
                causality.saw(cell, writer.patch(cell.shard, cell.ref, patch));
            } else {
                causality.saw(cell, writer.write(cell.shard, cell.ref, history == null ? null : encode(history)));
            }
        }

        private byte[] encode(History history) {
            return stored != null && history.versions().isEmpty() ? stored : history.encode();
        }
    }

    void wakeCongested() {
        if (congested) {
            congested = false;
            site.wakeStalled();
        }
    }
}
