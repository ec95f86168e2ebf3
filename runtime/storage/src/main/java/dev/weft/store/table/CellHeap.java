package dev.weft.store.table;

import dev.weft.store.delta.Rope;
import dev.weft.store.delta.Slice;
import dev.weft.store.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds one table's entries, each at an <em>address</em>: its size class above its index in that class.
 *
 * <p>A small entry is a {@link Cell} in its class's {@link Slab}. A large one is on the heap, in a class of its own.
 * The last entry of a class moves into any hole, so memory follows the live data.
 */
final class CellHeap {

    private static final int INDEX_BITS = 26;
    private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
    private static final int GRAIN = 16;
    private static final int LARGE = 63;

    /** About what the objects of a large entry take, without its key and value. */
    private static final int LARGE_OVERHEAD = 160;

    /** The cells' sizes by class, from 1. Neighbours differ by a grain, or by at most an eighth. */
    private static final int[] SIZES = new int[LARGE];

    private static final int[] FOOTPRINTS = new int[LARGE];

    /** The class for each number of grains. */
    private static final byte[] CLASSES = new byte[Cell.MAX_BYTES / GRAIN + 1];

    static {
        for (int grains = 1, kind = 0; grains < CLASSES.length; grains++) {
            if (grains * GRAIN > SIZES[kind]) {
                SIZES[kind + 1] = SIZES[kind] + Math.max(GRAIN, Integer.highestOneBit(SIZES[kind]) / 8);
                kind++;
                FOOTPRINTS[kind] = Slab.footprint(SIZES[kind]);
            }
            CLASSES[grains] = (byte) kind;
        }
    }

    /** An entry that is too large for a cell, or that came while the pages were {@linkplain Pages#isCrowded crowded}. */
    record Large(Slice key, Rope value, long version) {
        long bytes() {
            return MemoryBudget.footprint(value.length()) + key.length() + LARGE_OVERHEAD;
        }
    }

    /** Hears that the entry with that hash has a new address. */
    interface Mover {
        void moved(int hash, int from, int to);
    }

    final Patterns patterns;

    private final Pages pages;
    private final Mover mover;
    private final @Nullable Slab[] slabs = new Slab[LARGE];
    private final List<Large> large = new ArrayList<>();
    private final Cell moving = new Cell();
    private long heapBytes;

    /** How much more its cells would take at their full sizes. */
    private long sparedBytes;

    /** What the pages know of that. They hear only of large changes, since that takes a lock. */
    private long toldBytes;

    CellHeap(Pages pages, Mover mover) {
        this.pages = pages;
        this.patterns = pages.patterns;
        this.mover = mover;
    }

    long heapBytes() {
        return heapBytes;
    }

    /** The count ends with {@link #clear}. */
    void countInHeap(long more) {
        heapBytes += more;
        pages.countInHeap(more);
    }

    boolean areCrowded() {
        return pages.isCrowded();
    }

    static boolean isLarge(int address) {
        return address >>> INDEX_BITS == LARGE;
    }

    Large large(int address) {
        return large.get(address & INDEX_MASK);
    }

    /** Copies a small entry into the working cell, and returns its pattern. */
    Patterns.Pattern load(int address, Cell into) {
        slab(address).read(address & INDEX_MASK, into);
        return patterns.get(into.patternNumber());
    }

    void expect(int address, CellFetch fetch) {
        if (address != 0 && !isLarge(address)) {
            slab(address).expect(address & INDEX_MASK, fetch);
        }
    }

    /** Writes a cell back that an edit has changed. False, with nothing written, if it has outgrown its place. */
    boolean overwrite(int address, byte[] cell, int size) {
        Slab slab = slab(address);
        boolean fits = size <= slab.cellBytes;
        if (fits) {
            slab.write(address & INDEX_MASK, cell, size);
        }
        return fits;
    }

    /** The same for a cell that has a new value. Its place may be a little too large, since a length that has changed will change again. */
    boolean replace(int address, int fullBefore, Cell cell, int size) {
        boolean stays = slab(address).cellBytes <= roomy(size) + GRAIN && overwrite(address, cell.bytes, size);
        if (stays && cell.fullSize() != fullBefore) {
            countSpared(spared(address, cell.fullSize()) - spared(address, fullBefore));
        }
        return stays;
    }

    /** Returns its address. A cell that has changed before gets room to grow. */
    int add(Cell cell, int size, boolean hasChanged) {
        int address = newCell(hasChanged ? Math.min(roomy(size), cell.fullSize()) : size);
        slab(address).write(address & INDEX_MASK, cell.bytes, size);
        countSpared(spared(address, cell.fullSize()));
        return address;
    }

    private static int roomy(int size) {
        return size + size / 4 + GRAIN;
    }

    private void countSpared(int more) {
        sparedBytes += more;
        if (Math.abs(sparedBytes - toldBytes) > Cell.MAX_BYTES) {
            tellSpared();
        }
    }

    private void tellSpared() {
        pages.countSpared(sparedBytes - toldBytes);
        toldBytes = sparedBytes;
    }

    private static int spared(int address, int fullSize) {
        int kind = address >>> INDEX_BITS;
        return FOOTPRINTS[Math.max(kind, classOf(fullSize))] - FOOTPRINTS[kind];
    }

    private static int classOf(int size) {
        return CLASSES[(size + GRAIN - 1) / GRAIN];
    }

    void replace(int address, Large entry) {
        countInHeap(entry.bytes() - large.set(address & INDEX_MASK, entry).bytes());
    }

    int add(Large entry) {
        int address = address(LARGE, large.size());
        large.add(entry);
        countInHeap(entry.bytes());
        return address;
    }

    /** Another entry may take the address, so nothing may still point to it. A cell had that {@link Cell#fullSize}. */
    void free(int address, int fullSize) {
        int index = address & INDEX_MASK;
        if (isLarge(address)) {
            countInHeap(-large.get(index).bytes());
            Large last = large.removeLast();
            if (index < large.size()) {
                large.set(index, last);
                mover.moved(Table.hash(last.key.array(), 0, last.key.length()), address(LARGE, large.size()), address);
            }
            return;
        }
        countSpared(-spared(address, fullSize));
        Slab slab = slab(address);
        int last = slab.size() - 1;
        if (index < last) {
            slab.read(last, moving);
            slab.write(index, moving.bytes, slab.cellBytes);
            mover.moved(moving.hash(), address - index + last, address);
        }
        slab.pop();
    }

    void clear() {
        countInHeap(-heapBytes);
        sparedBytes = 0;
        tellSpared();
        large.clear();
        for (Slab slab : slabs) {
            if (slab != null) {
                slab.clear();
            }
        }
    }

    private int newCell(int size) {
        int kind = classOf(size);
        Slab slab = slabs[kind];
        if (slab == null) {
            slab = new Slab(pages, SIZES[kind]);
            slabs[kind] = slab;
        }
        return address(kind, slab.push());
    }

    @SuppressWarnings("NullAway") // an address is of a class that has its slab
    private Slab slab(int address) {
        return slabs[address >>> INDEX_BITS];
    }

    private static int address(int kind, int index) {
        if (index > INDEX_MASK) {
            throw new OutOfMemoryError("a shard has over " + INDEX_MASK + " objects of about one size");
        }
        return kind << INDEX_BITS | index;
    }
}
