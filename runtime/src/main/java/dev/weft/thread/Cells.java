package dev.weft.thread;

import dev.weft.model.Ref;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's objects that are in the heap. A small idle object is dropped, since loading it again costs less than
 * having the collector keep it; one that is hot or costly to load, or that code may still refer to, stays for a while.
 */
final class Cells {
    private static final int COSTLY_BYTES = 1024;

    /** What an idle cell is taken to cost besides its state. */
    private static final int OVERHEAD_BYTES = 512;

    /** Counted in saved bytes; a body takes several times that. */
    private final long idleLimitBytes = Runtime.getRuntime().maxMemory() / 16;

    private final Site site;
    private final Application app;
    private final Ledger ledger;
    private final Causality causality;
    private final Consumer<Cell> giveBack;
    private final Map<Ref, Cell> table = new HashMap<>();

    /** How many cells of each shard the table has. A call to another node then needs no look in it. */
    private int[] counts = {};

    private final IdleCells idle = new IdleCells();

    /** @param giveBack returns a borrowed object that has fallen idle to its primary */
    Cells(Site site, Application app, Ledger ledger, Causality causality, Consumer<Cell> giveBack) {
        this.site = site;
        this.app = app;
        this.ledger = ledger;
        this.causality = causality;
        this.giveBack = giveBack;
    }

    @Nullable
    Cell get(Ref ref) {
        return table.get(ref);
    }

    @Nullable
    Cell get(int shard, Ref ref) {
        return shard < counts.length && counts[shard] > 0 ? table.get(ref) : null;
    }

    Collection<Cell> all() {
        return table.values();
    }

    Cell open(Ref ref, int shard) {
        byte[] stored = site.shards().read(shard, ref);
        History history = stored == null ? null : History.decode(stored, ledger.unsaved);
        Cell cell = new Cell(ref, shard, site.shards().term(shard), history);
        causality.opened(cell);
        if (shard >= counts.length) {
            counts = Arrays.copyOf(counts, site.view().shards().count());
        }
        table.put(ref, cell);
        counts[shard]++;
        return cell;
    }

    void use(Cell cell) {
        if (cell.addUser()) {
            idle.remove(cell);
        }
    }

    void leave(Cell cell) {
        if (!cell.removeUser()) {
            return;
        }
        if (cell.borrowed || cell.isDiscarded() || cell.body == null || cell.history == null) {
            leaveForGood(cell);
        } else if (!cell.mustStay) {
            keepOrDrop(cell, cell.history.state().length);
        }
    }

    /** The strand leaves a frame while it holds an application lock, which may be in that cell. */
    void pin(Strand strand, Cell cell) {
        if (strand.ownLocks().pin(cell)) {
            use(cell);
        }
    }

    /** Only its Java thread could unlock an application lock, so an object that is left locked is loaded afresh. */
    void unpinAll(Strand strand) {
        for (Cell cell : strand.locks.takePinned()) {
            if (strand.locks.held() > 0) {
                discard(cell, "thread " + strand.id + " ended holding a lock inside " + cell.ref);
                if (cell.body != null) {
                    app.abandon(cell.body, strand.id);
                }
            }
            leave(cell);
        }
        if (strand.locks.held() != 0) {
            strand.ownLocks().clear();
        }
    }

    private void leaveForGood(Cell cell) {
        boolean keptOthersOut = cell.isDiscarded();
        if (drop(cell) && cell.borrowed) {
            giveBack.accept(cell);
        }
        if (keptOthersOut) {
            site.wakeStalled();
        }
    }

    private void keepOrDrop(Cell cell, int bytes) {
        if (bytes < COSTLY_BYTES && !cell.exposed && !cell.costlyToLoad && !causality.isHot(cell.shard, cell.ref)) {
            drop(cell);
            return;
        }
        idle.add(cell, bytes + OVERHEAD_BYTES);
        while (idle.bytes() > idleLimitBytes && idle.oldest() != cell) {
            drop(idle.oldest());
        }
    }

    /** Drops the shard's idle cells, and keeps those in use on loan. */
    void handOver(int shard) {
        for (Cell cell : of(shard)) {
            keepOnLoan(cell);
        }
    }

    List<Cell> of(int shard) {
        return table.values().stream().filter(cell -> cell.shard == shard).toList();
    }

    /** Returns false if the cell was idle, and is dropped instead. */
    boolean keepOnLoan(Cell cell) {
        if (cell.users == 0) {
            drop(cell);
            return false;
        }
        cell.borrow();
        return true;
    }

    /** Makes room for a new cell of the object, though this one may still be in use. */
    void forget(Cell cell) {
        remove(cell);
    }

    /**
     * Gives up a cell that can no longer be trusted, and fails whoever is in it. It keeps newcomers out until its last
     * user is fenced.
     */
    void discard(Cell cell, String reason) {
        if (!cell.isDiscarded()) {
            cell.discard();
            if (cell.users == 0) {
                leaveForGood(cell);
            }
            cell.occupants().forEach(strand -> strand.kill(reason));
        }
    }

    private boolean drop(Cell cell) {
        idle.remove(cell);
        cell.discard();
        return remove(cell);
    }

    private boolean remove(Cell cell) {
        boolean removed = table.remove(cell.ref, cell);
        counts[cell.shard] -= removed ? 1 : 0;
        return removed;
    }
}
