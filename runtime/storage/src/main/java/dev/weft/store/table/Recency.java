package dev.weft.store.table;

/**
 * Says where in a {@link Bucket} the entries above a version can be. The hashes fall into groups of about four entries, and it keeps the highest
 * version that each has had. Those are only upper bounds, so a removal or a split needs no work. It is derived, and so no part of any format.
 */
final class Recency {
    static final int GROUPS = Long.SIZE;

    /** A group's hashes begin their searches in so many neighbouring slots. */
    static final int SLOTS_OF_A_GROUP = 8;

    static final int BYTES = (GROUPS + 6) * Long.BYTES;

    private final long[] groups = new long[GROUPS];
    private long highest;

    static int group(int hash) {
        return (hash >>> 3) & (GROUPS - 1);
    }

    /** Entries that are loaded or rescued come in no order. */
    void wrote(int hash, long version) {
        if (version > highest) {
            highest = version;
            groups[group(hash)] = version;
        } else {
            groups[group(hash)] = Math.max(groups[group(hash)], version);
        }
    }

    void inherit(Recency parent) {
        System.arraycopy(parent.groups, 0, groups, 0, GROUPS);
        highest = parent.highest;
    }

    /** A bit for each group that may have an entry above that version. */
    long groupsAbove(long version) {
        long bits = 0;
        if (highest > version) {
            for (int group = 0; group < GROUPS; group++) {
                bits |= groups[group] > version ? 1L << group : 0;
            }
        }
        return bits;
    }
}
