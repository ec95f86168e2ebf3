package dev.weft.store.table;

import java.util.Arrays;

/** The hashes and addresses of the entries whose hashes share their top {@link #depth} bits. An address is never 0. */
final class Bucket {
    private static final int MAX_ENTRIES = 380;

    /** What the slots of a bucket take once it has been crowded. */
    static final int FULL_BYTES = 2 * Integer.highestOneBit(MAX_ENTRIES) * Long.BYTES;

    final int depth;

    /** Open addressing. A slot is 0, or an entry's hash above its address. At most three quarters are used. */
    private long[] slots;

    private int count;

    Bucket(int depth) {
        this(depth, 4);
    }

    private Bucket(int depth, int capacity) {
        this.depth = depth;
        this.slots = new long[capacity];
    }

    boolean crowded() {
        return count >= MAX_ENTRIES;
    }

    /** The first slot that has the hash, or -1. */
    int first(int hash) {
        return search(hash, hash);
    }

    /** The next slot with the same hash as that one, or -1. */
    int next(int slot) {
        return search(hash(slots[slot]), slot + 1);
    }

    /** The first step of a search, for {@link Lookahead}. */
    long touch(int hash) {
        return slots[hash & (slots.length - 1)];
    }

    int address(int slot) {
        return (int) slots[slot];
    }

    void setAddress(int slot, int address) {
        slots[slot] = entry(hash(slots[slot]), address);
    }

    /** No entry changes its slot. */
    void moved(int hash, int from, int to) {
        int slot = first(hash);
        while (address(slot) != from) {
            slot = next(slot);
        }
        setAddress(slot, to);
    }

    void add(int hash, int address) {
        if (++count * 4 > slots.length * 3) {
            long[] old = slots;
            slots = new long[old.length * 2];
            for (long entry : old) {
                if (entry != 0) {
                    place(entry);
                }
            }
        }
        place(entry(hash, address));
    }

    void remove(int slot) {
        count--;
        int mask = slots.length - 1;
        int hole = slot;
        for (int next = (hole + 1) & mask; slots[next] != 0; next = (next + 1) & mask) {
            if (((next - hash(slots[next])) & mask) >= ((next - hole) & mask)) {
                slots[hole] = slots[next];
                hole = next;
            }
        }
        slots[hole] = 0;
    }

    /** Two buckets that take this one's place, by the next bit of the hash. */
    Bucket[] split() {
        Bucket[] halves = {new Bucket(depth + 1, slots.length), new Bucket(depth + 1, slots.length)};
        for (long entry : slots) {
            if (entry != 0) {
                halves[hash(entry) >>> (31 - depth) & 1].add(hash(entry), (int) entry);
            }
        }
        return halves;
    }

    /** Each entry's hash above its address, in the order of the unsigned hashes. */
    long[] inHashOrder() {
        long[] order = new long[count];
        int next = 0;
        for (long entry : slots) {
            if (entry != 0) {
                order[next++] = entry ^ Long.MIN_VALUE;
            }
        }
        Arrays.sort(order);
        for (int i = 0; i < order.length; i++) {
            order[i] ^= Long.MIN_VALUE;
        }
        return order;
    }

    private int search(int hash, int from) {
        int mask = slots.length - 1;
        for (int slot = from & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
            if (hash(slots[slot]) == hash) {
                return slot;
            }
        }
        return -1;
    }

    private void place(long entry) {
        int slot = hash(entry) & (slots.length - 1);
        while (slots[slot] != 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = entry;
    }

    private static long entry(int hash, int address) {
        return (long) hash << 32 | Integer.toUnsignedLong(address);
    }

    private static int hash(long entry) {
        return (int) (entry >>> 32);
    }
}
