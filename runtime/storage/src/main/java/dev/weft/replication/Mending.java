package dev.weft.replication;

import dev.weft.model.Ref;
import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import dev.weft.store.Store;
import dev.weft.store.table.Table;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces a cold value that cannot be read with another copy's. A stamp has one history, so any copy that has the key at the same
 * version has the same value. So this needs no session and keeps no state, and the store asks again until it has one.
 */
final class Mending {
    private final Site site;
    private Layout layout = Layout.EMPTY;
    private int self = Node.NONE;

    Mending(Site site) {
        this.site = site;
    }

    /** This node has that ID in the layout, or {@link Node#NONE} while it is no member. */
    void follow(Layout now, int id) {
        layout = now;
        self = id;
    }

    void ask(int shard, Ref ref) {
        if (self == Node.NONE) {
            return;
        }
        IntSet holders = new IntLinkedOpenHashSet(layout.entry(shard).voters());
        holders.addAll(layout.entry(shard).target());
        for (int node : holders) {
            if (node != self && layout.incarnation(node) != 0) {
                send(layout.incarnation(node), Item.ASK_VALUE, shard, 0, Out.holding(ref.bytes()));
            }
        }
    }

    void asked(Replica replica, long from, Ref ref) {
        Store.Copy copy = replica.copy();
        Runnable answer = () -> {
            if (self != Node.NONE && copy.equals(site.store.copy(replica.shard)) && copy.isAtHand(ref)) {
                answer(replica, from, ref);
            }
        };
        if (copy.fetchToMend(ref, answer)) {
            answer.run();
        }
    }

    /** The answer follows every record so far, so a backup has the version by the time that it comes. */
    private void answer(Replica replica, long to, Ref ref) {
        replica.copy().passOn();
        byte[] value = replica.copy().read(ref);
        if (value != null) {
            Out body = new Out().i64(settledBy(replica)).bytes(ref.bytes()).raw(value, 0, value.length);
            send(to, Item.VALUE, replica.shard, replica.copy().version(ref), body);
        }
    }

    void answered(Replica replica, long version, In body) {
        long settledBy = body.i64();
        Ref ref = Ref.read(body);
        if (version > Table.OLD_VERSION || (settledBy != 0 && settledBy == settledBy(replica))) {
            replica.copy().mend(ref, version, body.raw(body.remaining()));
        }
    }

    /**
     * All that an older format wrote has one version. Copies agree on such values if the same term has last opened them, and that was
     * after the upgrade. It was for a copy that is intact or has a newer version. After a power cut, none is intact.
     */
    private static long settledBy(Replica replica) {
        return replica.intact || hasNewerVersion(replica.copy())
                ? replica.copy().guests().mark()
                : 0;
    }

    private static boolean hasNewerVersion(Store.Copy copy) {
        List<Ref> newer = new ArrayList<>();
        for (long next = 0; next < Table.HASHES && newer.isEmpty(); ) {
            next = copy.changed(Bytes.NONE, Table.OLD_VERSION, next, 1, newer);
        }
        return !newer.isEmpty();
    }

    private void send(long to, Item item, int shard, long number, Out body) {
        site.outbox.peer(to).live().add(item, shard, 0, number, body.array(), 0, body.size());
    }
}
