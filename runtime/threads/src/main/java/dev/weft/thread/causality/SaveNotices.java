package dev.weft.thread.causality;

import dev.weft.loop.Loop;
import dev.weft.thread.base.Limits;
import dev.weft.thread.message.Deps;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells a peer when the records that a thread brought it have been saved or lost.
 *
 * <p>A member that sends a head with dependencies owes the receiver a <em>notice</em> of them. It learns their fate
 * from its own shards, and from the notices that it is owed in turn. So nobody asks a primary unless a notice is late,
 * and a node's traffic follows its calls, not the cluster's size.
 *
 * <p>A notice waits only for those that were owed before it, so notices cannot wait for each other in a ring.
 */
public final class SaveNotices {
    /** Far above a save's usual time, even on full machines. */
    private static final long SLOW_NANOS = 150 * Limits.MILLI;

    private static final class Notice {
        final long peer;
        final Deps deps;
        final long sinceNanos;

        /** This many of the first entries are known to be decided. */
        int decided;

        boolean markedSlow;

        Notice(long peer, Deps deps, long sinceNanos) {
            this.peer = peer;
            this.deps = deps;
            this.sinceNanos = sinceNanos;
        }
    }

    private final Loop loop;
    private final SaveTracker saveTracker;
    private final List<Notice> owed = new ArrayList<>();

    /**
     * For each notice that is owed, the shard and stamp of the first record that was last seen open. All are looked at
     * whenever there is news, and most must wait on, so they lie side by side.
     */
    private final LongArrayList awaited = new LongArrayList();

    private final Runnable sendDecided = this::sendDecided;

    private final LinkUse linkUse = new LinkUse();
    private boolean due;

    public SaveNotices(Loop loop, SaveTracker saveTracker) {
        this.loop = loop;
        this.saveTracker = saveTracker;
        saveTracker.onNews(this::heardNews);
    }

    /** A head leaves for the peer with these dependencies. */
    public void sent(long peer, Deps deps) {
        long now = loop.heldNanos();
        linkUse.headLeft(peer, now);
        if (!deps.isEmpty()) {
            Notice notice = new Notice(peer, deps, now);
            owed.add(notice);
            saveTracker.askUnlessExpected(deps, now);
            notice.decided = deps.first(saveTracker.open, 0);
            int entry = Math.min(notice.decided, deps.size() - 1);
            awaited.add(deps.shard(entry));
            awaited.add(deps.stamp(entry));
            if (notice.decided == deps.size()) {
                heardNews();
            }
        }
    }

    /** Whether a notice to the peer would probably need a packet of its own. */
    boolean isQuiet(long peer) {
        return linkUse.isQuiet(peer, loop.heldNanos());
    }

    private void heardNews() {
        if (!due && !owed.isEmpty()) {
            due = true;
            loop.atBatchEnd(sendDecided);
        }
    }

    private void sendDecided() {
        due = false;
        int kept = 0;
        for (int i = 0; i < owed.size(); i++) {
            int shard = (int) awaited.getLong(2 * i);
            long stamp = awaited.getLong(2 * i + 1);
            if (!saveTracker.open.keeps(shard, stamp)) {
                Notice notice = owed.get(i);
                notice.decided = notice.deps.first(saveTracker.open, notice.decided);
                if (notice.decided == notice.deps.size()) {
                    saveTracker.tell(notice.peer, notice.deps);
                    continue;
                }
                shard = notice.deps.shard(notice.decided);
                stamp = notice.deps.stamp(notice.decided);
            }
            if (kept < i) {
                owed.set(kept, owed.get(i));
            }
            awaited.set(2 * kept, shard);
            awaited.set(2 * kept + 1, stamp);
            kept++;
        }
        owed.subList(kept, owed.size()).clear();
        awaited.size(2 * kept);
    }

    public boolean isIdle() {
        return owed.isEmpty();
    }

    /** A late notice goes with what is known. Its receiver asks about the rest if it needs to. */
    public void tick() {
        long now = loop.nanoTime();
        int late = 0;
        for (int i = 0; i < owed.size() && now - owed.get(i).sinceNanos > SLOW_NANOS; i++) {
            Notice notice = owed.get(i);
            if (!notice.markedSlow) {
                notice.markedSlow = true;
                saveTracker.markSlow(notice.deps);
            }
            if (now - notice.sinceNanos > ExpectedNotices.LATE_NANOS) {
                late++;
                saveTracker.tell(notice.peer, notice.deps);
                saveTracker.askAbout(notice.deps);
            }
        }
        owed.subList(0, late).clear();
        awaited.removeElements(0, 2 * late);
    }
}
