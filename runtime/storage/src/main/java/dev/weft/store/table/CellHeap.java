package dev.weft.store.table;

import dev.weft.store.delta.Rope;
import dev.weft.store.delta.Slice;
import dev.weft.store.memory.MemoryBudget;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds one table's entries, each at an <em>address</em>: its size class above its index in that class.
 *
 * <p>A small entry is its key and its value, each after its length, in a cell of its class's {@link Slab}, and is
 * {@linkplain Patterns packed} there if that is shorter. A large one is on the heap, in a class of its own.
 * The last entry of a class moves into any hole, so memory follows the live data.
 */
final class CellHeap {
    /** What a key and a value may take together, and still be small. */
    static final int MAX_SMALL = 4092;

    private static final int INDEX_BITS = 26;
    private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
    private static final int GRAIN = 16;
    private static final int LARGE = 63;

    /** About what the objects of a large entry take, without its key and value. */
    private static final int LARGE_OVERHEAD = 160;

    /** The cells' sizes by class, from 1. Neighbours differ by a grain, or by at most an eighth. */
    private static final int[] SIZES = new int[LARGE];

    /** The class for each number of grains. */
    private static final byte[] CLASSES = new byte[4096 / GRAIN + 1];

    static {
        for (int grains = 1, kind = 0; grains < CLASSES.length; grains++) {
            if (grains * GRAIN > SIZES[kind]) {
                SIZES[kind + 1] = SIZES[kind] + Math.max(GRAIN, Integer.highestOneBit(SIZES[kind]) / 8);
                kind++;
            }
            CLASSES[grains] = (byte) kind;
        }
    }

    /** An entry that is too large for a cell, or that came while the pages were {@linkplain Pages#isCrowded crowded}. */
    record Large(Slice key, Rope value) {
        long bytes() {
            return MemoryBudget.footprint(value.length()) + key.length() + LARGE_OVERHEAD;
        }
    }

    /** Hears that the entry with that hash has a new address. */
    interface Mover {
        void moved(int hash, int from, int to);
    }

    private final Pages pages;
    private final Mover mover;
    private final @Nullable Slab[] slabs = new Slab[LARGE];
    private final List<Large> large = new ArrayList<>();
    private final Out moving = new Out(0);
    private final In reader = new In(Bytes.NONE);
    private long heapBytes;

    /** How much more its packed cells would take if they were plain. */
    private long sparedBytes;

    /** What the pages know of that. They hear only of large changes, since that takes a lock. */
    private long toldBytes;

    CellHeap(Pages pages, Mover mover) {
        this.pages = pages;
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

    /** Appends a small entry to the buffer, and perhaps the rest of its cell. */
    void read(int address, Out into) {
        int start = into.size();
        slab(address).read(address & INDEX_MASK, into);
        pages.patterns.unpack(into, start);
    }

    void expect(int address, CellFetch fetch) {
        if (address != 0 && !isLarge(address)) {
            slab(address).expect(address & INDEX_MASK, fetch);
        }
    }

    /**
     * Writes a small entry at the address if that suits it, or else at a new one, and returns which. An address of 0
     * suits none. A cell may be a little too large, since a length that has changed will change again.
     */
    int write(int address, Out entry) {
        int room = address == 0 || isLarge(address) ? 0 : SIZES[address >>> INDEX_BITS];
        int packed = pages.patterns.pack(entry);
        int size = packed == 0 ? entry.size() : packed;
        int roomy = size + size / 4 + GRAIN;
        boolean stays = size <= room && room <= roomy + GRAIN;
        int chosen = stays ? address : newCell(address == 0 ? size : Math.min(roomy, entry.size()));
        recount(chosen, stays ? unpackedLength(address) : 0, packed == 0 ? 0 : entry.size());
        slab(chosen).write(chosen & INDEX_MASK, entry.array(), packed == 0 ? 0 : entry.size(), size);
        return chosen;
    }

    /** 0 unless the cell is packed. */
    private int unpackedLength(int address) {
        return Patterns.unpackedLength(slab(address).head(address & INDEX_MASK));
    }

    /** The cell's {@link #unpackedLength} changes. */
    private void recount(int address, int before, int after) {
        if (before != after) {
            sparedBytes += spared(address, after) - spared(address, before);
            if (Math.abs(sparedBytes - toldBytes) > MAX_SMALL) {
                tellSpared();
            }
        }
    }

    private void tellSpared() {
        pages.countSpared(sparedBytes - toldBytes);
        toldBytes = sparedBytes;
    }

    private static int spared(int address, int unpackedLength) {
        int kind = address >>> INDEX_BITS;
        return Slab.footprint(SIZES[Math.max(kind, classOf(unpackedLength))]) - Slab.footprint(SIZES[kind]);
    }

    private static int classOf(int size) {
        return CLASSES[(size + GRAIN - 1) / GRAIN];
    }

    /** Likewise, for a large entry. */
    int write(int address, Large entry) {
        if (isLarge(address)) {
            countInHeap(entry.bytes() - large.set(address & INDEX_MASK, entry).bytes());
            return address;
        }
        int chosen = address(LARGE, large.size());
        large.add(entry);
        countInHeap(entry.bytes());
        return chosen;
    }

    /** Another entry may take the address, so nothing may still point to it. */
    void free(int address) {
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
        recount(address, unpackedLength(address), 0);
        Slab slab = slab(address);
        int last = slab.size() - 1;
        if (index < last) {
            moving.truncate(0);
            slab.read(last, moving);
            slab.write(index, moving.array(), 0, moving.size());
            pages.patterns.unpack(moving, 0);
            mover.moved(Table.hash(reader.reset(moving.array(), 0, moving.size())), address - index + last, address);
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

    private Slab slab(int address) {
        return Objects.requireNonNull(slabs[address >>> INDEX_BITS]);
    }

    private static int address(int kind, int index) {
        if (index > INDEX_MASK) {
            throw new OutOfMemoryError("a shard has over " + INDEX_MASK + " objects of about one size");
        }
        return kind << INDEX_BITS | index;
    }
}
