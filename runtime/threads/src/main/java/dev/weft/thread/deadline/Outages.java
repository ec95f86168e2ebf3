package dev.weft.thread.deadline;

import dev.weft.membership.Timing;
import dev.weft.placement.ShardMap;
import dev.weft.thread.base.Limits;
import dev.weft.thread.message.OutageLength;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/** How long each shard has been out of service, as far as this member's views show. */
final class Outages {
    /** A call that has waited for longer than this has little of its time left. */
    private static final long LENGTHY_NANOS = 1_500 * Limits.MILLI;

    /** When this member first saw each shard as it is now. */
    private Int2LongOpenHashMap recovering = new Int2LongOpenHashMap();

    private Int2LongOpenHashMap withoutQuorum = new Int2LongOpenHashMap();

    /** When a lengthy recovery last ended. */
    private long recoveredNanos;

    Outages(long now) {
        recoveredNanos = now - Limits.FAULT_TIMEOUT_NANOS;
    }

    void viewChanged(ShardMap map, long now) {
        Int2LongOpenHashMap wasRecovering = recovering;
        Int2LongOpenHashMap wasWithoutQuorum = withoutQuorum;
        recovering = new Int2LongOpenHashMap();
        withoutQuorum = new Int2LongOpenHashMap();
        for (int shard = 0; shard < map.count(); shard++) {
            if (map.isRecovering(shard)) {
                recovering.put(shard, wasRecovering.getOrDefault(shard, now));
            } else if (now - wasRecovering.getOrDefault(shard, now) > LENGTHY_NANOS) {
                recoveredNanos = now;
            }
            if (map.lacksQuorum(shard)) {
                withoutQuorum.put(shard, wasWithoutQuorum.getOrDefault(shard, now));
            }
        }
    }

    /** Whether calls that waited long for a shard may be under way again, and close to their limit. */
    boolean isJustOver(long now) {
        return now - recoveredNanos < Limits.FAULT_TIMEOUT_NANOS - LENGTHY_NANOS;
    }

    /**
     * The fault may have struck a lease before the view showed it. A failover that has the copies it needs gets that
     * time as well, since it will probably serve the call.
     */
    OutageLength length(int shard, long now) {
        if (now - recovering.getOrDefault(shard, now) > Limits.FAULT_TIMEOUT_NANOS
                || now - withoutQuorum.getOrDefault(shard, now) > Limits.FAULT_TIMEOUT_NANOS - Timing.LEASE_WAIT) {
            return OutageLength.LONG;
        }
        return recovering.containsKey(shard) || withoutQuorum.containsKey(shard)
                ? OutageLength.SHORT
                : OutageLength.NONE;
    }
}
