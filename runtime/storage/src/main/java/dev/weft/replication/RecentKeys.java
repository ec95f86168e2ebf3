package dev.weft.replication;

import dev.weft.model.Ref;
import dev.weft.store.Store;
import dev.weft.store.table.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The keys that a primary has lately written, of the classes that feeds are reading. A reader that keeps up finds its changes here, and so pays
 * nothing for other classes' writes. Any other asks the table, which gives the same keys. A class is forgotten once nobody keeps up with it.
 */
final class RecentKeys {
    static final int MOST_KEYS = 1_024;

    private static final Watch[] NONE = {};

    /** One class's last writes, in a ring. */
    private static final class Watch {
        final byte[] prefix;
        final Ref[] keys = new Ref[MOST_KEYS];
        final long[] stamps = new long[MOST_KEYS];

        /** It has every write after this stamp. */
        long completeAfter;

        long writes;
        long writesWhenAsked;

        Watch(byte[] prefix, long completeAfter) {
            this.prefix = prefix;
            this.completeAfter = completeAfter;
        }

        void add(Ref key, long stamp) {
            int slot = (int) (writes++ % MOST_KEYS);
            completeAfter = Math.max(completeAfter, stamps[slot]);
            keys[slot] = key;
            stamps[slot] = stamp;
        }

        Set<Ref> after(long since) {
            Set<Ref> found = new HashSet<>();
            for (long write = writes - 1; write >= Math.max(0, writes - MOST_KEYS); write--) {
                int slot = (int) (write % MOST_KEYS);
                if (stamps[slot] <= since) {
                    break;
                }
                found.add(keys[slot]);
            }
            return found;
        }
    }

    private final Replica replica;
    private Watch[] watches = NONE;

    RecentKeys(Replica replica) {
        this.replica = replica;
    }

    /** A feed is about to read the keys with that prefix. */
    void watch(byte[] prefix) {
        for (Watch watch : watches) {
            if (Arrays.equals(watch.prefix, prefix)) {
                watch.writesWhenAsked = watch.writes;
                return;
            }
        }
        watches = Arrays.copyOf(watches, watches.length + 1);
        watches[watches.length - 1] = new Watch(prefix, replica.stamp());
    }

    /** The copy's newest record has changed that key. */
    void wrote(Ref key) {
        if (watches.length > 0) {
            add(key);
        }
    }

    private void add(Ref key) {
        for (Watch watch : watches) {
            if (key.startsWith(watch.prefix)) {
                watch.add(key, replica.stamp());
                if (watch.writes - watch.writesWhenAsked > MOST_KEYS) {
                    watches = Arrays.stream(watches)
                            .filter(other -> other != watch)
                            .toArray(Watch[]::new);
                }
            }
        }
    }

    /** As {@link Store.Copy#changed}. */
    long changed(byte[] prefix, long since, long from, int effort, List<Ref> into) {
        Store.Copy copy = replica.copy();
        for (Watch watch : watches) {
            if (since >= watch.completeAfter && Arrays.equals(watch.prefix, prefix)) {
                List<Ref> keys = new ArrayList<>(watch.after(since));
                keys.removeIf(key -> Table.place(key) < from || copy.version(key) == 0);
                keys.sort(Comparator.comparingLong(Table::place));
                into.addAll(keys);
                return Table.HASHES;
            }
        }
        return copy.changed(prefix, since, from, effort, into);
    }
}
