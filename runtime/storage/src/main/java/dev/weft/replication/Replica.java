package dev.weft.replication;

import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.store.Store;
import org.jspecify.annotations.Nullable;

/** This node's copy of one shard, whatever its role. */
final class Replica extends Quorum.Disk implements Store.Sender {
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

    /** A full copy has left out a value that this one lacks, so the next must leave out none. */
    boolean needsEveryValue;

    /** The leader of this term is told that the copy is empty, and so replaces it. See {@link Leader#lacksAValue}. */
    int withheldInTerm;

    private final Site site;
    private Store.Copy copy;
    private Cuts cuts;

    private boolean durableRose;

    Replica(int shard, Site site) {
        this.shard = shard;
        this.site = site;
        Store.Copy found = site.store.copy(shard);
        copy = found == null ? site.store.create(shard) : found;
        cuts = new Cuts(copy.meta(), copy.stamp());
        durable = copy.stamp();
        copy.sendTo(this);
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

    /** Adds the next records. One that starts a term comes alone, and cuts the term before. */
    void append(byte[] run, int offset, int length) {
        long first = Records.stamp(run, offset);
        if (Stamp.index(first) == 0 && first > copy.stamp()) {
            cuts.add(copy.stamp());
            copy.setMeta(cuts.toBytes());
        }
        copy.apply(run, offset, length);
        site.diskQueue.add(site.store.appended(), this, copy.stamp());
    }

    /** The copy has made these records itself. */
    @Override
    public void send(byte[] run, int length, byte[] rest, long position) {
        site.diskQueue.add(position, this, copy.stamp());
        if (leader != null) {
            leader.send(run, length, rest);
        }
        site.applied(length + rest.length);
    }

    @Override
    public void lacks(Ref ref) {
        site.mending.ask(shard, ref);
        if (leader != null) {
            leader.lacksAValue();
        }
    }

    /** Puts a full copy in this one's place. */
    void replace(Store.Staged staged, byte[] itsCuts) {
        copy = staged.commit(itsCuts);
        needsEveryValue = false;
        withheldInTerm = 0;
        copy.sendTo(this);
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
            leader.diskRose();
        }
    }

    void resign() {
        Leader former = leader;
        if (former != null) {
            copy.passOn();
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
