package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.Entry;
import dev.weft.models.keep.data.Log;
import dev.weft.models.keep.data.Pair;
import org.jspecify.annotations.Nullable;

/** A node's copy of one shard, as the product's {@code Replica} and {@code Follower}. */
final class Replica {
    Log log;

    /** Whether the copy has caught up, or been adopted, since its process started. */
    boolean intact;

    private final Member member;
    private final World world;
    private final int shard;
    private @Nullable Feed session;

    Replica(Member member, int shard) {
        this.member = member;
        this.shard = shard;
        world = member.world;
        log = onDisk();
    }

    private Log onDisk() {
        return world.disks[member.id][shard];
    }

    /** A view seals the copy against older terms, and drops one that has moved away. */
    void viewChanged(Entry entry) {
        if (session != null && session.leader.term != entry.term) {
            session = null;
        }
        if (!entry.involves(member.id)) {
            log = Log.EMPTY;
            intact = false;
            session = null;
        }
    }

    void take(Feed feed, Log sent) {
        Entry entry = member.view.entry(shard);
        if (entry.term == feed.leader.term && entry.involves(member.id)) {
            log = sent;
            intact = true;
            session = feed;
            acknowledge();
        }
    }

    /** A commit may end between any two entries of a term. */
    void sync() {
        Log before = onDisk();
        if (before == log) {
            return;
        }
        Log reached = log;
        while (Pair.first(before.stamp()) == Pair.first(log.stamp())
                && reached.stamp() > before.stamp() + 1
                && world.chance(.2)) {
            reached = reached.withoutLastEntry();
        }
        world.disks[member.id][shard] = reached;
        acknowledge();
    }

    private void acknowledge() {
        Feed feed = session;
        long stamp = onDisk().stamp();
        if (feed != null && Pair.first(stamp) == feed.leader.term) {
            member.reply(feed.leader.member, () -> feed.leader.acknowledged(feed, stamp));
        }
    }
}
