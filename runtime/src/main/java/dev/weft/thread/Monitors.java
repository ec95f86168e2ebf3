package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.thread.Monitor.Place;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The monitors of this node's objects. A monitor has one holder, named by thread ID, and passes straight to the head of
 * its queue. Re-entries are counted in the {@link Footprint}, and never come here.
 *
 * <p>A dead thread's exits release nothing: {@link Rollbacks} frees its monitors once it is fenced.
 */
final class Monitors {
    private final Site site;
    private final Cells cells;
    private final Causality causality;
    private final Saves saves;
    private final UnlockedWrites unlocked;
    private final Meters meters;
    private final Predicate<Ref> heldByStuckThread;

    /** Monitors that dead waiters regained only to run their handlers. */
    private final Map<Strand, Cell> regained = new HashMap<>();

    private long tokens;

    Monitors(
            Site site,
            Cells cells,
            Causality causality,
            Saves saves,
            UnlockedWrites unlocked,
            Meters meters,
            Predicate<Ref> heldByStuckThread) {
        this.site = site;
        this.cells = cells;
        this.causality = causality;
        this.saves = saves;
        this.unlocked = unlocked;
        this.meters = meters;
        this.heldByStuckThread = heldByStuckThread;
    }

    /** The outermost entry. Queueing ignores interrupts, as in one process. */
    void enter(Strand strand, Cell cell) {
        try {
            strand.await(() -> hold(strand, cell));
            unlocked.holding(strand, cell);
        } catch (Error e) {
            giveUp(strand, cell);
            throw e;
        }
    }

    /** For a strand that has failed on its way in. */
    void giveUp(Strand strand, Cell cell) {
        try (var _ = site.loop.lock()) {
            strand.footprint.pop(strand.nameOf(cell));
            withdraw(strand, cell);
        }
    }

    /** A step: done once the strand is the holder, and may run. */
    boolean hold(Strand strand, Cell cell) {
        if (!take(strand, cell) || !causality.meet(strand, cell)) {
            return false;
        }
        strand.footprint.push(site.self, strand.nameOf(cell));
        return true;
    }

    /** A step: done once the strand is the holder. */
    boolean take(Strand strand, Cell cell) {
        if (cell.holder == null) {
            if (heldByStuckThread.test(cell.ref)) {
                site.retryLater(strand); // held on an earlier owner, by a thread that may still run
                return false;
            }
            grant(strand, cell);
        } else if (cell.holder != strand && strand.monitors.awaited == null) {
            cell.putInLine(strand, Place.QUEUED);
            meters.contends(strand, cell);
            if (strand.frame != null) {
                strand.frame.queues();
            }
        }
        return cell.holder == strand;
    }

    /** The outermost exit. The monitor is left even if the state cannot be saved. */
    void exit(Strand strand, Cell cell) {
        try {
            saves.release(strand, cell);
        } finally {
            try (var _ = site.loop.lock()) {
                strand.footprint.pop(strand.nameOf(cell));
                if (strand.death == null) {
                    Causality.part(strand, cell);
                    free(strand, cell);
                }
            }
        }
        strand.checkAlive();
    }

    /**
     * {@code Object.wait}. Returns true if an interrupt ended it, with the status cleared. A waiter that is both
     * notified and interrupted returns normally with the status set, so that no notification is lost.
     */
    boolean await(Strand strand, Cell cell, long nanos) {
        try (var _ = site.loop.lock()) {
            strand.checkAlive();
            if (strand.clearInterrupt()) {
                return true;
            }
        }
        saves.release(strand, cell);
        Wait wait = new Wait(strand, cell, nanos);
        try {
            strand.await(wait::step);
            unlocked.holding(strand, cell);
        } catch (ThreadFailedError e) {
            regainToUnwind(strand, cell, wait.begun);
            throw e;
        } finally {
            if (wait.timer != null) {
                try (var _ = site.loop.lock()) {
                    wait.timer.cancel();
                }
            }
        }
        return wait.interrupted;
    }

