package dev.weft.controller.lease;

import dev.weft.controller.state.ClusterState;
import dev.weft.controller.state.Registration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Finds the newest fence that every node has noticed, from their renewals. Nothing can make that untrue again, so one
 * controller's word is enough, and it needs no log.
 *
 * <p>An evicted node that has not heard of its eviction runs on until its lease is over. One alone can save nothing, since
 * the other copies have noticed. Two can, so no fence is noticed while two evicted members may still run.
 */
final class NoticedFences {
    private final Map<Long, Long> byNode = new HashMap<>();
    private final Watch watch;
    private final Supplier<SuspicionQuorum> quorum;

    /** The fences after {@link #byAll} that this controller has applied. */
    private final TreeSet<Long> fences = new TreeSet<>();

    private long byAll;

    NoticedFences(Watch watch, Supplier<SuspicionQuorum> quorum) {
        this.watch = watch;
        this.quorum = quorum;
    }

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
        if (least > byAll) {
            fences.add(least);
        }
        for (Registration member : state.members()) {
            if (member.profile().isNode()) {
                least = Math.min(least, noticedBy(member.incarnation()));
            }
            if (least <= byAll) {
                return false;
            }
        }
        // Each rise is a message to every member, and an epoch between two fences would tell them nothing new.
        least = Objects.requireNonNullElse(fences.floor(least), byAll);
        if (least <= byAll || mayEvictedSave(state)) {
            return false;
        }
        byAll = least;
        fences.headSet(least, true).clear();
        byNode.keySet().removeIf(node -> state.member(node) == null);
        return true;
    }

    private boolean mayEvictedSave(ClusterState state) {
        Map<Long, Long> evicted = state.leaseWaits();
        if (evicted.isEmpty()) {
            return false;
        }
        SuspicionQuorum present = quorum.get();
        Set<Long> givenUp = watch.givenUp();
        int running = 0;
        for (Map.Entry<Long, Long> eviction : evicted.entrySet()) {
            long member = eviction.getKey();
            boolean mayRun = !givenUp.contains(member) && !present.isLeaseOver(member, eviction.getValue());
            if (mayRun && (member == ClusterState.EARLIER_ERAS || ++running > 1)) {
                return true;
            }
        }
        return false;
    }

    /** An incarnation is the epoch of its join, and it has no thread from before that. */
    private long noticedBy(long node) {
        return byNode.getOrDefault(node, node);
    }
}
