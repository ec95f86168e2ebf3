package dev.weft.thread.causality;

import dev.weft.thread.base.Limits;
import dev.weft.thread.message.Deps;
import java.util.Arrays;

/**
 * The records of which a peer has promised to say whether they were saved; see {@link SaveNotices}. Nobody need ask
 * about those until the notice is late. A mistake here costs only time.
 */
final class ExpectedNotices {
    /**
     * A notice that has not come by now is given up. Links lose nothing, so only a fault makes it worth asking. Under
     * load the questions would make the next notices later still.
     */
    static final long LATE_NANOS = 1_500 * Limits.MILLI;

    /**
     * Three numbers for each shard: the highest stamp that a peer owes a notice of, when that head arrived, and the
     * highest stamp that a returning head has brought.
     */
    private long[] shards = {};

    /** A head has brought these records. If it is returning, their primaries have hurried them. */
    void add(Deps records, boolean returning, long now) {
        for (int i = 0; i < records.size(); i++) {
            int at = 3 * records.shard(i);
            long stamp = records.stamp(i);
            if (at >= shards.length) {
                shards = Arrays.copyOf(shards, Math.max(at + 3, 2 * shards.length));
            }
            if (stamp >= shards[at]) {
                shards[at] = stamp;
                shards[at + 1] = now;
            }
            if (returning && stamp > shards[at + 2]) {
                shards[at + 2] = stamp;
            }
        }
    }

    boolean isOwed(int shard, long stamp, long now) {
        int at = 3 * shard;
        return at < shards.length && stamp <= shards[at] && now - shards[at + 1] < LATE_NANOS;
    }

    boolean isHurried(int shard, long stamp) {
        return 3 * shard < shards.length && stamp <= shards[3 * shard + 2];
    }
}
