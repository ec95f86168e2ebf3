package dev.weft.sim.check;

import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.world.Timeline;
import java.util.List;

/** Soon after the last write, no copy of any log has another shard's records. */
public final class NoGuestIsLeft {
    private static final long LIMIT_NANOS = 5 * Timeline.SECOND;

    private NoGuestIsLeft() {}

    /** Runs the cluster, which must be at rest, until that holds. */
    public static void await(Cluster cluster) {
        if (!cluster.timeline.runUntil(() -> withGuests(cluster).isEmpty(), LIMIT_NANOS)) {
            cluster.timeline.fail("Progress", withGuests(cluster) + " still have guests 5 s after the last write");
        }
    }

    private static List<Stack> withGuests(Cluster cluster) {
        return cluster.nodes.stream()
                .map(MemberHost::stack)
                .filter(stack -> stack != null && stack.shards != null && stack.shards.guestBytes() > 0)
                .toList();
    }
}
