package dev.weft.thread;

import dev.weft.membership.View;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the threads that an eviction kills, for {@link Fence}. There may be tens of thousands, so the search goes in
 * {@link Slices}.
 *
 * <p>For a thread that has not been reached yet, it is as if the view were late: the member does not report that epoch
 * until the search is over, and others refuse any call whose footprint names the evicted member.
 */
final class Casualties {
    private final Site site;
    private final Strands strands;
    private final Fence fence;
    private final Slices<Strand> search;

    /** Why each member went that the search has met. */
    private final Map<Long, String> reasons = new HashMap<>();

    private Collection<View.Member> members = List.of();
    private long searchedEpoch;

    Casualties(Site site, Strands strands, Fence fence) {
        this.site = site;
        this.strands = strands;
        this.fence = fence;
        search = new Slices<>(site.loop, this::examine, this::searchEnded);
    }

    /** Every thread here that the fences up to this epoch kill has been declared dead. */
    long searchedEpoch() {
        return searchedEpoch;
    }

    /**
     * Returns whether a member has gone. A thread comes here only with a view that has all of its members, so only one
     * that was in a view can be lost.
     */
    boolean viewChanged(View view) {
        boolean anyGone = members.stream().anyMatch(member -> site.isGone(member.incarnation()));
        members = view.members();
        if (view.fenceEpoch() != searchedEpoch) {
            if (anyGone) {
                search.clear();
                search.run(strands.values());
            } else if (!search.isUnderWay()) {
                searchEnded();
            }
        }
        return anyGone;
    }

    private void searchEnded() {
        searchedEpoch = site.view().fenceEpoch();
        reasons.clear();
        fence.report();
    }

    private void examine(Strand strand) {
        if (strands.get(strand.id) != strand) {
            return;
        }
        if (strand.death != null) {
            fence.lostAfterDeath(strand);
            return;
        }
        long gone = goneFrom(strand);
        if (gone != 0) {
            fence.lost(strand, gone, reasons.computeIfAbsent(gone, site.view()::describeGone));
        } else if (strand.hasHead()) {
            fence.checkAnchors(strand);
        }
    }

    private long goneFrom(Strand strand) {
        long named = fence.goneFrom(strand.footprint);
        if (named != 0) {
            return named;
        }
        for (Echo.Callee callee : DeadThread.callees(strand)) {
            if (site.isGone(callee.member())) {
                return callee.member();
            }
        }
        return 0;
    }
}
