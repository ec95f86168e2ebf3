package dev.weft.thread;

import dev.weft.placement.ShardMap;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides what becomes of this node's objects when their shard gets a new primary without a hand-over. Those in use stay
 * here on loan, unless the shard's history is in doubt: then their threads fail.
 */
final class Failovers {
    private final Site site;
    private final Cells cells;
    private final Loans loans;
    private final Fence fence;

    Failovers(Site site, Cells cells, Loans loans, Fence fence) {
        this.site = site;
        this.cells = cells;
        this.loans = loans;
        this.fence = fence;
    }

    void viewChanged(ShardMap before, ShardMap now) {
        if (before.count() == 0
                || IntStream.range(0, now.count())
                        .allMatch(shard -> before.generation(shard) == now.generation(shard))) {
            return;
        }
        for (Cell cell : List.copyOf(cells.all())) {
            if (before.generation(cell.shard) == now.generation(cell.shard)) {
                continue;
            }
            if (now.doubted(cell.shard)) {
                cells.forget(cell); // the barrier keeps newcomers out
                String reason = "the service of " + cell.ref + " on " + site.nameOf(site.self) + " was broken off";
                cell.occupants().forEach(strand -> fence.killBeforeFailover(strand, cell.shard, reason));
                cells.discard(cell, reason);
            } else if (cells.keepOnLoan(cell)) {
                loans.reclaim(cell.shard);
            }
        }
    }
}
