package dev.weft.store.table;

import dev.weft.store.memory.MemoryBudget;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;

/**
 * A store's memory outside the heap, in pages of one size. It grows as needed, and a page that is given back is used
 * again. Recovery fills tables on several threads, so any thread may call it.
 */
public final class Pages {
    static final int BYTES = 16 << 10;

    private static final int MAX_BLOCK_PAGES = 256;

    /** A range of a block. */
    record Page(ByteBuffer block, int offset) {}

    /** One for all the tables, so that it stays in the processor's cache. */
    final Patterns patterns = new Patterns();

    private final ArrayDeque<Page> free = new ArrayDeque<>();
    private int count;
    private long heapBytes;
    private long sparedBytes;
    private long guestBytes;
    private long crowdedFromBytes = Long.MAX_VALUE;

    /** How much it may take from the system. */
    public synchronized void limit(long bytes) {
        crowdedFromBytes = bytes / 100 * MemoryBudget.CELLS_PERCENT;
    }

    /** Whether an entry that has no cell yet had better be in the heap. */
    synchronized boolean isCrowded() {
        return bytesSpokenFor() >= crowdedFromBytes;
    }

    synchronized Page take() {
        if (free.isEmpty()) {
            int pages = Math.clamp(count / 8, 1, MAX_BLOCK_PAGES);
            ByteBuffer block = ByteBuffer.allocateDirect(pages * BYTES).order(ByteOrder.LITTLE_ENDIAN);
            for (int i = 0; i < pages; i++) {
                free.add(new Page(block, i * BYTES));
            }
            count += pages;
        }
        return free.removeFirst();
    }

    synchronized void giveBack(Page page) {
        free.addFirst(page);
    }

    synchronized void countInHeap(long more) {
        heapBytes += more;
    }

    /** What the tables that use these pages have in the heap besides. */
    public synchronized long heapBytes() {
        return heapBytes;
    }

    synchronized void countGuests(long more) {
        guestBytes += more;
    }

    /** What the guests of those tables take in the heap. It is no part of {@link #heapBytes}. */
    public synchronized long guestBytes() {
        return guestBytes;
    }

    synchronized void countSpared(long more) {
        sparedBytes += more;
    }

    /** What would be in use if every cell had its full size. A write that lengthens no value is never refused, and may need that much. */
    public synchronized long bytesSpokenFor() {
        return (long) (count - free.size()) * BYTES + sparedBytes;
    }

    /** All that it has taken from the system, in use or not. */
    public synchronized long bytes() {
        return (long) count * BYTES;
    }
}
