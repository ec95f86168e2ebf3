package dev.weft.thread.deadline;

import dev.weft.loop.Loop;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.state.Monitor;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;

/**
 * While a shard lacks its quorum, threads that queue behind a dead holder count as waiting for it. So their deadlines run
 * together. Each would otherwise meet the outage only in its turn, which along nested monitors comes long after 5 s (P6).
 * The loss of one node never does this, however slow its failover is.
 */
final class StalledQueues {
    /** A queue that moves faster than this keeps no error back. */
    private static final long QUEUED_NANOS = 500 * Limits.MILLI;

    private final Loop loop;
    private final Outages outages;
    private final ObjIntConsumer<ThreadSegment> waitsFor;
    private final SlicedScan<ThreadSegment> scan;

    /** The monitors whose holder is dead, or has died since the last scan. */
    private final Set<ResidentObject> monitors = new LinkedHashSet<>();

    /** Such a shard, as of the present scan's start. */
    private int shard = Outages.NO_SHARD;

    StalledQueues(Loop loop, Outages outages, ObjIntConsumer<ThreadSegment> waitsFor) {
        this.loop = loop;
        this.outages = outages;
        this.waitsFor = waitsFor;
        scan = new SlicedScan<>(loop, this::examine, () -> {});
    }

    void died(ThreadSegment holder) {
        for (ResidentObject held = holder.heldMonitor(); held != null; held = held.heldBelow()) {
            if (held.queueLength() > 0 || outages.anyLackingQuorum() != Outages.NO_SHARD) {
                monitors.add(held);
            }
        }
    }

    boolean isEmpty() {
        return monitors.isEmpty();
    }

    void tick() {
        if (monitors.isEmpty() || scan.isUnderWay()) {
            return;
        }
        shard = outages.anyLackingQuorum();
        if (shard != Outages.NO_SHARD) {
            List<ThreadSegment> queued = new ArrayList<>();
            monitors.forEach(monitor -> queued.addAll(monitor.queued(monitor.queueLength())));
            scan.run(queued);
        }
        monitors.removeIf(
                monitor -> monitor.holder() == null || !monitor.holder().isDead());
    }

    private void examine(ThreadSegment segment) {
        if (segment.place() == Monitor.Place.QUEUED
                && !segment.isDead()
                && loop.heldNanos() - segment.awaitingSinceNanos() > QUEUED_NANOS) {
            waitsFor.accept(segment, shard);
        }
    }
}
