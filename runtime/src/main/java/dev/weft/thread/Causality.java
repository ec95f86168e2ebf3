package dev.weft.thread;

import dev.weft.membership.View;
import java.util.ArrayDeque;

/**
 * Lets threads go on past releases that are not saved yet, without the outside learning of them and without a write
 * outliving one that it saw. The rules and the argument are in {@code docs/internals/saves.md}.
 *
 * <p>Invariant: {@code strand.deps} stands for every unsaved record that the thread has made, seen or followed, and
 * {@code cell.seen} for every one that the body or the monitor may reflect.
 */
final class Causality {
    private static final int MAX_DEPS = 96;

    private static final long SWEEP_NANOS = 10 * Limits.MILLI;
    private static final long SLOW_NANOS = 50 * Limits.MILLI;

    /** A cell, and what it had seen at some time. */
    private record Tracked(Cell cell, Deps seen, long sinceNanos) {}

    private final Site site;

    /** Cells that have seen unsaved records. Each counts as a use, since only the cell knows of them. */
    private final ArrayDeque<Tracked> tracked = new ArrayDeque<>();

    private volatile boolean depsStayHome;

    Causality(Site site) {
        this.site = site;
    }

    /** Whoever is handed a dependency must ask its primary. Among many nodes, few questions share a message. */
    void viewChanged(View view) {
        depsStayHome = view.members().stream().filter(View.Member::isNode).count() > View.FEW_MEMBERS;
    }

    boolean depsTravel() {
        return !depsStayHome;
    }

    /**
     * In a large cluster, a head waits for what it has seen before it goes to another member. It has let go of its lock
     * already, and takes on nothing new meanwhile. Returns whether it may have waited.
     */
    boolean beforeLeaving(Strand strand) {
        if (!depsStayHome || strand.deps.isEmpty()) {
            return false;
        }
        strand.block(() -> {
            strand.checkAlive();
            return settle(strand);
        });
        return true;
    }

    /** A step: done once the strand may run in the cell, each having taken on the other's dependencies. */
    boolean meet(Strand strand, Cell cell) {
        if (cell.discarded) {
            site.fence.kill(strand, "the service of " + cell.ref + " was broken off as it entered");
            strand.checkAlive();
        }
        if (cell.exposed && cell.unstamped != null && !site.loans.isStamped(strand, cell.unstamped)) {
            return false;
        }
        if (strand.deps == cell.seen && !cell.repairing && (!cell.exposed || cell.seen.isEmpty())) {
            return true;
        }
        Ledger ledger = site.ledger;
        boolean busyWithIt = cell.saver == strand || cell.maker == strand;
        Deps both = strand.deps.union(cell.seen).filter(ledger.unsaved);
        if (strand.activeIn == cell || busyWithIt) {
            share(strand, cell, both);
        }
        Deps doubtful = both.filter(ledger.doubtful);
        if (doubtful.any(ledger.lost)) {
            repair(cell);
            failIfVoid(strand);
        }
        if (cell.repairing && !busyWithIt) {
            return cell.sleep(strand);
        }
        Deps awaited = cell.exposed || both.size() > MAX_DEPS ? both : doubtful;
        if (!ledger.decided(strand, awaited)) {
            return false;
        }
        share(strand, cell, both);
        return true;
    }

    /** A constant object passes nothing on but through its monitor and its existence, so a mere visitor gives it nothing. */
    private static void share(Strand strand, Cell cell, Deps both) {
        strand.deps = both;
        if (!cell.constant || cell.holder == strand || cell.maker == strand || cell.saver == strand) {
            cell.seen = both;
        }
    }

    /** As {@link #meet}, for a strand that is on its way out. */
    static void part(Strand strand, Cell cell) {
        if (strand.deps != cell.seen) {
            share(strand, cell, strand.deps.union(cell.seen));
        }
    }

    /** A step: done once everything that the strand has seen is saved. */
    boolean settle(Strand strand) {
        strand.deps = strand.deps.filter(site.ledger.unsaved);
        failIfVoid(strand);
        return site.ledger.decided(strand, strand.deps);
    }

