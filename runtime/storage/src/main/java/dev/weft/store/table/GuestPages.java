package dev.weft.store.table;

import java.util.ArrayDeque;

/**
 * The arrays in which a store's {@link GuestBlocks} lie. A busy node fills and drops several megabytes of them a second, so full-sized
 * ones are used again. Recovery fills tables on several threads, so any thread may call it.
 */
final class GuestPages {
    static final int FULL_BYTES = 32 << 10;

    /** About what a busy node drops at one move of the horizon. */
    private static final int MOST_SPARES = 96;

    private final ArrayDeque<byte[]> spares = new ArrayDeque<>();
    private long usedBytes;

    /** It may hold anything. */
    synchronized byte[] take(int bytes) {
        usedBytes += bytes;
        return bytes == FULL_BYTES && !spares.isEmpty() ? spares.pop() : new byte[bytes];
    }

    /**
     * The spares never take more than the pages in use, so a node at rest has none.
     *
     * @param mayBeRead whether somebody may still read the page, so that it must stay as it is
     */
    synchronized void giveBack(byte[] page, boolean mayBeRead) {
        usedBytes -= page.length;
        if (page.length == FULL_BYTES && !mayBeRead) {
            spares.push(page);
        }
        while (spares.size() > Math.min(MOST_SPARES, usedBytes / FULL_BYTES)) {
            spares.removeLast();
        }
    }

    synchronized long usedBytes() {
        return usedBytes;
    }
}
