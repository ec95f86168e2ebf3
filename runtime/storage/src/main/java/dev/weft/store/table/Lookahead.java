package dev.weft.store.table;

/**
 * Brings the entries that are about to be read or changed into the processor's cache. One search is a chain of four
 * misses, each of which waits for the last; taking each step for many keys at once lets the misses overlap.
 */
public final class Lookahead {
    private static final int MOST = CellFetch.MOST;

    private final Table[] tables = new Table[MOST];
    private final Bucket[] buckets = new Bucket[MOST];
    private final int[] hashes = new int[MOST];
    private final int[] addresses = new int[MOST];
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
        for (int i = 0; i < size; i++) {
            buckets[i] = tables[i].bucket(hashes[i]);
        }
        for (int i = 0; i < size; i++) {
            sum += buckets[i].touch(hashes[i]);
        }
        for (int i = 0; i < size; i++) {
            int slot = buckets[i].first(hashes[i]);
            addresses[i] = slot < 0 ? 0 : buckets[i].address(slot);
        }
        for (int i = 0; i < size; i++) {
            tables[i].cells.expect(addresses[i], cells);
        }
        cells.fetch();

        sink = sum;
    }
}
