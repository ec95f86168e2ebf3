package dev.weft.store.table;

import dev.weft.store.memory.MemoryBudget;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A store's memory outside the heap, in pages of one size. It grows as needed, and a page that is given back is used
 * again. Recovery fills tables on several threads, so any thread may call it.
 */
public final class Pages {
    static final int BYTES = 16 << 10;

    private static final int MAX_BLOCK_PAGES = 256;

    /** One for all the tables, so that it stays in the processor's cache. */
    final Patterns patterns = new Patterns();

    final GuestPages guests = new GuestPages();

    /** Those of the stubs, which have no values. A restart may meet a class's stubs first, and they must not spoil its cells' pattern. */
    final Patterns stubPatterns = new Patterns();

    /** The memory lasts for as long as these do. */
    @SuppressWarnings("ModifiedButNotUsed")
    private final List<ByteBuffer> blocks = new ArrayList<>();

    /** Raw addresses. The last is taken first. */
    private final LongArrayList free = new LongArrayList();

    private int count;
    private long heapBytes;
    private long sparedBytes;
    private long crowdedFromBytes = Long.MAX_VALUE;

    /** How much it may take from the system. */
    public synchronized void limit(long bytes) {
        crowdedFromBytes = bytes / 100 * MemoryBudget.CELLS_PERCENT;
    }

    /** Whether an entry that has no cell yet had better be in the heap. */
    synchronized boolean isCrowded() {
        return bytesSpokenFor() >= crowdedFromBytes;
    }

    /** Gives a page's raw address. There is a word to spare after each block, for {@link Cell}. */
    synchronized long take() {
        if (free.isEmpty()) {
            int pages = Math.clamp(count / 8, 1, MAX_BLOCK_PAGES);
            ByteBuffer block = ByteBuffer.allocateDirect(pages * BYTES + Long.BYTES);
            blocks.add(block);
            long start = MemorySegment.ofBuffer(block).address();
            for (int i = pages - 1; i >= 0; i--) {
                free.add(start + (long) i * BYTES);
            }
            count += pages;
        }
        return free.popLong();
    }

    synchronized void giveBack(long page) {
        free.add(page);
    }

    synchronized void countInHeap(long more) {
        heapBytes += more;
    }

    /** What the tables that use these pages have in the heap besides. */
    public synchronized long heapBytes() {
        return heapBytes;
    }

    /** What the guests of those tables take in the heap. It is no part of {@link #heapBytes}. */
    public long guestBytes() {
        return guests.usedBytes();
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
