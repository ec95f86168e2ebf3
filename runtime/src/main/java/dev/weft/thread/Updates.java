package dev.weft.thread;

import dev.weft.RefusedError;
import dev.weft.model.StateDiff;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;

/**
 * Keeps snapshots away from containers that the JDK is in the middle of updating. A thread can stop there only in a
 * callback, such as the comparator of a sort, so the weaver brackets the calls that have one.
 */
final class Updates {
    /** A snapshot has found this frame in its way, and must be tried again later. */
    static final class Midway extends RuntimeException {
        private static final long serialVersionUID = 1;

        final transient Frame frame;

        Midway(Frame frame) {
            super(null, null, false, false);
            this.frame = frame;
        }
    }

    private final Site site;
    private final Application app;
    private final Cells cells;

    Updates(Site site, Application app, Cells cells) {
        this.site = site;
        this.app = app;
        this.cells = cells;
    }

    /** The frames that are in an update. For the saver, while the object is frozen. */
    static List<Frame> of(Cell cell) {
        Strand saver = cell.saver;
        Strand first = cell.frames.active;
        if (saver == null
                || (cell.frames.pausedInUpdates == 0
                        && (first == null || (first == saver && saver.nextActive == null))
                        && (saver.frame == null || saver.frame.update == null))) {
            return List.of();
        }
        List<Frame> frames;
        try (var _ = saver.site.loop.lock()) {
            frames = cell.frames.unsettled();
        }
        frames.removeIf(frame -> frame.update == null);
        return frames;
    }

    /** Whether even a look at the state might wait for a lock that a stopped thread has. */
    static boolean anyLocksItsContainer(Cell cell) {
        return of(cell).stream().anyMatch(Updates::locksItsContainer);
    }

    private static boolean locksItsContainer(Frame frame) {
        return frame.strand != frame.cell.saver
                && containers(frame, false).stream().anyMatch(BlockingQueue.class::isInstance);
    }

    /** Whether the frame must put off its own saves. */
    static boolean isMidway(Frame frame) {
        return frame.update != null && !containers(frame, true).isEmpty();
    }

    /** Comes before any look at the live state. */
    static void requireReadable(Cell cell) {
        for (Frame frame : of(cell)) {
            if (locksItsContainer(frame)) {
                throw inTheWay(frame);
            }
        }
    }

    /** Comes before these fields are saved. */
    static void requireWhole(Cell cell, StateDiff diff, long fields) {
        for (Frame frame : of(cell)) {
            if ((diff.fieldsWith(containers(frame, true), 0, frame.touched()) & fields) != 0) {
                throw inTheWay(frame);
            }
        }
    }

    private static RuntimeException inTheWay(Frame frame) {
        if (needs(frame, Objects.requireNonNull(frame.cell.saver))) {
            throw new RefusedError("cannot save " + frame.cell.ref + ": one of its collections is in the middle of an"
                    + " update, such as a sort, whose callback takes the monitor. Make the method that updates it"
                    + " synchronized.");
        }
        return new Midway(frame);
    }

    /** The containers that the frame is updating, or only those that may be torn. */
    static List<Object> containers(Frame frame, boolean torn) {
        List<Object> containers = new ArrayList<>();
        for (Update update = frame.update; update != null; update = update.outer()) {
            if (update.tears() || !torn) {
                containers.add(update.container());
            }
        }
        return containers;
    }

    /** Waits until the frame has gone on, or cannot. */
    static void await(Strand saver, Frame frame) {
        Update update = frame.update;
        if (update != null) {
            frame.markUpdateAwaited();
            Barrier.fenceAllThreads(); // the frame ends its update with no fence
            saver.await(() -> update != frame.update || needs(frame, saver) || frame.cell.sleep(saver));
        }
    }

    private static boolean needs(Frame frame, Strand saver) {
        Cell awaited = frame.strand.monitors.awaited;
        return frame.strand == saver || (awaited != null && awaited.holder == saver);
    }

    /** A dead thread's error has ended an update midway. Outside a hold, no undoing would come before the next save. */
    void brokenOff(Frame frame, Update update) {
        byte[] state = frame.cell.state();
        if (update.tears()
                && !frame.isInHold()
                && state != null
                && app.wasPart(frame.body(), state, update.container())) {
            try (var _ = site.loop.lock()) {
                cells.discard(frame.cell, "a thread failed in the middle of an update in " + frame.cell.ref);
            }
        }
    }
}
