package dev.weft.store;

import java.util.Arrays;

/**
 * Brings the entries of changes that are about to be applied into the processor's cache. One search is a chain of four
 * misses, each of which waits for the last; taking each step for many keys at once lets the misses overlap.
 */
final class Lookahead {
    private static final int MOST = 64;

    private final Table[] tables = new Table[MOST];
    private final Bucket[] buckets = new Bucket[MOST];
    private final int[] hashes = new int[MOST];
    private int size;

    @SuppressWarnings("unused") // keeps the compiler from dropping the reads
    private long sink;

    void add(Table table, Slice change) {
        if (change.length() > 0) {
            tables[size] = table;
            hashes[size++] = (int) Change.hash(change);
            if (size == MOST) {
                fetch();
            }
        }
    }

    void fetch() {
        long sum = 0;
        for (int i = 0; i < size; i++) {
            buckets[i] = tables[i].bucket(hashes[i]);
        }
        for (int i = 0; i < size; i++) {
            sum += buckets[i].firstSlot(hashes[i]);
        }
        for (int i = 0; i < size; i++) {
            sum += buckets[i].touch(hashes[i]);
        }
        Arrays.fill(tables, 0, size, null);
        sink = sum;
        size = 0;
    }
}
