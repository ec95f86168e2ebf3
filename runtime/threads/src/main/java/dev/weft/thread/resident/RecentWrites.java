package dev.weft.thread.resident;

import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;

/** Guesses which objects of this node are hot, without keeping anything for each. Those of one shard share slots by hash. */
final class RecentWrites {
    private static final int SLOTS = 1024;

    /** Each write adds this much heat, and heat falls with the clock. So it builds up above 33 writes a second. */
    private static final long HEAT_OF_A_WRITE_NANOS = 30 * Limits.MILLI;

    private static final long HOT_NANOS = 150 * Limits.MILLI;
    private static final long MOST_HEAT_NANOS = 1_000 * Limits.MILLI;

    /** For each shard and slot, the time at which the slot's heat is gone. */
    private final Int2ObjectOpenHashMap<long[]> shards = new Int2ObjectOpenHashMap<>();

    void wrote(int shard, Ref ref, long now) {
        long[] slots = shards.get(shard);
        if (slots == null) {
            slots = new long[SLOTS];
            Arrays.fill(slots, now);
            shards.put(shard, slots);
        }
        int slot = slot(ref);
        slots[slot] = now + Math.min(Math.max(0, slots[slot] - now) + HEAT_OF_A_WRITE_NANOS, MOST_HEAT_NANOS);
    }

    boolean isHot(int shard, Ref ref, long now) {
        long[] slots = shards.get(shard);
        return slots != null && slots[slot(ref)] - now > HOT_NANOS;
    }

    private static int slot(Ref ref) {
        return (int) (ref.hash() >>> 12) & (SLOTS - 1);
    }
}
