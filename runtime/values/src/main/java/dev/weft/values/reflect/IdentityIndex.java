package dev.weft.values.reflect;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Numbers objects by identity, in order of arrival. A short list is searched, since a first identity hash is slow. */
public final class IdentityIndex {
    private static final int SEARCHED = 24;
    private static final int FIRST_INDEX = 128;

    private Object[] items = new Object[4];
    private int size;

    /**
     * Open addressing, at most half full: an identity hash in the high half and 1 + a number in the low. Unlike an
     * IdentityHashMap, it grows without visiting the objects, and scatters no references for the collector to track.
     */
    private long @Nullable [] index;

    /** The number that the item had, or -1 if it got the next one just now. */
    public int numberOrAdd(Object item) {
        long[] table = index;
        int known = table == null ? search(item) : findOrEnter(table, item, size);
        if (known >= 0) {
            return known;
        }
        if (size == items.length) {
            items = Arrays.copyOf(items, size * 4);
        }
        items[size++] = item;
        if (table == null && size == SEARCHED) {
            index = new long[FIRST_INDEX];
            for (int i = 0; i < size; i++) {
                findOrEnter(index, items[i], i);
            }
        } else if (table != null && 2 * size > table.length) {
            index = grown(table);
        }
        return -1;
    }

    /** The item's number, which it gets now if it had none. From then on it has an identity hash. */
    public int number(Object item) {
        int known = numberOrAdd(item);
        var _ = System.identityHashCode(item);
        return known >= 0 ? known : size - 1;
    }

    /** The item's number, or -1. */
    public int find(Object item) {
        long[] table = index;
        return table == null ? search(item) : findOrEnter(table, item, -1);
    }

    private int search(Object item) {
        for (int i = 0; i < size; i++) {
            if (items[i] == item) {
                return i;
            }
        }
        return -1;
    }

    private int findOrEnter(long[] table, Object item, int number) {
        int hash = System.identityHashCode(item);
        int at = hash & (table.length - 1);
        for (; table[at] != 0; at = (at + 1) & (table.length - 1)) {
            if ((int) (table[at] >>> 32) == hash && items[(int) table[at] - 1] == item) {
                return (int) table[at] - 1;
            }
        }
        if (number >= 0) {
            table[at] = (long) hash << 32 | (number + 1);
        }
        return -1;
    }

    private static long[] grown(long[] table) {
        long[] larger = new long[2 * table.length];
        for (long entry : table) {
            if (entry != 0) {
                int at = (int) (entry >>> 32) & (larger.length - 1);
                while (larger[at] != 0) {
                    at = (at + 1) & (larger.length - 1);
                }
                larger[at] = entry;
            }
        }
        return larger;
    }

    /** Forgets the items that came after the first so many. */
    public void truncate(int count) {
        while (size > count) {
            if (index != null) {
                removeLast(index);
            }
            items[--size] = null;
        }
    }

    /** Entries that had to pass its place move up. */
    private void removeLast(long[] table) {
        int mask = table.length - 1;
        int hole = System.identityHashCode(items[size - 1]) & mask;
        while ((int) table[hole] != size) {
            hole = (hole + 1) & mask;
        }
        for (int at = (hole + 1) & mask; table[at] != 0; at = (at + 1) & mask) {
            if (((at - (int) (table[at] >>> 32)) & mask) >= ((at - hole) & mask)) {
                table[hole] = table[at];
                hole = at;
            }
        }
        table[hole] = 0;
    }

    /** Forgets all, and keeps only a short list's room. */
    public void clear() {
        if (index == null) {
            Arrays.fill(items, 0, size, null);
        } else {
            items = new Object[4];
            index = null;
        }
        size = 0;
    }

    /** A copy of the items, by number. */
    public Object[] toArray() {
        return Arrays.copyOf(items, size);
    }

    public int size() {
        return size;
    }

    public List<Object> items() {
        return Arrays.asList(items).subList(0, size);
    }
}
