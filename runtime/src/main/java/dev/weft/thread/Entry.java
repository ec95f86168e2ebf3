package dev.weft.thread;

import dev.weft.RefusedError;
import java.util.function.BooleanSupplier;

/**
 * One thread's way into an object. As a step, it goes as far as it can under one hold of the lock, which is all the way
 * if the body is in the heap and nobody else is there. It is also done when the thread has work to do first.
 *
 * <pre>
 * BODY -> MONITOR -> FRAME -> INSIDE    A call without the monitor skips MONITOR.
 *         MONITOR -> SAVE -> FRAME      Other calls are in the object; see {@link UnlockedWrites#holding}.
 * </pre>
 *
 * The body comes first: a constructor may take the monitor, so nobody who holds it may wait for one.
 */
final class Entry implements BooleanSupplier {
    enum Stage {
        BODY,
        MONITOR,
        SAVE,
        FRAME,
        INSIDE
    }

    private final Causality causality;
    private final Monitors monitors;
    final Strand strand;
    final Cell cell;
    private final boolean locks;
    private final boolean makesFrame;

    Stage stage = Stage.BODY;

    /** The thread has become the cell's maker, and must load or construct the body before it goes on. */
    boolean makesBody;

    /** Whether the thread throws {@link Absent} rather than construct the object. */
    boolean mustExist;

    /** The object has not been made, or has been deleted. */
    static final class Absent extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    Entry(Causality causality, Monitors monitors, Strand strand, Cell cell, boolean locks, boolean makesFrame) {
        this.causality = causality;
        this.monitors = monitors;
        this.strand = strand;
        this.cell = cell;
        this.locks = locks;
        this.makesFrame = makesFrame;
    }

    /** Whether the thread has taken the monitor, and must leave it. */
    boolean holds() {
        return locks && stage.compareTo(Stage.FRAME) >= 0;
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
        cell.maker = strand;
        cell.loading = cell.history != null;
        cell.loadCalled = false;
        makesBody = true;
        return false;
    }

    /**
     * Objects that are keys in each other's collections call each other to load, and a constructor may wait for its
     * tasks. Either would wait for ever.
     */
    private boolean isLetIn() {
        return (strand.loading && cell.loading && cell.loadCalled) || TaskGroup.joinedIn(cell) != null;
    }
}
