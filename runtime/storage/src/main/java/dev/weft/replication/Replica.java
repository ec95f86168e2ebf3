package dev.weft.replication;

import dev.weft.model.Stamp;
import dev.weft.store.Store;
import dev.weft.store.table.Change;
import org.jspecify.annotations.Nullable;

/** This node's copy of one shard, whatever its role. */
final class Replica {
    final int shard;

    /** At most one of these is set, but for a new primary that still takes the outgoing primary's last records. */
    @Nullable
    Leader leader;

    @Nullable
    Follower follower;

    /**
     * Whether the copy surely has every record that it ever acknowledged, or a later term that settles their fate. A disk
     * cannot show that, so this is never stored.
     */
    boolean intact;

    private final Site site;
    private Store.Copy copy;
    private Cuts cuts;
    private long durable;
    private boolean durableRose;

    Replica(int shard, Site site) {
        this.shard = shard;
        this.site = site;
        Store.Copy found = site.store.copy(shard);
        copy = found == null ? site.store.create(shard) : found;
        cuts = new Cuts(copy.meta(), copy.stamp());
        durable = copy.stamp();
    }

    Store.Copy copy() {
        return copy;
    }

    Cuts cuts() {
        return cuts;
    }

    long stamp() {
        return copy.stamp();
    }

    /** The stamp up to which the copy is on disk. */
    long durable() {
        return durable;
    }

    /** Adds the next record. One with index 0 starts a term, and so cuts the one before. */
    void append(long stamp, byte[] change, int offset, int length) {
        long last = copy.stamp();
        if (stamp > last && Stamp.index(stamp) == 0) {
            cuts.add(last);
            copy.setMeta(cuts.toBytes());
        } else if (stamp != last + 1) {
            throw new IllegalStateException("shard " + shard + " is at stamp " + last + " and was given " + stamp);
        }
        copy.apply(stamp, change, offset, length);
        site.diskQueue.add(site.store.appended(), this, stamp);
    }

    /** As {@link #append}, for a record that the copy has just made itself. */
    void wrote(Change change) {
        site.diskQueue.add(site.store.appended(), this, copy.stamp());
    }

    /** Puts a full copy in this one's place. */
    void replace(Store.Staged staged, byte[] itsCuts) {
        copy = staged.commit(itsCuts);
        cuts = new Cuts(itsCuts, copy.stamp());
        site.diskQueue.add(site.store.appended(), this, copy.stamp());
    }

    /** True if {@link #announceDurable} was not yet due. */
    boolean raiseDurable(long stamp) {
        durable = stamp;
        boolean first = !durableRose;
        durableRose = true;
        return first;
    }

    void announceDurable() {
        durableRose = false;
        if (follower != null) {
            follower.acknowledge();
        } else if (leader != null) {
            leader.advance();
        }
    }

    void resign() {
        Leader former = leader;
        if (former != null) {
            leader = null;
            former.stop();
        }
    }

    /** From now on the copy takes nothing from the leader that it followed. */
    void seal() {
        if (follower != null) {
            follower.close();
            follower = null;
        }
    }
}
