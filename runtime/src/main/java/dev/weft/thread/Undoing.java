package dev.weft.thread;

import dev.weft.model.Ref;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Takes fields of an object back to its last save. A thread fails if it may have an unsaved change in one of them, and
 * its other changes go too. So does one that may still refer to a part that is replaced. A living holder's fields stay.
 */
final class Undoing {
    /** A relayed call that comes later than this many other such holds counts as an ordinary one. */
    private static final int MOST_REMEMBERED = 10_000;

    private record Hold(Ref ref, long token) {}

    /** The undone holds that had a fencing token, by which a task's call may yet name them. Under the lock. */
    private final LinkedHashSet<Hold> voided = new LinkedHashSet<>();

    private final Site site;
    private final Application app;
    private final Cells cells;

    Undoing(Site site, Application app, Cells cells) {
        this.site = site;
        this.app = app;
        this.cells = cells;
    }

    /**
     * For a thread of the runtime's own. The action runs first, under the lock, with no save under way. The fields are
     * asked for once no other thread runs in the object. If the janitor has the monitor, they are those of that hold.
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
            if (cell.holder == janitor) {
                undoHold(janitor, cell);
            } else {
                restore(janitor, cell, changes -> changes.diff.sharing(fields.getAsLong()));
            }
        } finally {
            Snapshots.finish(cell);
        }
    }

    /** For the holder or the constructor's thread, which is the cell's saver and is spared. */
    void undoHold(Strand saver, Cell cell) {
        try (var _ = site.loop.lock()) {
            cell.beginUndoingHold(saver);
            voiding(cell);
        }
        restore(saver, cell, Changes::ofHolder);
        try (var _ = site.loop.lock()) {
            stopTasks(cell);
            if (cell.holder == saver) {
                cell.holdUndone();
            }
        }
    }

    /** Under the lock: the cell's hold will not be released. */
    void voiding(Cell cell) {
        if (cell.token != 0 && voided.add(new Hold(cell.ref, cell.token)) && voided.size() > MOST_REMEMBERED) {
            voided.removeFirst();
        }
    }

    boolean wasUndone(Cell cell, long token) {
        return voided.contains(new Hold(cell.ref, token));
    }

    /** For a call whose save was refused. It is the cell's saver, and is spared. */
    void undoCall(Frame frame) {
        restore(
                frame.strand,
                frame.cell,
                changes -> changes.diff.sharing(changes.of(frame).all()));
    }

    private void restore(Strand saver, Cell cell, ToLongFunction<Changes> fields) {
        Object body = cell.body;
        byte[] state = cell.state();
        if (body == null || state == null) {
            return;
        }
        try {
            while (!tryToRestore(saver, cell, body, state, fields)) {
                Snapshots.thaw(cell);
                saver.pause(Limits.MILLI);
            }
        } catch (RuntimeException | Error e) {
            try (var _ = site.loop.lock()) {
                cells.discard(cell, "the saved state of " + cell.ref + " could not be put back: " + e);
            }
        }
    }

    /** False if threads that it has failed must first leave their updates. */
    private boolean tryToRestore(Strand saver, Cell cell, Object body, byte[] state, ToLongFunction<Changes> fields) {
        Snapshots.freeze(saver, cell);
        if (Updates.anyLocksItsContainer(cell)) {
            return !failAll(saver, Updates.of(cell));
        }
        Changes changes = new Changes(cell, app.compare(body, state));
        boolean holdGoes = cell.holder == saver;
        long kept = holdGoes || cell.holder == null || cell.holder.death != null ? 0 : changes.ofHolder();
        List<Frame> losers = new ArrayList<>();
        long undone = withLosers(saver, changes, fields.applyAsLong(changes) & ~kept, kept, losers);
        List<Frame> updaters = Updates.of(cell).stream()
                .filter(frame ->
                        (changes.diff.fieldsWith(Updates.containers(frame, false), 0, Frame.ALL_FIELDS) & undone) != 0)
                .toList();
        failAll(saver, losers);
        if (failAll(saver, updaters)) {
            return false;
        }
        if (holdGoes) {
            try (var _ = site.loop.lock()) {
                stopTasks(cell);
            }
        }
        if (app.hasCaches(body) && changes.diff.differing(undone) != 0) {
            giveUp(cell, saver);
            return true;
        }
        long replaced = app.restore(body, state, ~undone);
        try (var _ = site.loop.lock()) {
            failAll(
                    saver,
                    cell.frames.all().stream()
                            .filter(frame -> ((frame.touched() | frame.glanced) & replaced) != 0)
                            .toList());
        }
        return true;
    }

    /** Adds the calls that have a change in those fields to the list, and returns the fields with their other ones. */
    private static long withLosers(Strand saver, Changes changes, long fields, long kept, List<Frame> losers) {
        List<Frame> calls = changes.calls().stream()
                .filter(frame -> frame.strand != saver && frame.strand.death == null)
                .toList();
        long[] unsaved = calls.stream()
                .mapToLong(frame -> changes.diff.sharing(changes.of(frame).all() | changes.underWay(frame)))
                .toArray();
        long undone = fields;
        for (int i = 0; i < unsaved.length; i++) {
            if ((unsaved[i] & undone) != 0) {
                losers.add(calls.get(i));
                undone |= unsaved[i] & ~kept;
                unsaved[i] = 0;
                i = -1;
            }
        }
        return undone;
    }

    /** Returns whether any of the frames is another thread's. */
    private boolean failAll(Strand saver, List<Frame> frames) {
        boolean any = false;
        try (var _ = site.loop.lock()) {
            for (Frame frame : frames) {
                if (frame.strand != saver) {
                    any = true;
                    frame.strand.kill("it was inside " + frame.cell.ref + " when writes there were undone");
                }
            }
        }
        return any;
    }

    /** Under the lock. A task that runs on meets the barrier, which refuses its changes. */
    private void stopTasks(Cell cell) {
        TaskGroup group = cell.tasks;
        if (group != null) {
            TaskGroup.end(cell, TaskGroup.State.UNDONE);
            for (Frame frame : cell.frames.all()) {
                if (frame.group == group) {
                    frame.watch();
                    frame.strand.kill("it was a task of a hold of " + cell.ref + " that was undone");
                }
            }
        }
    }

    /** The object is loaded afresh, as after a failover. The saver has an error of its own to throw. */
    private void giveUp(Cell cell, Strand saver) {
        try (var _ = site.loop.lock()) {
            cell.discard();
            for (Strand occupant : cell.occupants()) {
                if (occupant != saver) {
                    occupant.kill("writes to " + cell.ref + " were undone, and its transient fields start again");
                }
            }
        }
    }
}
