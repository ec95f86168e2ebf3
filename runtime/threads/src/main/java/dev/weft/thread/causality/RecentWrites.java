package dev.weft.thread.causality;

import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * The newest record of each object of this node, and whether the object is hot, without keeping anything for each
 * object. Objects of one shard share slots by hash. That can only name a later record of the same log, which is safe.
 */
final class RecentWrites {
    private static final int SLOTS = 1024;

    /** Each write adds this much heat, and heat falls with the clock. So it builds up above 33 writes a second. */
    private static final long HEAT_OF_A_WRITE_NANOS = 30 * Limits.MILLI;

    private static final long HOT_NANOS = 150 * Limits.MILLI;
    private static final long MOST_HEAT_NANOS = 1_000 * Limits.MILLI;

    /** For each shard and slot: a stamp or 0, and the time at which the slot's heat is gone. */
    private final Int2ObjectOpenHashMap<long[]> shards = new Int2ObjectOpenHashMap<>();

    void wrote(int shard, Ref ref, long stamp, long now) {
        long[] slots = shards.get(shard);
        if (slots == null) {
            slots = new long[2 * SLOTS];
            shards.put(shard, slots);
        }
        int slot = slot(ref);
        slots[slot + 1] = now + Math.min(heat(slots, slot, now) + HEAT_OF_A_WRITE_NANOS, MOST_HEAT_NANOS);
        slots[slot] = stamp;
    }

    /** A stamp that is not below the object's newest since this node began to serve the shard, or 0. */
    long stamp(int shard, Ref ref) {
        long[] slots = shards.get(shard);
        return slots == null ? 0 : slots[slot(ref)];
    }

    boolean isHot(int shard, Ref ref, long now) {
        long[] slots = shards.get(shard);
        return slots != null && heat(slots, slot(ref), now) > HOT_NANOS;
    }

    /** A service starts with everything saved, and the stamps of an earlier one may have been lost. */
    void forget(int shard) {
        shards.remove(shard);
    }

    private static long heat(long[] slots, int slot, long now) {
        return slots[slot] == 0 ? 0 : Math.max(0, slots[slot + 1] - now);
    }

    private static int slot(Ref ref) {
        return 2 * ((int) (ref.hash() >>> 12) & (SLOTS - 1));
    }
}
