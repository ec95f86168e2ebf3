package dev.weft.store.table;

import dev.weft.model.Ref;
import dev.weft.store.delta.Slice;
import java.util.List;

/**
 * Goes once through a table's entries of some kinds, in the order in which they lie in memory, while the table changes. An entry
 * that stays as it is comes at least once, since the hand goes down each slab and entries only move down.
 */
public final class Hand {
    /** Where an entry's value is. */
    public enum Kind {
        CELL,
        LARGE,
        COLD
    }

    private final Cursor entry = new Cursor();
    private int slab = 1;
    private int left = Integer.MAX_VALUE;

    /** Moves to the next entry of one of those kinds. False at the end. What follows is valid until the table changes. */
    public boolean next(Table table, List<Kind> kinds) {
        for (; slab < CellHeap.KINDS; slab++, left = Integer.MAX_VALUE) {
            left = Math.min(left, table.cells.count(slab));
            int address = CellHeap.address(slab, Math.max(0, left - 1));
            if (left > 0 && kinds.contains(kind(address))) {
                left--;
                entry.at(table, address);
                return true;
            }
        }
        return false;
    }

    private static Kind kind(int address) {
        return CellHeap.isLarge(address) ? Kind.LARGE : CellHeap.isCold(address) ? Kind.COLD : Kind.CELL;
    }

    /** Takes one degree of a warm entry's heat. False if it had none left. */
    public boolean age() {
        return entry.age();
    }

    /** Whether a stub could stand for the warm entry, whose value has at least so many bytes. */
    public boolean fitsAStub(int leastBytes) {
        return entry.valueLength() >= leastBytes && entry.keyLength() <= Stub.MAX_KEY;
    }

    public Ref key() {
        return new Ref(entry.copyOfKey());
    }

    /** Of a warm entry. Its location is left at 0. */
    public ColdPart.Taken take(Ref key) {
        List<Slice> value = entry.keptPieces();
        return new ColdPart.Taken(
                new ColdEntry(key, entry.version(), 0, entry.valueLength(), Summary.of(value)), value);
    }

    /** Of a cold entry. */
    public int file() {
        return ColdEntry.file(entry.location());
    }

    public ColdEntry cold() {
        return entry.cold();
    }
}
