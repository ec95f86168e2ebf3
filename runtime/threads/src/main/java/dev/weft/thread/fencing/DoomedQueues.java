package dev.weft.thread.fencing;

import dev.weft.model.Ref;
import dev.weft.placement.ShardMap;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Fails a long queue for a monitor together, when its holders die one after another while a shard lacks its quorum. Each would
 * otherwise take its turn only to call that shard, and the last would have its error long after 5 s (P6). Some that would not
 * have called it fail too.
 */
final class DoomedQueues {
    /** A shorter queue is worked off in well under a second, so each of its threads gets its chance. */
    private static final int LONG_QUEUE = 32;

    private static final int DEAD_HOLDERS = 8;
    private static final long WITHIN_NANOS = 1_000 * Limits.MILLI;

    private final LocalMember local;

    /** Of the monitors with long queues, in the present period. */
    private final Map<Ref, Integer> deadHolders = new HashMap<>();

    DoomedQueues(LocalMember local) {
        this.local = local;
    }

    /** Comes before the monitor passes on. */
    void holderDied(ResidentObject resident) {
        if (resident.queueLength() < LONG_QUEUE) {
            return;
        }
        if (deadHolders.isEmpty()) {
            local.loop.schedule(WITHIN_NANOS, deadHolders::clear);
        }
        if (deadHolders.merge(resident.ref, 1, Integer::sum) % DEAD_HOLDERS == 0) {
            ShardMap map = local.view().shards();
            IntStream.range(0, map.count())
                    .filter(map::lacksQuorum)
                    .findFirst()
                    .ifPresent(shard -> failQueue(resident, shard));
        }
    }

    private void failQueue(ResidentObject resident, int shard) {
        String reason = "it queued for " + resident.ref + ", whose holders fail one after another while shards such as "
                + shard + " cannot be served with so few intact copies";
        new SlicedScan<ThreadSegment>(local.loop, segment -> failIfQueued(segment, resident, reason), () -> {})
                .run(resident.queued(resident.queueLength()));
    }

    private static void failIfQueued(ThreadSegment segment, ResidentObject resident, String reason) {
        if (segment.awaitedMonitor() == resident) {
            segment.kill(reason);
        }
    }
}
