package dev.weft.thread;

import dev.weft.membership.View;
import java.util.Collection;
import java.util.List;

/**
 * Finds the threads that an eviction kills, or that others say are dead, for {@link Fence}. There may be tens of
 * thousands, so the search goes in {@link Slices}.
 *
 * <p>For a thread that has not been reached yet, it is as if the view or the message were late: the member reports
 * nothing until the search is over, and others refuse any call whose footprint names the evicted member.
 */
final class Casualties {
    private record Notice(long from, Message.Dead message) {}

    private final Site site;
    private final Slices<Notice> notices;
    private final Slices<Strand> search;
    private Collection<View.Member> members = List.of();

    Casualties(Site site, Fence fence) {
        this.site = site;
        notices = new Slices<>(site, notice -> fence.believe(notice.from, notice.message), fence::checkSoon);
        search = new Slices<>(site, this::examine, fence::checkSoon);
    }

    boolean areAllFound() {
        return !search.isUnderWay() && !notices.isUnderWay();
    }

    void told(long from, Message.Dead message) {
        notices.add(new Notice(from, message));
    }

    /** Whether a member has gone since the last view. */
    boolean anyGone() {
        return members.stream().anyMatch(member -> site.isGone(member.incarnation()));
    }

    /** A thread comes here only with a view that has all of its members, so only one that was in a view can be lost. */
    void viewChanged(View view, boolean fenced) {
        boolean anyGone = anyGone();
        members = view.members();
        if (anyGone && fenced) {
            site.trouble.noteFault();
            site.trouble.noteLoss();
            search.clear();
            search.run(site.strands.values());
        }
    }

    private void examine(Strand strand) {
        if (site.strands.get(strand.id) != strand) {
            return;
        }
        long gone = goneFrom(strand);
        if (gone != 0) {
            site.fence.lost(strand, gone);
        } else if (strand.head) {
            site.fence.checkAnchors(strand);
        }
    }

    private long goneFrom(Strand strand) {
        for (Strand.Outcall call = strand.outcall; call != null; call = call.outer) {
            if ((call.reply == null || call.enters) && site.isGone(call.target)) {
                return call.target;
            }
        }
        return site.fence.goneFrom(strand.footprint);
    }
}
