package dev.weft.controller.lease;

import dev.weft.controller.quorum.PeerMessage.SuspicionReport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The suspicion reports of the controllers that have caught up, and what a majority of all the controllers agree on. */
record SuspicionQuorum(List<SuspicionReport> reports, int majority) {
    Set<Long> quiet() {
        return agreed(SuspicionReport::quiet);
    }

    Set<Long> silent() {
        return agreed(SuspicionReport::silent);
    }

    /**
     * The silent, and the stranded: those that one controller calls silent while another is away, so that no majority answers them. They would
     * wait without a lease for as long as that lasts, and so would their shards.
     */
    Set<Long> silentOrStranded() {
        Set<Long> stranded = agreed(report -> Stream.concat(report.silent().stream(), report.lapsed().stream())
                .distinct()
                .toList());
        stranded.retainAll(
                reports.stream().flatMap(report -> report.silent().stream()).collect(Collectors.toSet()));
        return stranded;
    }

    /**
     * Whether an evicted member's lease is over. A lease needs a majority's grants; this majority has applied the
     * eviction, so it grants no more, and its last grants have run out.
     */
    boolean isLeaseOver(long incarnation, long evictedAt) {
        return reports.stream()
                        .filter(suspicionReport -> suspicionReport.epoch() >= evictedAt
                                && !suspicionReport.leased().contains(incarnation))
                        .count()
                >= majority;
    }

    private Set<Long> agreed(Function<SuspicionReport, List<Long>> claim) {
        Map<Long, Integer> votes = new TreeMap<>();
        reports.forEach(suspicionReport ->
                claim.apply(suspicionReport).forEach(member -> votes.merge(member, 1, Integer::sum)));
        votes.values().removeIf(count -> count < majority);
        return votes.keySet();
    }
}
