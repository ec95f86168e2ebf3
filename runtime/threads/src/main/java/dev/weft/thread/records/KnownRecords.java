package dev.weft.thread.records;

import dev.weft.model.Horizon;
import dev.weft.model.Records;
import dev.weft.model.Stamp;
import java.util.Arrays;

/**
 * What this node knows of where records are, by their shards and stamps. It holds only numbers, so a set can stay the run of bytes that
 * it arrived as. Forgetting costs only time, since the record then counts as open again.
 *
 * <p>A <em>mark</em> for each shard says how far its own log has saved. Later records that are guests here have a slot in a
 * direct-mapped table.
 */
final class KnownRecords {
    /** A record's <em>place</em> is one of these two, or else the {@linkplain TermLog#id last log} that took it as a guest. */
    static final int SAVED = -1;

    static final int UNKNOWN = 0;

    private static final int SLOTS = 4096;

    /** For each shard its mark, and the highest stamp in the table. Most records are above that, and this array stays in the cache. */
    private long[] byShard = new long[0];

    /** For each slot a stamp, and a shard above its place. */
    private final long[] slots = new long[2 * SLOTS];

    private Horizon horizon = Horizon.NONE;
    private long horizonRound;

    Horizon horizon() {
        return horizon;
    }

    void use(Horizon newest) {
        horizon = newest;
        horizonRound = newest.round();
    }

    /** The shard's own log has saved up to that stamp. */
    void raiseMark(int shard, long stamp) {
        long[] marks = withRoomFor(shard);
        marks[2 * shard] = Math.max(marks[2 * shard], stamp);
    }

    /** Of the record that starts there. No member holds a record that is lost, so one that the horizon has passed is saved. */
    int placeOf(byte[] set, int at) {
        return placeOf(Records.shard(set, at), Records.stamp(set, at), Records.round(set, at));
    }

    int placeOf(int shard, long stamp, long round) {
        if (round < horizonRound && horizon.hasPassed(shard, round)) {
            return SAVED;
        }
        long[] marks = byShard;
        if (2 * shard + 1 >= marks.length) {
            return UNKNOWN;
        }
        if (covers(marks[2 * shard], stamp)) {
            return SAVED;
        }
        return stamp > marks[2 * shard + 1] ? UNKNOWN : inTable(shard, stamp);
    }

    /** A later term may have lost the record, so only a mark of its own term counts. */
    private static boolean covers(long mark, long stamp) {
        return stamp <= mark && Stamp.term(stamp ^ mark) == 0;
    }

    private int inTable(int shard, long stamp) {
        int slot = slot(shard, stamp);
        return slots[slot] == stamp && slots[slot + 1] >>> Integer.SIZE == shard ? (int) slots[slot + 1] : UNKNOWN;
    }

    /** Whether every record from there on is saved. */
    boolean areSaved(byte[] set, int from) {
        for (int at = from; at < set.length; at += Records.length(set, at)) {
            if (placeOf(set, at) != SAVED) {
                return false;
            }
        }
        return true;
    }

    /** Gives that place to the records in the range, which are whole, and returns their number. */
    int setPlace(byte[] set, int from, int to, int place) {
        long[] table = slots;
        int count = 0;
        long[] marks = byShard;
        for (int at = from; at < to; count++) {
            long head = Records.knownHead(set, at);
            int shard = Records.shardIn(head);
            long stamp = Records.knownStamp(set, at);
            at += (int) head;
            if (2 * shard + 1 >= marks.length) {
                marks = grow(shard);
            }
            if (!covers(marks[2 * shard], stamp)) {
                int slot = slot(shard, stamp);
                marks[2 * shard + 1] = Math.max(marks[2 * shard + 1], stamp);
                table[slot] = stamp;
                table[slot + 1] = (long) shard << Integer.SIZE | Integer.toUnsignedLong(place);
            }
        }
        return count;
    }

    private long[] withRoomFor(int shard) {
        return 2 * shard + 1 < byShard.length ? byShard : grow(shard);
    }

    private long[] grow(int shard) {
        byShard = Arrays.copyOf(byShard, 4 * Integer.highestOneBit(shard | 1));
        return byShard;
    }

    /** A shard's records take slots in a row, so those of a hot object never evict each other. */
    private static int slot(int shard, long stamp) {
        return (((int) stamp + ((shard * 0x9E3779B9) >>> 20)) & (SLOTS - 1)) << 1;
    }
}