    boolean hasNothingOpen(Strand strand, Cell cell) {
        try (var _ = site.loop.lock()) {
            return cell.unstamped == null && !strand.deps.union(cell.seen).any(site.ledger.unsaved);
        }
    }

    private void failIfVoid(Strand strand) {
        killIfVoid(strand);
        strand.checkAlive();
    }

    private void killIfVoid(Strand strand) {
        Deps lost = strand.deps.filter(site.ledger.lost);
        if (!lost.isEmpty()) {
            site.fence.kill(
                    strand,
                    "a write that it had made or seen was lost when the node of shard " + lost.shard(0) + " failed");
        }
    }

    /** The history that the cell has once it writes this state. */
    History next(Cell cell, byte[] state) {
        History history = cell.history;
        if (history == null) {
            return History.of(state);
        }
        // A log survives as a prefix, so a record need not name the earlier ones of its own.
        int term = cell.borrowed ? -1 : site.shards().term(cell.shard);
        Deps deps = cell.seen.without(cell.shard, term);
        return history.then(state, deps, site.ledger.unsaved);
    }

    /** The cell reflects this record from now on. */
    void saw(Cell cell, long stamp) {
        cell.seen = cell.seen.union(Deps.of(cell.shard, stamp));
        track(cell);
    }

    /** Keeps the cell until what it has seen is saved. Returns whether there is anything to wait for. */
    boolean track(Cell cell) {
        if (!cell.tracked && !cell.seen.isEmpty() && !cell.discarded) {
            cell.tracked = true;
            site.cells.use(cell);
            if (tracked.isEmpty()) {
                site.loop.schedule(SWEEP_NANOS, this::sweep);
            }
            tracked.add(new Tracked(cell, cell.seen, site.loop.nanoTime()));
        }
        return cell.tracked;
    }

    private void sweep() {
        if (site.expelled() != null) {
            return;
        }
        long now = site.loop.nanoTime();
        for (int left = tracked.size(); left > 0; left--) {
            Tracked entry = tracked.element();
            Cell cell = entry.cell;
            if (cell.discarded || !entry.seen.any(site.ledger.unsaved)) {
                cell.seen = cell.seen.filter(site.ledger.unsaved);
                cell.tracked = false;
                track(cell);
                site.cells.leave(cell);
            } else if (entry.seen.any(site.ledger.lost)) {
                repair(cell);
                tracked.add(new Tracked(cell, cell.seen, now));
            } else {
                if (now - entry.sinceNanos >= SWEEP_NANOS) {
                    site.ledger.enquire(entry.seen, now - entry.sinceNanos >= SLOW_NANOS);
                }
                tracked.add(entry);
            }
            tracked.remove(); // last, so that the queue is not empty and no second timer is set
        }
        if (!tracked.isEmpty()) {
            site.loop.schedule(SWEEP_NANOS, this::sweep);
        }
    }

    /** If the cell has seen a lost record: fails the threads that saw it too, and undoes the void versions. */
    private void repair(Cell cell) {
        if (cell.repairing || !cell.seen.any(site.ledger.lost)) {
            return;
        }
        cell.repairing = true;
        site.cells.use(cell);
        for (Strand occupant : cell.occupants()) {
            if (occupant.activeIn == cell) {
                occupant.deps = occupant.deps.union(cell.seen);
            }
            killIfVoid(occupant);
        }
        Deps[] undone = {Deps.NONE};
        Runnable dropVoidVersions = () -> {
            undone[0] = cell.seen.filter(site.ledger.lost);
            if (cell.borrowed && undone[0].any((shard, _) -> shard == cell.shard)) {
                // No patch undoes the object's own record, so only its primary knows the state.
                site.cells.discard(cell, "a write to " + cell.ref + " was lost when the node of its shard failed");
            }
            if (cell.history != null) {
                cell.history = cell.history.without(site.ledger.lost);
            }
        };
        site.rollbacks.undo(cell, () -> Saves.ALL, dropVoidVersions, _ -> {
            cell.seen = cell.seen.beyond(undone[0]);
            cell.repairing = false;
            cell.wakeSleepers();
            site.cells.leave(cell);
        });
    }
}
