package dev.weft.thread.deadline;

import dev.weft.placement.Layout;
import dev.weft.placement.ShardMap;
import dev.weft.thread.base.Limits;
import dev.weft.thread.message.OutageLength;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;

/** How long each shard has been out of service, as far as this member's views show. */
final class Outages {
    static final int NO_SHARD = -1;

    /** A call that has waited for longer than this has little of its time left. */
    private static final long LENGTHY_NANOS = 1_500 * Limits.MILLI;

    /** The time limit runs from the fault, which a view shows late. The threads that queue behind a doomed one need time too. */
    private static final long LONG_NANOS = Limits.FAULT_TIMEOUT_NANOS - 700 * Limits.MILLI;

    /** When this member first saw each shard as it is now. */
    private final Int2LongOpenHashMap recovering = new Int2LongOpenHashMap();

    private final BitSet lackingQuorum = new BitSet();
    private ShardMap map = Layout.EMPTY;
    private boolean anyLogIsUnreadable;

    /** When a lengthy recovery last ended. */
    private long recoveredNanos;

    Outages(long now) {
        recoveredNanos = now - Limits.FAULT_TIMEOUT_NANOS;
    }

    void viewChanged(ShardMap now, long nanos) {
        for (int shard : Layout.changedBetween(map, now)) {
            if (now.isRecovering(shard)) {
                recovering.putIfAbsent(shard, nanos);
            } else if (recovering.containsKey(shard) && nanos - recovering.remove(shard) > LENGTHY_NANOS) {
                recoveredNanos = nanos;
            }
            lackingQuorum.set(shard, now.lacksQuorum(shard));
        }
        map = now;
        anyLogIsUnreadable = lackingQuorum.stream().anyMatch(recovering::containsKey);
    }

    /** Whether the shard lacks its quorum, or is closed while a log that may have its records does. */
    boolean awaitsANode(int shard) {
        return lackingQuorum.get(shard) || (anyLogIsUnreadable && recovering.containsKey(shard) && map.isClosed(shard));
    }

    /** Any shard that lacks its quorum, or {@link #NO_SHARD}. */
    int anyLackingQuorum() {
        return lackingQuorum.nextSetBit(0);
    }

    static String whyUnserved(int shard) {
        return "it needs shard " + shard + ", which cannot be served with so few intact copies";
    }

    /** Whether calls that waited long for a shard may be under way again, and close to their limit. */
    boolean isJustOver(long now) {
        return now - recoveredNanos < Limits.FAULT_TIMEOUT_NANOS - LENGTHY_NANOS;
    }

    /** A failover that has the copies it needs gets most of the time limit, since it will probably serve the call. */
    OutageLength length(int shard, long now) {
        if (awaitsANode(shard) || now - recovering.getOrDefault(shard, now) > LONG_NANOS) {
            return OutageLength.LONG;
        }
        return recovering.containsKey(shard) ? OutageLength.SHORT : OutageLength.NONE;
    }
}
