package dev.weft.store.table;

/**
 * Brings the entries that are about to be read or changed into the processor's cache. One search is a chain of four
 * misses, each of which waits for the last; taking each step for many keys at once lets the misses overlap.
 */
public final class Lookahead {
    private static final int MOST = CellFetch.MOST;

    private final Table[] tables = new Table[MOST];

    private final int[] hashes = new int[MOST];

    private final CellFetch cells = new CellFetch();
    private int size;

    @SuppressWarnings("unused") // keeps the compiler from dropping the reads
    private long sink;

    public void add(Table table, int hash) {
        tables[size] = table;
        hashes[size++] = hash;
        if (size == MOST) {
            fetch();
        }
    }

    public void fetch() {
        // One key has nothing to overlap with.
        if (size > 1) {
            fetchAll();
        }
        size = 0;
    }

    private void fetchAll() {
        long sum = 0;
        int count = size;
        for (int i = 0; i < count; i++) {
            sum += tables[i].bucket(hashes[i]).touch(hashes[i]);
        }
        for (int i = 0; i < count; i++) {
            Table table = tables[i];
            Bucket bucket = table.bucket(hashes[i]);
            int slot = bucket.first(hashes[i]);
            table.cells.expect(slot < 0 ? 0 : bucket.address(slot), cells);
        }
        cells.fetch();

        sink = sum;
    }
}
