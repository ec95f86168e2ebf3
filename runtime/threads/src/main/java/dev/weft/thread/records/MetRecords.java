package dev.weft.thread.records;

/** The records that one walk has met, by shard and stamp. Emptying it takes one step. */
final class MetRecords {
    private static final int LEAST_SLOTS = 128;
    private static final int KEPT_SLOTS = 4096;
    private static final int SHARD_BITS = 24;

    /** Open addressing. A slot has a stamp, and then the number of its walk above a shard. */
    private long[] slots = new long[2 * LEAST_SLOTS];

    private long walk = 1;
    private int size;

    void clear() {
        walk++;
        size = 0;
        if (slots.length > 2 * KEPT_SLOTS) {
            slots = new long[2 * LEAST_SLOTS];
        }
    }

    /** False if it has met the record before. */
    boolean add(int shard, long stamp) {
        long[] table = slots;
        long tag = walk << SHARD_BITS | shard;
        int mask = table.length - 2;
        int slot = (int) (((stamp + shard * 0x632BE5ABL) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & mask;
        for (; table[slot + 1] >>> SHARD_BITS == walk; slot = (slot + 2) & mask) {
            if (table[slot] == stamp && table[slot + 1] == tag) {
                return false;
            }
        }
        table[slot] = stamp;
        table[slot + 1] = tag;
        if (4 * ++size > table.length) {
            grow();
        }
        return true;
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        size = 0;
        for (int slot = 0; slot < old.length; slot += 2) {
            if (old[slot + 1] >>> SHARD_BITS == walk) {
                var _ = add((int) old[slot + 1] & ((1 << SHARD_BITS) - 1), old[slot]);
            }
        }
    }
}
