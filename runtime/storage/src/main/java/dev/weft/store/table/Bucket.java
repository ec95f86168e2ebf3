package dev.weft.store.table;

import java.util.Arrays;

/** The hashes and addresses of the entries whose hashes share their top {@link #depth} bits. An address is never 0. */
final class Bucket {
    private static final int MAX_ENTRIES = 380;
    private static final int BIN_BITS = 8;

    /** What a bucket takes once it has been crowded. */
    static final int FULL_BYTES = 2 * Integer.highestOneBit(MAX_ENTRIES) * Long.BYTES + Recency.BYTES;

    final int depth;
    final Recency recency = new Recency();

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
        halves[0].recency.inherit(recency);
        halves[1].recency.inherit(recency);
        return halves;
    }

    /**
     * Each entry's hash above its address, in the order of the unsigned hashes. Hashes are spread evenly, so dealing them into bins
     * nearly sorts them. The JDK's sort is slower, and so large that compiling it under load stalls a node.
     */
    long[] inHashOrder() {
        int[] ends = binStarts();
        long[] order = new long[count];
        for (long entry : slots) {
            if (entry != 0) {
                insert(entry, order, ends[bin(entry)]++);
            }
        }
        return order;
    }

    /** As {@link #inHashOrder()}, for the entries of those {@linkplain Recency groups}. It looks at few others. */
    long[] inHashOrder(long groups) {
        if (groups == -1L) {
            return inHashOrder();
        }
        long[] order = new long[Math.min(count, Recency.SLOTS_OF_A_GROUP * Long.bitCount(groups))];
        int found = 0;
        int mask = slots.length - 1;
        for (long left = groups; left != 0; left &= left - 1) {
            int group = Long.numberOfTrailingZeros(left);
            int first = (group * Recency.SLOTS_OF_A_GROUP) & mask;
            for (; first <= mask; first += Recency.GROUPS * Recency.SLOTS_OF_A_GROUP) {
                for (int step = 0; step <= mask; step++) {
                    long entry = slots[(first + step) & mask];
                    if (entry == 0 && step >= Recency.SLOTS_OF_A_GROUP - 1) {
                        break;
                    }
                    if (entry != 0 && Recency.group(hash(entry)) == group && beginsNear(entry, first)) {
                        order = found < order.length ? order : Arrays.copyOf(order, 2 * found);
                        insert(entry, order, found++);
                    }
                }
            }
        }
        return Arrays.copyOf(order, found);
    }

    private boolean beginsNear(long entry, int firstSlot) {
        return (hash(entry) & (slots.length - 1) & -Recency.SLOTS_OF_A_GROUP) == firstSlot;
    }

    private int[] binStarts() {
        int[] starts = new int[(1 << BIN_BITS) + 1];
        for (long entry : slots) {
            if (entry != 0) {
                starts[bin(entry) + 1]++;
            }
        }
        for (int bin = 1; bin < starts.length; bin++) {
            starts[bin] += starts[bin - 1];
        }
        return starts;
    }

    private int bin(long entry) {
        return hash(entry) << depth >>> (Integer.SIZE - BIN_BITS);
    }

    /** The entry stays within its bin, since each place before that is empty or has a lower hash. */
    private static void insert(long entry, long[] order, int binEnd) {
        int at = binEnd;
        for (; at > 0 && Long.compareUnsigned(order[at - 1], entry) > 0; at--) {
            order[at] = order[at - 1];
        }
        order[at] = entry;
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
