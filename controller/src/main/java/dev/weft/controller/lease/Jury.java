package dev.weft.controller.lease;

import dev.weft.controller.quorum.PeerMessage.Testimony;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** The testimonies of the controllers that have caught up, and what a majority of all the controllers agree on. */
record Jury(List<Testimony> testimonies, int majority) {
    Set<Long> quiet() {
        return agreed(Testimony::quiet);
    }

    Set<Long> silent() {
        return agreed(Testimony::silent);
    }

    /**
     * Whether an evicted member's lease is over. A lease needs a majority's grants; this majority has applied the
     * eviction, so it grants no more, and its last grants have run out.
     */
    boolean isLeaseOver(long incarnation, long evictedAt) {
        return testimonies.stream()
                        .filter(testimony -> testimony.epoch() >= evictedAt
                                && !testimony.leased().contains(incarnation))
                        .count()
                >= majority;
    }

    private Set<Long> agreed(Function<Testimony, List<Long>> claim) {
        Map<Long, Integer> votes = new TreeMap<>();
        testimonies.forEach(
                testimony -> claim.apply(testimony).forEach(member -> votes.merge(member, 1, Integer::sum)));
        votes.values().removeIf(count -> count < majority);
        return votes.keySet();
    }
}
