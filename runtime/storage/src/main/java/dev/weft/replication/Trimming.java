package dev.weft.replication;

import dev.weft.model.Horizon;
import dev.weft.model.Records;
import dev.weft.store.delta.Slice;
import dev.weft.store.table.GuestBlocks;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.List;

/**
 * Drops a log's oldest blocks of guests once the horizon has passed their rounds. Their records of the shards that the
 * horizon excepts are appended again first, so no prefix of the log lacks them.
 */
final class Trimming {
    /** Records that stay are appended in blocks of about this size. */
    private static final int BLOCK_BYTES = 1 << 20;

    private final Horizon horizon;
    private final List<Slice> staying = new ArrayList<>();
    private long highestRound;

    /** The bytes that would go, less those that would be appended again. */
    private long gain;

    private Trimming(Horizon horizon) {
        this.horizon = horizon;
    }

    static void run(Leader leader, GuestBlocks guests, Horizon horizon) {
        long last = guests.bytes() == 0 ? 0 : guests.lastBefore(horizon.round());
        if (last != 0 && (horizon.excepted().isEmpty() || new Trimming(horizon).keepExcepted(leader, guests, last))) {
            leader.trim(last);
        }
    }

    /** False, with nothing done, if more would stay than go. A blocked shard's records would else be written at every grant. */
    private boolean keepExcepted(Leader leader, GuestBlocks guests, long last) {
        guests.forEach(last, this::weigh);
        if (gain < 0) {
            return false;
        }
        for (int next = 0; next < staying.size(); ) {
            Out set = new Out();
            while (next < staying.size() && set.size() < BLOCK_BYTES) {
                Slice record = staying.get(next++);
                set.raw(record.array(), record.offset(), record.length());
            }
            leader.keep(set.array(), set.size(), highestRound);
        }
        return true;
    }

    private void weigh(Records record) {
        if (horizon.hasPassed(record.shard(), record.round())) {
            gain += record.length();
        } else {
            gain -= record.length();
            staying.add(new Slice(record.array(), record.offset(), record.length()));
            highestRound = Math.max(highestRound, record.round());
        }
    }
}
