package dev.weft.thread;

import dev.weft.loop.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the news of saves after the threads. Whoever hands a head with open dependencies to a peer owes that peer a
 * notice once they are decided, and learns their fate from its own shards and from the notices that it is owed. So
 * nobody asks a primary unless a notice is late, and a node's traffic follows its calls, not the cluster's size.
 *
 * <p>A notice waits only for those that were owed before it, so notices cannot wait for each other in a ring.
 */
final class SaveNotices {
    /** A link that has carried a head this recently is likely to carry another, with which a notice shares a packet. */
    private static final long BUSY_NANOS = 20 * Limits.MILLI;

    /** Heads this close together are probably one caller's loop. */
    private static final long BURST_NANOS = 2 * Limits.MILLI;

    /** Over how many heads the share that found a busy link is averaged. */
    private static final double RECENT_HEADS = 64;

    /** Far above a save's usual time, even on full machines. */
    private static final long SLOW_NANOS = 150 * Limits.MILLI;

    private static final int LINK_SLOTS = 1024;

    private static final class Notice {
        final long peer;
        final Deps deps;
        final long sinceNanos;

        /** This many of the first entries are known to be decided. */
        int decided;

        Notice(long peer, Deps deps, long sinceNanos) {
            this.peer = peer;
            this.deps = deps;
            this.sinceNanos = sinceNanos;
        }
    }

    private final Loop loop;
    private final Ledger ledger;
    private final List<Notice> owed = new ArrayList<>();
    private final Runnable sendDecided = this::sendDecided;

    /** When a head last left for a peer. Peers share slots by hash, since only speed depends on it. */
    private final long[] lastSentNanos = new long[LINK_SLOTS];

    private double busyShare;
    private boolean due;

    SaveNotices(Loop loop, Ledger ledger) {
        this.loop = loop;
        this.ledger = ledger;
        ledger.onNews(this::heardNews);
    }

    /** A head leaves for the peer with these dependencies. */
    void sent(long peer, Deps deps) {
        long now = loop.nanoTime();
        busyShare += ((wasUsedWithin(peer, now, BUSY_NANOS) ? 1 : 0) - busyShare) / RECENT_HEADS;
        lastSentNanos[slot(peer)] = now;
        if (!deps.isEmpty()) {
            owed.add(new Notice(peer, deps, now));
            ledger.askUnlessExpected(deps, now);
            if (!deps.any(ledger.open)) {
                heardNews();
            }
        }
    }

    /** False if this member's heads mostly take a few busy links, or if one has only just taken this. */
    boolean isQuiet(long peer) {
        return busyShare < 0.75 && !wasUsedWithin(peer, loop.nanoTime(), BURST_NANOS);
    }

    private boolean wasUsedWithin(long peer, long now, long nanos) {
        long last = lastSentNanos[slot(peer)];
        return last != 0 && now - last < nanos;
    }

    private static int slot(long peer) {
        return Long.hashCode(peer) & (LINK_SLOTS - 1);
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
            Notice notice = owed.get(i);
            notice.decided = notice.deps.first(ledger.open, notice.decided);
            if (notice.decided < notice.deps.size()) {
                owed.set(kept++, notice);
            } else {
                ledger.tell(notice.peer, notice.deps);
            }
        }
        owed.subList(kept, owed.size()).clear();
    }

    boolean isIdle() {
        return owed.isEmpty();
    }

    /** A late notice goes with what is known. Its receiver asks about the rest if it needs to. */
    void tick() {
        long now = loop.nanoTime();
        int late = 0;
        for (int i = 0; i < owed.size() && now - owed.get(i).sinceNanos > SLOW_NANOS; i++) {
            Notice notice = owed.get(i);
            ledger.markSlow(notice.deps);
            if (now - notice.sinceNanos > Ledger.LATE_NANOS) {
                late++;
                ledger.tell(notice.peer, notice.deps);
                ledger.askAbout(notice.deps);
            }
        }
        owed.subList(0, late).clear();
    }
}
