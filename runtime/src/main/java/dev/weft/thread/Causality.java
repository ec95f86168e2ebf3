package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.thread.Ledger.Need;
import java.util.function.Consumer;

/**
 * Lets threads go on past releases that are not saved yet, without the outside learning of them and without a write
 * outliving one that it saw. The rules and the argument are in {@code docs/internals/saves.md}.
 *
 * <p>Invariant: {@code strand.deps} stands for every unsaved record that the thread has made, seen or followed, and
 * {@code cell.seen} for every one that the body or the monitor may reflect.
 */
final class Causality {
    private static final int MAX_DEPS = 96;

    private final Site site;
    private final Ledger ledger;
    private final SaveNotices notices;
    private final Consumer<Cell> repair;
    private final RecentWrites recent = new RecentWrites();

    /** @param repair undoes what an object has built on a lost record */
    Causality(Site site, Ledger ledger, SaveNotices notices, Consumer<Cell> repair) {
        this.site = site;
        this.ledger = ledger;
        this.notices = notices;
        this.repair = repair;
    }

    /**
     * Comes before a call leaves. On a quiet link, waiting for a save costs fewer messages than the notice that would follow
     * the call, and keeps the callee's object clear of other nodes' records. The thread takes on nothing new meanwhile.
     */
    void beforeCall(Strand strand, long callee) {
        if (!strand.deps.isEmpty()) {
            awaitIfCheaper(strand, callee);
        }
    }

    /** Whether {@link #beforeCall} would not wait. Under the lock. */
    boolean mayCallAtOnce(Strand strand, long callee) {
        return strand.deps.isEmpty() || !canSpareAWait(strand, callee);
    }

    private void awaitIfCheaper(Strand strand, long callee) {
        try (var _ = site.loop.lock()) {
            if (!canSpareAWait(strand, callee)) {
                return;
            }
        }
        strand.block(() -> {
            strand.checkAlive();
            return settle(strand);
        });
    }

    /**
     * A step: done once the head may return to its caller. If all that is open was written here, and the caller holds no
     * monitor whose release could overlap with it, one wait here saves a notice at every hop of the way back.
     */
    boolean mayReturn(Strand strand, long caller) {

        strand.setDeps(ledger.unsavedOf(strand.deps));
        if (!strand.deps.isEmpty()
                && strand.frame == null
                && (strand.vigil != null || canSpareAWait(strand, caller))
                && !strand.footprint.holdsAnyOn(caller)
                && !strand.deps.any((shard, _) -> !site.serves(shard))) {
            return settle(strand);
        }
        strand.endSaveWait();
        ledger.hurryOwn(strand.deps);
        return true;
    }

    /** Nobody waits by choice while others may queue behind it, or where a notice costs no packet of its own. */
    private boolean canSpareAWait(Strand strand, long peer) {
        return strand.monitors.contended == 0 && strand.monitors.held == null && notices.isQuiet(peer);
    }

    boolean isHot(int shard, Ref ref) {
        return recent.isHot(shard, ref, site.loop.heldNanos());
    }

    /** A step: done once the frame's thread may go on in it. */
    boolean mayResume(Frame frame) {
        Strand strand = frame.strand;
        Cell cell = frame.cell;
        if (!isApart(frame)) {
            return meet(strand, cell);
        }
        if (strand.activeIn == cell) {
            cell.lend(strand.deps);
        }
        return true;
    }

    /**
     * Whether nothing can have passed between the frame and its object since they last met, as when a method only hands
     * on another object's result. Every way to read or change the state leaves a mark that ends this.
     */
    static boolean isApart(Frame frame) {
        Cell cell = frame.cell;
        Strand strand = frame.strand;
        return !(frame.hasRead || frame.keepsPart || frame.touched() != 0)
                && !(cell.exposed || cell.borrowed || cell.isRepairing() || cell.isDiscarded())
                && !(cell.holder == strand || cell.maker == strand || cell.saver == strand);
    }

