package dev.weft.thread;

import dev.weft.membership.View;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;

/**
 * Finds the threads that an eviction kills, or that others say are dead, for {@link Fence}. There may be tens of
 * thousands, so the search goes in slices, between which interrupts and leases get through.
 *
 * <p>For a thread that has not been reached yet, it is as if the view or the message were late: the member reports
 * nothing until the search is over, and others refuse any call whose footprint names the evicted member.
 */
final class Casualties {
    private static final long SLICE_NANOS = 4 * Limits.MILLI;

    private record Notice(long from, Message.Dead message) {}

    private final Site site;
    private final ArrayDeque<Notice> notices = new ArrayDeque<>();
    private final ArrayDeque<Strand> unsearched = new ArrayDeque<>();
    private Collection<View.Member> members = List.of();
    private boolean sliceDue;

    Casualties(Site site) {
        this.site = site;
    }

    boolean areAllFound() {
        return unsearched.isEmpty() && notices.isEmpty();
    }

    void told(long from, Message.Dead message) {
        notices.add(new Notice(from, message));
        searchSoon();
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
            unsearched.clear();
            unsearched.addAll(site.strands.values());
            search();
        }
    }

    private void search() {
        long start = site.loop.nanoTime();
        while (!areAllFound() && site.loop.nanoTime() - start < SLICE_NANOS) {
            if (unsearched.isEmpty()) {
                Notice notice = notices.remove();
                site.fence.believe(notice.from, notice.message);
            } else {
                examine(unsearched.remove());
            }
        }
        searchSoon();
    }

    private void searchSoon() {
        if (!areAllFound() && !sliceDue) {
            sliceDue = true;
            site.loop.schedule(0, () -> {
                sliceDue = false;
                search();
                site.fence.checkSoon();
            });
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
