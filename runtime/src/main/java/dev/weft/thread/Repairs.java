package dev.weft.thread;

/** Takes an object back to its last version that depends on no lost record; see {@link Causality}. */
final class Repairs {
    private final Ledger ledger;
    private final Causality causality;
    private final Cells cells;
    private final Rollbacks rollbacks;

    Repairs(Ledger ledger, Causality causality, Cells cells, Rollbacks rollbacks) {
        this.ledger = ledger;
        this.causality = causality;
        this.cells = cells;
        this.rollbacks = rollbacks;
    }

    /** If the cell has seen a lost record: fails the threads that saw it too, and undoes the void versions. */
    void repair(Cell cell) {
        if (cell.lent.any(ledger.lost)) {
            cell.see(cell.lent);
            cell.setLent(cell.lent.filter((shard, stamp) -> !ledger.lost.keeps(shard, stamp)));
        }
        if (cell.isRepairing() || !cell.seen.any(ledger.lost)) {
            return;
        }
        cell.beginRepair();
        cells.use(cell);
        for (Strand occupant : cell.occupants()) {
            if (occupant.activeIn == cell) {
                occupant.dependOn(cell.seen);
            }
            causality.killIfVoid(occupant);
        }
        Deps[] undone = {Deps.NONE};
        Runnable dropVoidVersions = () -> {
            undone[0] = cell.seen.filter(ledger.lost);
            if (cell.borrowed && undone[0].any((shard, _) -> shard == cell.shard)) {
                // No patch undoes the object's own record, so only its primary knows the state.
                cells.discard(cell, "a write to " + cell.ref + " was lost when the node of its shard failed");
            }
            if (cell.history != null) {
                cell.setHistory(cell.history.without(ledger.lost));
            }
        };
        rollbacks.undo(cell, () -> Frame.ALL_FIELDS, dropVoidVersions, _ -> {
            cell.setSeen(cell.seen.beyond(undone[0]));
            cell.endRepair();
            cell.wakeSleepers();
            cells.leave(cell);
        });
    }
}
