package dev.weft.store.table;

import dev.weft.jdk.RawBytes;

/**
 * Brings cells into the processor's cache. The processor overlaps misses only if they are a few instructions apart, so the cells'
 * places are all worked out first, and a tight loop then reads the first and last byte of each. Most cells have no
 * line between, and the processor fetches ahead by itself in a longer one.
 */
final class CellFetch {
    static final int MOST = 64;

    private final long[] firsts = new long[MOST];
    private final long[] lasts = new long[MOST];
    private int size;

    @SuppressWarnings("unused") // keeps the compiler from dropping the reads
    private int sink;

    /** At most {@link #MOST} times before each {@link #fetch}. */
    void add(long place, int cellBytes) {
        firsts[size] = place;
        lasts[size++] = place + cellBytes - 1;
    }

    void fetch() {
        int sum = 0;
        for (int i = 0; i < size; i++) {
            sum += (int) (RawBytes.get8(null, firsts[i]) + RawBytes.get8(null, lasts[i]));
        }
        sink = sum;
        size = 0;
    }
}
