package dev.weft.thread;

import dev.weft.RefusedError;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Takes threads into objects: to the body, the monitor and a new frame. */
final class Entries {
    /** The object has not been made, or has been deleted. */
    static final class Absent extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /**
     * What an entry needs next. The body comes first: a constructor may take the monitor, so nobody who holds it may wait
     * for one.
     *
     * <pre>
     * BODY -> MONITOR -> FRAME -> INSIDE    A call without the monitor skips MONITOR.
     *         MONITOR -> SAVE -> FRAME      Other calls are in the object; see {@link UnlockedWrites#holding}.
     * </pre>
     */
    private enum Stage {
        BODY,
        MONITOR,
        SAVE,
        FRAME,
        INSIDE
    }

    /**
     * One thread's way into an object. As a step, it goes as far as it can under one hold of the lock, which is all the way
     * if the body is in the heap and nobody else is there. It is also done when the thread has work to do first.
     */
    final class Entry implements BooleanSupplier {
        private final Strand strand;
        private final Cell cell;
        private final boolean locks;
        private final boolean makesFrame;

        /** Whether the thread throws {@link Absent} rather than construct the object. */
        private final boolean mustExist;

        private Stage stage = Stage.BODY;

        /** The thread has become the cell's maker, and must load or construct the body before it goes on. */
        private boolean makesBody;

        private Entry(Strand strand, Cell cell, boolean locks, boolean makesFrame, boolean mustExist) {
            this.strand = strand;
            this.cell = cell;
            this.locks = locks;
            this.makesFrame = makesFrame;
            this.mustExist = mustExist;
        }

        /** Whether the thread has taken the monitor, and must leave it, even if its entry has thrown since. */
        boolean holds() {
            return locks && (stage == Stage.FRAME || stage == Stage.INSIDE);
        }

        @Override
        public boolean getAsBoolean() {
            if (stage != Stage.MONITOR && !causality.meet(strand, cell)) {
                return false;
            }
            if (stage == Stage.BODY) {
                if (!hasBody()) {
                    return makesBody;
                }
                stage = locks ? Stage.MONITOR : Stage.FRAME;
            }
            if (stage == Stage.MONITOR) {
                if (!monitors.hold(strand, cell)) {
                    return false;
                }
                stage = UnlockedWrites.mayHaveCalls(strand, cell) ? Stage.SAVE : Stage.FRAME;
            }
            if (stage == Stage.FRAME) {
                if (makesFrame && !hasBody()) {
                    return makesBody; // it was deleted while the thread queued
                }
                if (makesFrame) {
                    TaskGroup.refuseIfUndone(cell.ref);
                    cell.push(strand);
                }
                stage = Stage.INSIDE;
            }
            return true;
        }

        /** If there is none to use, the thread becomes its maker, or else waits for that. */
        private boolean hasBody() {
            if (cell.body != null && (cell.maker == null || cell.maker == strand || isLetIn())) {
                return true;
            }
            if (cell.maker == strand) {
                throw new RefusedError(cell.ref + " was called before the constructor of its superclass had begun.");
            }
            if (cell.maker != null) {
                return cell.sleep(strand);
            }
            if (mustExist && cell.history == null) {
                throw new Absent();
            }
            cell.beginMaking(strand, cell.history == null ? Cell.Making.CONSTRUCTING : Cell.Making.LOADING);
            makesBody = true;
            return false;
        }

        /**
         * Objects that are keys in each other's collections call each other to load, and a constructor may wait for its
         * tasks. Either would wait for ever.
         */
        private boolean isLetIn() {
            return (strand.loading && cell.making == Cell.Making.LOAD_CALLING) || TaskGroup.joinedIn(cell) != null;
        }
    }

    private final Causality causality;
    private final Monitors monitors;
    private final UnlockedWrites unlocked;
    private final BodyMaker bodies;

    Entries(Causality causality, Monitors monitors, UnlockedWrites unlocked, BodyMaker bodies) {
        this.causality = causality;
        this.monitors = monitors;
        this.unlocked = unlocked;
        this.bodies = bodies;
    }

    /** The way in for a call, which {@link #begin} takes. */
    Entry ofCall(Strand strand, Cell cell, boolean isSynchronized, boolean mustExist) {
        return new Entry(strand, cell, isSynchronized && cell.holder != strand, true, mustExist);
    }

    /** Makes a new frame without the monitor, which the thread must {@linkplain Frames#end end}. */
    Frame begin(Strand strand, Cell cell) {
        return begin(ofCall(strand, cell, false, false));
    }

    /** Takes the monitor for a block that runs elsewhere. */
    void lock(Strand strand, Cell cell) {
        pass(new Entry(strand, cell, true, false, false));
    }

    Frame begin(Entry entry) {
        pass(entry);
        Frame frame = Objects.requireNonNull(entry.strand.frame);
        unlocked.entered(frame);
        return frame;
    }

    private void pass(Entry entry) {
        while (entry.stage != Stage.INSIDE) {
            try {
                entry.strand.await(entry);
                if (entry.stage == Stage.SAVE) {
                    unlocked.holding(entry.strand, entry.cell);
                    entry.stage = Stage.FRAME;
                }
            } catch (Error e) {
                if (entry.stage == Stage.MONITOR || entry.stage == Stage.SAVE) {
                    monitors.giveUp(entry.strand, entry.cell);
                }
                throw e;
            }
            if (entry.makesBody) {
                entry.makesBody = false;
                bodies.make(entry.strand, entry.cell);
            }
        }
    }

    /** Whether the object exists. The thread takes on the records that the answer rests on. */
    boolean exists(Strand strand, Cell cell) {
        boolean[] exists = {false};
        strand.await(() -> {
            exists[0] = cell.history != null;
            return causality.meet(strand, cell);
        });
        return exists[0];
    }
}
