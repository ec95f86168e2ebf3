package dev.weft.thread.records;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds a record that arrives again, and with it whether it is saved and which log has it. It is direct-mapped. A miss costs only
 * time, since the record then counts as open again.
 */
final class RecordCache {
    private static final int SLOTS = 4096;

    private final @Nullable CarriedRecord[] records = new CarriedRecord[SLOTS];

    /** They tell a miss without a look at the slot's record, which is seldom in the processor's cache. */
    private final int[] hashes = new int[SLOTS];

    /** For each shard, no record in the cache has a higher stamp. Most that arrive do, and this array is small enough to stay cached. */
    private long[] newest = new long[0];

    private boolean isEmpty = true;

    @Nullable
    CarriedRecord find(int shard, long stamp, long round) {
        if (shard >= newest.length || stamp > newest[shard]) {
            return null;
        }
        int hash = hash(shard, stamp);
        CarriedRecord found = hashes[hash & (SLOTS - 1)] == hash ? records[hash & (SLOTS - 1)] : null;
        return found != null && found.stamp == stamp && found.shard == shard && found.round == round ? found : null;
    }

    /** No thread carries a large record, so none comes again. */
    void add(CarriedRecord record) {
        if (record.length <= RecordSets.LARGE_BOUND) {
            int hash = hash(record.shard, record.stamp);
            hashes[hash & (SLOTS - 1)] = hash;
            records[hash & (SLOTS - 1)] = record;
            if (record.shard >= newest.length) {
                newest = Arrays.copyOf(newest, record.shard + 1);
            }
            newest[record.shard] = Math.max(newest[record.shard], record.stamp);
            isEmpty = false;
        }
    }

    void clear() {
        if (!isEmpty) {
            Arrays.fill(records, null);
            isEmpty = true;
        }
    }

    /** A shard's records take slots in a row, so those of a hot object never evict each other. */
    private static int hash(int shard, long stamp) {
        return (int) stamp + Integer.rotateLeft(shard * 0x9E3779B9, 12);
    }
}
