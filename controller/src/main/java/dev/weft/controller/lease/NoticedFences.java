package dev.weft.controller.lease;

import dev.weft.controller.state.ClusterState;
import dev.weft.controller.state.Registration;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the newest fence that every node has noticed, from their renewals. Nothing can make that untrue again, so one
 * controller's word is enough, and it needs no log.
 */
final class NoticedFences {
    private final Map<Long, Long> byNode = new HashMap<>();
    private long byAll;

    long byAll() {
        return byAll;
    }

    /** Returns whether that is news. */
    boolean heard(long node, long epoch) {
        if (epoch <= noticedBy(node)) {
            return false;
        }
        byNode.put(node, epoch);
        return true;
    }

    /** Returns whether {@link #byAll} has risen. */
    boolean advance(ClusterState state) {
        long least = state.view().fenceEpoch();
        for (Registration member : state.members()) {
            if (member.profile().isNode()) {
                least = Math.min(least, noticedBy(member.incarnation()));
            }
            if (least <= byAll) {
                return false;
            }
        }
        byAll = least;
        byNode.keySet().removeIf(node -> state.member(node) == null);
        return true;
    }

    /** An incarnation is the epoch of its join, and it has no thread from before that. */
    private long noticedBy(long node) {
        return byNode.getOrDefault(node, node);
    }
}
