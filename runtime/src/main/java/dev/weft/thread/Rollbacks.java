package dev.weft.thread;

import dev.weft.ThreadFailedError;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Clears up after dead threads: undoes what they had not saved, and then frees their monitors. {@link Fence} says when.
 *
 * <p>Restoring runs application code, such as hashCode, so it takes a thread of the runtime's own, a janitor. The janitor
 * takes over the dead thread's hold, so nobody gets the monitor before the state is back.
 */
final class Rollbacks {
    /** Fields that a dead thread may have changed without the monitor. */
    private record Stain(Cell cell, long fields) {}

    private final Site site;
    private final Cells cells;
    private final Monitors monitors;
    final Undoing undoing;
    private final Origin origin;

    private final Map<Strand, List<Stain>> stains = new HashMap<>();
    private final Map<Cell, List<Stain>> toWipe = new LinkedHashMap<>();

    Rollbacks(Site site, Cells cells, Monitors monitors, Undoing undoing, Origin origin) {
        this.site = site;
        this.cells = cells;
        this.monitors = monitors;
        this.undoing = undoing;
        this.origin = origin;
    }

    /** A dead strand leaves fields that it may have changed without the monitor. */
    void stain(Strand strand, Cell cell, long fields) {

        cells.use(cell);
        stains.computeIfAbsent(strand, _ -> new ArrayList<>()).add(new Stain(cell, fields));
    }

    /** The dead strand has left all shared calls and monitors here. */
    void stopped(Strand strand) {
        Cell cell = monitors.takeRegained(strand);
        if (cell != null) {
            freeMonitor(strand, cell);
        }
    }

    /** Whether {@link #fenced} has anything to do for the stopped strand. */
    boolean awaitsFence(Strand strand) {
        return strand.monitors.held != null || stains.containsKey(strand) || strand.locks.hasPinned();
    }

    /** No part of the dead strand can run anywhere. May be called again. */
    void fenced(Strand strand) {
        cells.unpinAll(strand);
        while (strand.monitors.held != null) {
            freeMonitor(strand, strand.monitors.held);
        }
        List<Stain> left = stains.remove(strand);
        if (left != null) {
            for (Stain stain : left) {
                toWipe.computeIfAbsent(stain.cell(), _ -> new ArrayList<>()).add(stain);
            }
        }
    }

    /** Follows {@link #fenced}, once for all the threads fenced together, so that a hot object is restored once. */
    void wipeStains() {
        toWipe.forEach(this::wipe);
        toWipe.clear();
    }

    private void wipe(Cell cell, List<Stain> inCell) {
        long fields = inCell.stream().mapToLong(Stain::fields).reduce(0, (a, b) -> a | b);
        Runnable forget = () -> {
            for (int i = 0; i < inCell.size(); i++) {
                cells.leave(cell);
            }
        };
        if (needsUndoing(cell, fields)) {
            // No monitor kept living threads out of a stained field, and putting it back would undo their writes too.
            undo(cell, () -> fields & ~marksOfLiving(cell), () -> {}, _ -> forget.run());
        } else {
            forget.run();
        }
    }

    private long marksOfLiving(Cell cell) {
        try (var _ = site.loop.lock()) {
            return cell.frames.marksOfLiving();
        }
    }

    private void freeMonitor(Strand strand, Cell cell) {
        undoing.voiding(cell);
        if (needsUndoing(cell, cell.tasks == null ? cell.heldTouched : Frame.ALL_FIELDS)) {
            Strand janitor = undo(cell, () -> cell.heldTouched, () -> {}, holder -> {
                if (holder.death == null) { // otherwise it is fenced in its turn
                    passOn(holder, cell);
                }
            });
            monitors.transfer(strand, janitor, cell);
        } else {
            passOn(strand, cell);
        }
    }

    private void passOn(Strand holder, Cell cell) {
        if (cell.holderNotified) {
            monitors.signal(cell, false);
        }
        monitors.free(holder, cell);
    }

    private boolean needsUndoing(Cell cell, long fields) {
        return fields != 0 && !cell.isDiscarded() && site.expelled() == null;
    }

    /**
     * Starts a janitor that puts the fields back. Both actions run under the lock, the first with no save under way. The
     * last runs even if the janitor fails, since it gives up the use of the cell that would keep newcomers out for ever.
     */
    Strand undo(Cell cell, LongSupplier fields, Runnable first, Consumer<Strand> last) {
        return origin.chore(janitor -> {
            try {
                undoing.rollBack(janitor, cell, fields, first);
                janitor.await(() -> {
                    last.accept(janitor);
                    return true;
                });
            } catch (ThreadFailedError e) {
                try (var _ = site.loop.lock()) {
                    cells.discard(cell, "the saved state of " + cell.ref + " could not be put back");
                    last.accept(janitor);
                }
            }
        });
    }
}
