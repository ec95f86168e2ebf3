package dev.weft.thread.deadline;

import dev.weft.link.Links;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.deadline.DeadlineMessages.Ping;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/** On an origin: how long each member that its threads need has been silent. Times are by {@link #clock}. */
final class Peers {
    private static final class Peer {
        private long heardAt;
        private long namedAt;
        private long pingedAt;

        /** As of the last tick. */
        private boolean silent;
    }

    private final LocalMember local;
    private final PauseDetector pauses;
    private final Long2ObjectLinkedOpenHashMap<Peer> peers = new Long2ObjectLinkedOpenHashMap<>();
    private boolean anyFellSilent;

    Peers(LocalMember local, PauseDetector pauses) {
        this.local = local;
        this.pauses = pauses;
    }

    /** It stands still while this process is paused. */
    long clock() {
        return clockAt(local.loop.nanoTime());
    }

    long clockAt(long realNanos) {
        return pauses.withoutPauses(realNanos);
    }

    /** Has the member watched for the next 4 s. If that is new, it counts as silent for that long already. */
    void name(long member, long silentNanos, long now) {
        Peer peer = peers.get(member);
        if (peer == null) {
            peer = new Peer();
            peer.heardAt = now - silentNanos;
            peer.pingedAt = peer.heardAt;
            peer.namedAt = now;
            peers.put(member, peer);
        }
        peer.namedAt = Math.max(peer.namedAt, now);
    }

    void heard(long member, long now) {
        Peer peer = peers.get(member);
        if (peer != null) {
            peer.heardAt = Math.max(peer.heardAt, now);
            peer.silent = false;
        }
    }

    /** 0 for a member that is not watched. */
    long silentNanos(long member, long now) {
        Peer peer = peers.get(member);
        return peer == null ? 0 : now - peer.heardAt;
    }

    long longestSilence(long[] members, long now) {
        long longest = 0;
        for (long member : members) {
            longest = Math.max(longest, silentNanos(member, now));
        }
        return longest;
    }

    /** Whether it has been silent for the whole time limit. */
    boolean isSilent(long member) {
        Peer peer = peers.get(member);
        return peer != null && peer.silent;
    }

    boolean isEmpty() {
        return peers.isEmpty();
    }

    /** Returns whether a member has newly become {@linkplain #isSilent silent}. */
    boolean tick(long now) {
        anyFellSilent = false;
        peers.long2ObjectEntrySet().removeIf(entry -> !keepWatching(entry.getLongKey(), entry.getValue(), now));
        return anyFellSilent;
    }

    private boolean keepWatching(long member, Peer peer, long now) {
        // By then each thread that named it has named another chain, or failed. An eviction changes nothing here: the
        // head may have left that member, and if it has not, those that know so may be paused.
        if (now - peer.namedAt > Limits.FAULT_TIMEOUT_NANOS) {
            return false;
        }
        if (now - peer.heardAt > Limits.FAULT_TIMEOUT_NANOS && !peer.silent) {
            peer.silent = true;
            anyFellSilent = true;
        }
        // A member with a head of this origin's speaks by itself, a tick late at most.
        if (now - Math.max(peer.heardAt, peer.pingedAt) > Heartbeats.PERIOD_NANOS + Limits.TICK_NANOS
                && !local.isGone(member)) {
            peer.pingedAt = now;
            local.send(member, Links.Lane.URGENT, new Ping());
        }
        return true;
    }
}