    /** A step: done once the strand may run in the cell, each having taken on the other's dependencies. */
    boolean meet(Strand strand, Cell cell) {
        if (cell.isDiscarded()) {
            strand.kill("the service of " + cell.ref + " was broken off as it entered");
            strand.checkAlive();
        }
        if (cell.exposed && cell.unstamped != null && !cell.unstamped.isStamped(strand)) {
            return false;
        }
        Deps there = cell.seen.union(cell.lent);
        if (strand.deps == there && there == cell.seen && !cell.isRepairing() && (!cell.exposed || there.isEmpty())) {
            return true;
        }

        boolean busyWithIt = cell.saver == strand || cell.maker == strand;
        Deps both = ledger.unsavedOf(strand.deps).union(ledger.unsavedOf(there));
        if (strand.activeIn == cell || busyWithIt) {
            share(strand, cell, both);
        }
        Deps doubtful = ledger.doubtfulOf(both);
        if (doubtful.any(ledger.lost)) {
            repair.accept(cell);
            failIfVoid(strand);
        }
        if (cell.isRepairing() && !busyWithIt) {
            return cell.sleep(strand);
        }
        Deps awaited = cell.exposed || both.size() > MAX_DEPS ? both : doubtful;
        if (!ledger.decided(strand, awaited, cell.exposed ? Need.URGENT : Need.PATIENT)) {
            return false;
        }
        share(strand, cell, both);
        return true;
    }

    /** A thread that has neither the monitor nor any mark has left nothing in the object, but may yet while it runs. */
    private static void share(Strand strand, Cell cell, Deps both) {
        strand.setDeps(both);
        if (both.isEmpty()
                || cell.holder == strand
                || cell.maker == strand
                || cell.saver == strand
                || cell.touchedBy(strand) != 0) {
            cell.setSeen(both);
        }
        if (strand.activeIn == cell) {
            cell.setLent(both);
        }
    }

    /** As {@link #meet}, for a strand that is on its way out. */
    static void part(Strand strand, Cell cell) {
        share(strand, cell, strand.deps.union(cell.seen).union(cell.lent));
    }

    /** A step: done once everything that the strand has seen is saved. */
    boolean settle(Strand strand) {
        strand.setDeps(ledger.unsavedOf(strand.deps));
        failIfVoid(strand);
        return ledger.decided(strand, strand.deps);
    }

    /** Begins the wait of {@link #settle} for a strand that is still parked. If true, the ledger will wake it. */
    boolean beginsToSettle(Strand strand) {
        strand.setDeps(ledger.unsavedOf(strand.deps));
        return !strand.deps.any(ledger.lost) && !ledger.decided(strand, strand.deps);
    }

    /** The frame's code is about to reach outside its object. Waits until all that it has seen is saved. */
    void expose(Frame frame) {
        Strand strand = frame.strand;
        try (var _ = site.loop.lock()) {
            frame.cell.markExposed();
            strand.label();
        }
        if (strand.death != null) {
            strand.death.forgetError();
        }
        // A dead thread's handlers may still speak, but not of what could be lost.
        if (strand.death == null || !hasNothingOpen(strand, frame.cell)) {
            strand.await(() -> true);
        }
        frame.markExposed();
    }

    private boolean hasNothingOpen(Strand strand, Cell cell) {
        try (var _ = site.loop.lock()) {
            return cell.unstamped == null
                    && !strand.deps.union(cell.seen).union(cell.lent).any(ledger.unsaved);
        }
    }

    private void failIfVoid(Strand strand) {
        killIfVoid(strand);
        strand.checkAlive();
    }

    /** Kills the thread if it has made or seen a record that is lost. */
    void killIfVoid(Strand strand) {
        Deps lost = strand.deps.filter(ledger.lost);
        if (!lost.isEmpty()) {
            strand.kill(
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
        return history.then(state, deps, ledger.unsaved);
    }

    /** Whether the cell's state has no version that may be void, and its next will have none. */
    boolean isSettled(Cell cell) {
        History history = cell.history;
        return history != null && history.versions().isEmpty() && !cell.seen.any(ledger.unsaved);
    }

    /** The cell reflects this record from now on. */
    void saw(Cell cell, long stamp) {
        cell.see(Deps.of(cell.shard, stamp));
    }

    /** This node has written a record of the object. */
    void wrote(int shard, Ref ref, long stamp) {
        recent.wrote(shard, ref, stamp, site.loop.heldNanos());
    }

    /**
     * An idle object passes nothing on but its stored value. That names its dependencies, but not its own record, which
     * may not be saved yet either.
     */
    void opened(Cell cell) {
        long stamp = recent.stamp(cell.shard, cell.ref);
        if (stamp != 0 && ledger.unsaved.keeps(cell.shard, stamp)) {
            saw(cell, stamp);
        }
    }

    void serving(int shard) {
        recent.forget(shard);
    }
}
