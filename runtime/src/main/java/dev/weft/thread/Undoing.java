package dev.weft.thread;

import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Puts an object's last saved state back into its body, but for what living threads are writing. A thread fails if it
 * may still refer to a part that is replaced, or may have an unsaved change in a field that is put back.
 */
final class Undoing {
    private final Site site;

    Undoing(Site site) {
        this.site = site;
    }

    /**
     * For a thread of the runtime's own. The action runs first, under the lock, with no save under way. The fields are
     * asked for once no other thread runs in the object.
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
            restore(janitor, cell, fields);
        } finally {
            try (var _ = site.loop.lock()) {
                Snapshots.unclaim(cell);
            }
        }
    }

    /** For the cell's saver, which is spared. */
    void restore(Strand saver, Cell cell, LongSupplier fields) {
        Object body = cell.body;
        byte[] state = cell.state();
        if (body == null || state == null) {
            return;
        }
        try {
            Snapshots.frozen(saver, cell, () -> {
                long undone = site.app.sharing(body, state, fields.getAsLong()) & ~keptFor(cell, saver);
                if (site.app.hasCaches(body) && site.app.differing(body, state, undone) != 0) {
                    giveUp(cell, saver);
                } else {
                    putBack(saver, cell, body, state, undone);
                }
                return cell;
            });
        } catch (RuntimeException | Error e) {
            try (var _ = site.loop.lock()) {
                site.cells.discard(cell, "the saved state of " + cell.ref + " could not be put back: " + e);
            }
        }
    }

    private void putBack(Strand saver, Cell cell, Object body, byte[] state, long undone) {
        // A thread that could not be stopped may change a field between the comparing and the putting back.
        long overwritten = Snapshots.anotherMayRun(saver, cell)
                ? undone
                : site.app.differing(body, state, undone & cell.ofLiving(site, saver, Undoing::pending));
        long concurrent = undone & site.app.fieldsWithConcurrentParts(body);
        long replaced = site.app.restore(body, state, ~undone);
        Overlap.disturb(site, cell, undone);
        try (var _ = site.loop.lock()) {
            for (Frame frame = cell.frames; frame != null; frame = frame.next) {
                // Another thread may have taken the change back before it was saved; see Drafter.
                long hidden = frame.handled & ((isBlockedInTheJdk(frame) ? 0 : concurrent) | (undone & frame.unsure()));
                long erased = pending(frame) & (overwritten | hidden);
                if (frame.strand != saver && (((frame.touched() | frame.glanced) & replaced) | erased) != 0) {
                    site.fence.kill(frame.strand, "it was inside " + cell.ref + " when other writes there were undone");
                }
            }
        }
    }

    /** What it waits for there, such as room in a queue, has yet to happen. But a queue takes a lock after its change. */
    private static boolean isBlockedInTheJdk(Frame frame) {
        Thread thread = frame.strand.thread;
        if (!frame.blocking || frame.strand.activeIn != frame.cell || thread == null) {
            return false;
        }
        Object blocker = LockSupport.getBlocker(thread);
        return thread.getState() != Thread.State.RUNNABLE
                && (blocker == null || blocker.getClass().getEnclosingClass() != ReentrantLock.class);
    }

    /** The object is loaded afresh, as after a failover. The saver has an error of its own to throw. */
    private void giveUp(Cell cell, Strand saver) {
        try (var _ = site.loop.lock()) {
            cell.discarded = true;
            for (Strand occupant : cell.occupants()) {
                if (occupant != saver) {
                    site.fence.kill(
                            occupant, "writes to " + cell.ref + " were undone, and its transient fields start again");
                }
            }
        }
    }

    /** The fields whose contents the frame may have changed without the monitor, and that it has yet to save. */
    private static long pending(Frame frame) {
        return frame.cell.holder == frame.strand ? 0 : frame.changed() | frame.unsure() | pendingByAlias(frame);
    }

    /** Those that it may have changed through a local variable from before its last save. */
    private static long pendingByAlias(Frame frame) {
        if (frame.strand.activeIn == frame.cell) {
            return frame.aliased;
        }
        return frame.paused ? 0 : frame.strand.awaited != null ? frame.aliased & frame.handled : frame.aliased;
    }

    private long keptFor(Cell cell, Strand saver) {
        try (var _ = site.loop.lock()) {
            long kept = cell.ofLiving(
                    site, saver, frame -> frame.written | (frame.strand == cell.holder ? frame.marked() : 0));
            return cell.holder == null || cell.holder == saver ? kept : kept | cell.heldTouched;
        }
    }
}
