package dev.weft.store.log;

import dev.weft.loop.Loop;
import dev.weft.store.cold.ColdValues;
import dev.weft.store.delta.Slice;
import dev.weft.store.table.ChangeMaker;
import dev.weft.store.table.Lookahead;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** A store's {@link LoggedCopy}s and what they share. It has their fresh records passed on by the end of the loop's batch. */
final class Copies {
    private static final int ALL_TAILS_BYTES = 8 << 20;

    final Log log;
    final ChangeMaker maker = new ChangeMaker();
    final Lookahead lookahead = new Lookahead();
    int tailLimit;

    private final Loop loop;
    private final Int2ObjectOpenHashMap<LoggedCopy> byShard = new Int2ObjectOpenHashMap<>();
    private final ArrayDeque<LoggedCopy> withFreshRecords = new ArrayDeque<>();
    private final Runnable batchEnded = this::batchEnded;
    private boolean isDue;

    Copies(Loop loop, Log log) {
        this.loop = loop;
        this.log = log;
        log.beforeEachCut(this::passOn);
    }

    @Nullable
    LoggedCopy of(int shard) {
        return byShard.get(shard);
    }

    /** In no special order. */
    Collection<LoggedCopy> all() {
        return byShard.values();
    }

    /** It takes the place of any copy that the shard has. */
    LoggedCopy add(int shard, CopyState state, ColdValues cold) {
        remove(shard);
        LoggedCopy copy = new LoggedCopy(this, cold, shard, state);
        byShard.put(shard, copy);
        state.startTail();
        cold.keep(copy);
        shareTails();
        return copy;
    }

    void remove(int shard) {
        LoggedCopy copy = byShard.remove(shard);
        if (copy != null) {
            copy.isGone = true;
            shareTails();
        }
    }

    private void shareTails() {
        tailLimit = Math.clamp(ALL_TAILS_BYTES / Math.max(1, byShard.size()), 4 << 10, 500 << 10);
    }

    /** Appends to the log behind every record so far, and returns the position. */
    long append(RecordType type, int shard, Slice body) {
        passOn();
        return log.append(type, shard, body);
    }

    /** The same, for a body that is a record and its rest. */
    void append(RecordType type, int shard, byte[] record, byte[] rest) {
        passOn();
        log.append(type, shard, record, 0, record.length, rest);
    }

    void passOnLater(LoggedCopy copy) {
        copy.isListed = true;
        withFreshRecords.add(copy);
        if (!isDue) {
            isDue = true;
            loop.atBatchEnd(batchEnded);
        }
    }

    private void batchEnded() {
        isDue = false;
        passOn();
    }

    boolean hasFreshRecords() {
        return !withFreshRecords.isEmpty();
    }

    /** A sender may come here again, and then goes on with the other copies. */
    void passOn() {
        for (LoggedCopy copy; (copy = withFreshRecords.poll()) != null; ) {
            copy.isListed = false;
            copy.passOn();
        }
    }
}
