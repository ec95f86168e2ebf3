package dev.weft.store.table;

import dev.weft.jdk.RawBytes;
import dev.weft.store.delta.Rope;
import dev.weft.store.delta.Slice;
import dev.weft.store.memory.MemoryBudget;
import dev.weft.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds one table's entries, each at an <em>address</em>: its size class above its index in that class.
 *
 * <p>A small entry is a {@link Cell} in its class's {@link Slab}. A large one is on the heap, in a class of its own.
 * A cold one is a {@link Stub}, in classes apart from the cells'. The last entry of a class moves into any hole, so memory follows the live data.
 */
final class CellHeap {

    private static final int INDEX_BITS = 26;
    private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
    private static final int GRAIN = 16;
    private static final int LARGE = 63;

    /** One more than the highest class. */
    static final int KINDS = LARGE + 1;

    /** Their classes are the last below {@link #LARGE}. */
    private static final int[] STUB_SIZES = {32, 40, 48, 56, 64, 72, 80, 96, 128, 192, 256, 512, 2048, Stub.MAX_BYTES};

    private static final int FIRST_STUB = LARGE - STUB_SIZES.length;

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
        System.arraycopy(STUB_SIZES, 0, SIZES, FIRST_STUB, STUB_SIZES.length);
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
    final Patterns stubPatterns;

    private final Pages pages;
    private final Mover mover;
    private final @Nullable Slab[] slabs = new Slab[LARGE];
    private final List<Large> large = new ArrayList<>();
    private final IntArrayList largeHeat = new IntArrayList(0);

    private long heapBytes;

    /** How much more its cells would take at their full sizes. */
    private long sparedBytes;

    /** What the pages know of that. They hear only of large changes, since that takes a lock. */
    private long toldBytes;

    CellHeap(Pages pages, Mover mover) {
        this.pages = pages;
        this.patterns = pages.patterns;
        this.stubPatterns = pages.stubPatterns;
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

    static boolean isCell(int address) {
        return address >>> INDEX_BITS < FIRST_STUB;
    }

    static boolean isCold(int address) {
        return !isCell(address) && !isLarge(address);
    }

    /** How many entries that class has. */
    int count(int kind) {
        Slab slab = kind == LARGE ? null : slabs[kind];
        return kind == LARGE ? large.size() : slab == null ? 0 : slab.size();
    }

    int largeHeat(int address) {
        return largeHeat.getInt(address & INDEX_MASK);
    }

    void setLargeHeat(int address, int heat) {
        largeHeat.set(address & INDEX_MASK, heat);
    }

    Large large(int address) {
        return large.get(address & INDEX_MASK);
    }

    /** The raw address of a small entry. */
    long place(int address) {
        return slab(address).place(address & INDEX_MASK);
    }

    /** How much a small entry may take where it is. */
    static int room(int address) {
        return SIZES[address >>> INDEX_BITS];
    }

    void expect(int address, CellFetch fetch) {
        if (address != 0 && !isLarge(address)) {
            fetch.add(place(address), room(address));
        }
    }

    /**
     * Gives a cell a new value. False, with nothing written, if that needs another place. Its place may be a little too large, since a
     * length that has changed will change again.
     */
    boolean replace(int address, int fullBefore, CellDraft cell) {
        int room = room(address);
        if (cell.size() > room || room > roomy(cell.size()) + GRAIN) {
            return false;
        }
        cell.copyTo(place(address));
        if (cell.fullSize() != fullBefore) {
            countSpared(spared(address, cell.fullSize()) - spared(address, fullBefore));
        }
        return true;
    }

    /** Returns its address. */
    int add(CellDraft cell, boolean hasChanged) {
        int address = makeRoom(cell.size(), cell.fullSize(), hasChanged);
        cell.copyTo(place(address));
        return address;
    }

    /** Gives an address, which the caller must fill. A cell that has changed before gets room to grow. */
    int makeRoom(int size, int fullSize, boolean hasChanged) {
        int address = push(classOf(hasChanged ? Math.min(roomy(size), fullSize) : size));
        countSpared(spared(address, fullSize));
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

    /** Returns its address. */
    int addStub(int hash, ColdEntry entry) {
        byte[] key = entry.key().bytes();
        Patterns.Pattern pattern = stubPatterns.find(key, 0, key.length, Bytes.NONE, 0, 0);
        int kind = FIRST_STUB;
        while (SIZES[kind] < Stub.size(pattern, key.length)) {
            kind++;
        }
        int address = push(kind);
        Stub.write(place(address), hash, pattern, entry);
        return address;
    }

    int add(Large entry, int heat) {
        int address = address(LARGE, large.size());
        large.add(entry);
        largeHeat.add(heat);
        countInHeap(entry.bytes());
        return address;
    }

    /** Another entry may take the address, so nothing may still point to it. A cell had that {@link Cell#fullSize}. */
    void free(int address, int fullSize) {
        int index = address & INDEX_MASK;
        if (isLarge(address)) {
            countInHeap(-large.get(index).bytes());
            Large last = large.removeLast();
            int heat = largeHeat.popInt();
            if (index < large.size()) {
                large.set(index, last);
                largeHeat.set(index, heat);
                mover.moved(Table.hash(last.key.array(), 0, last.key.length()), address(LARGE, large.size()), address);
            }
            return;
        }
        countSpared(-spared(address, fullSize));
        Slab slab = slab(address);
        int last = slab.size() - 1;
        if (index < last) {
            long hole = slab.place(index);
            RawBytes.copy(null, slab.place(last), null, hole, slab.cellBytes);
            mover.moved(Cell.hashAt(hole), address - index + last, address);
        }
        slab.pop();
    }

    void clear() {
        countInHeap(-heapBytes);
        sparedBytes = 0;
        tellSpared();
        large.clear();
        largeHeat.clear();
        for (Slab slab : slabs) {
            if (slab != null) {
                slab.clear();
            }
        }
    }

    private int push(int kind) {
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

    static int address(int kind, int index) {
        if (index > INDEX_MASK) {
            throw new OutOfMemoryError("a shard has over " + INDEX_MASK + " objects of about one size");
        }
        return kind << INDEX_BITS | index;
    }
}
