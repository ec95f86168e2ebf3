package dev.weft.store.table;

import java.nio.ByteBuffer;

/**
 * Brings cells into the processor's cache. The processor overlaps misses only if they are a few instructions apart, so the cells'
 * places are all worked out first, and a tight loop then reads one line of each.
 */
final class CellFetch {
    static final int MOST = 64;

    private static final int CACHE_LINE = 64;
    private static final int MAX_FETCHED_BYTES = 8 * CACHE_LINE;

    private final ByteBuffer[] blocks = new ByteBuffer[MOST];
    private final int[] firsts = new int[MOST];
    private final int[] lasts = new int[MOST];
    private int size;
    private int longest;

    @SuppressWarnings("unused") // keeps the compiler from dropping the reads
    private int sink;

    /** At most {@link #MOST} times before each {@link #fetch}. */
    void add(ByteBuffer block, int offset, int cellBytes) {
        int length = Math.min(cellBytes, MAX_FETCHED_BYTES);
        blocks[size] = block;
        firsts[size] = offset;
        lasts[size++] = offset + length - 1;
        longest = Math.max(longest, length);
    }

    void fetch() {
        int sum = 0;
        for (int step = 0; step < longest + CACHE_LINE - 1; step += CACHE_LINE) {
            for (int i = 0; i < size; i++) {
                sum += blocks[i].get(Math.min(firsts[i] + step, lasts[i]));
            }
        }
        sink = sum;
        size = 0;
        longest = 0;
    }
}