    private final class Wait {
        private final Strand strand;
        private final Cell cell;
        private final long nanos;
        private Loop.@Nullable Timer timer;
        private boolean begun;
        private boolean timedOut;
        private boolean interrupted;

        Wait(Strand strand, Cell cell, long nanos) {
            this.strand = strand;
            this.cell = cell;
            this.nanos = nanos;
        }

        boolean step() {
            if (!begun) {
                begun = true;
                Causality.part(strand, cell);
                free(strand, cell);
                cell.putInLine(strand, nanos > 0 ? Place.TIMED_WAITING : Place.WAITING);
                meters.awaits(strand);
                if (nanos > 0) {
                    timer = site.loop.schedule(Math.min(nanos, Long.MAX_VALUE / 4), () -> {
                        timedOut = true;
                        strand.wake();
                    });
                }
            }
            if (strand.monitors.place.isWaiting()) {
                interrupted = strand.isInterrupted();
                if (!interrupted && !timedOut) {
                    return false;
                }
                strand.leaveLine();
            }
            if (!take(strand, cell) || !causality.meet(strand, cell)) {
                return false;
            }
            if (interrupted) {
                strand.clearInterrupt();
            }
            return true;
        }
    }

    /** A dead waiter's handlers are inside the monitor. It has the grace to regain it; after that they are skipped. */
    private void regainToUnwind(Strand strand, Cell cell, boolean released) {
        Death death = Objects.requireNonNull(strand.death);
        if (!released) {
            return;
        }
        try (var _ = site.loop.lock()) {
            withdraw(strand, cell);
        }
        if (cell.touchedBy(strand) == 0 && (strand.frame == null || strand.frame.cell != cell)) {
            return; // the block's code is not in this object
        }
        strand.block(() -> {
            if (!cell.isDiscarded() && site.expelled() == null && take(strand, cell)) {
                regained.put(strand, cell);
                return true;
            }
            if (!cell.isDiscarded() && !strand.wakeAt(death.atNanos + Limits.GRACE_NANOS / 2)) {
                return false;
            }
            withdraw(strand, cell);
            death.skipHandlers();
            return true;
        });
    }

    /** The monitor that a dead waiter regained for its handlers, if any. It is free to go once they have run. */
    @Nullable
    Cell takeRegained(Strand strand) {
        return regained.remove(strand);
    }

    /** Takes a strand that has failed out of line. It has run no code under this hold, so it may give that up at once. */
    private void withdraw(Strand strand, Cell cell) {
        boolean notified = strand.monitors.place == Place.NOTIFIED || (cell.holder == strand && cell.holderNotified);
        if (cell.holder == strand) {
            free(strand, cell);
        }
        strand.leaveLine();
        if (notified) {
            signal(cell, false);
        }
    }

    /** Moves one waiter, or all, to the queue. A step that is always done. */
    boolean signal(Cell cell, boolean all) {
        for (Strand waiter = cell.firstWaiter(); waiter != null; waiter = cell.firstWaiter()) {
            cell.putInLine(waiter, Place.NOTIFIED);
            if (cell.holder == null) {
                grant(waiter, cell);
            } else {
                meters.awaits(waiter);
            }
            if (!all) {
                break;
            }
        }
        return true;
    }

    /** Terms rise when an object changes owner, and the count rises while it does not. */
    long token(Strand strand, Cell cell) {
        strand.await(() -> {
            if (cell.token == 0) {
                cell.giveToken(Stamp.of(cell.term, ++tokens));
            }
            return true;
        });
        return cell.token;
    }

    /** Passes the monitor to the next in line. */
    void free(Strand strand, Cell cell) {
        Strand next = cell.endHold(strand);
        if (next != null) {
            meters.dequeued(next);
            grant(next, cell);
        }
        cells.leave(cell);
    }

    /** Moves a dead strand's hold, with its unsaved writes, to the thread that will undo them. */
    void transfer(Strand from, Strand to, Cell cell) {
        cell.transferHold(from, to);
    }

    private void grant(Strand strand, Cell cell) {
        cells.use(cell);
        cell.beginHold(strand);
        strand.wake();
    }
}
