package dev.weft.store.log;

import dev.weft.model.Records;
import dev.weft.store.Store.RecordReader;
import dev.weft.wire.Out;

/**
 * A copy's latest records, from which another copy that lags a little is caught up. They lie in two buffers, and the
 * older is emptied when the newer is full.
 */
final class Tail {
    private Out older = new Out(0);
    private Out newer = new Out(0);

    /** The stamps just before each buffer's first record. */
    private long olderBase;

    private long newerBase;

    Tail(long stamp) {
        olderBase = stamp;
        newerBase = stamp;
    }

    /** A run that is not worth keeping, since it would push all others out. */
    static boolean isTooLong(int length, int limit) {
        return length > 4 * limit;
    }

    /** Returns the new {@link #size}. The buffer grows no further than the limit and one run need. */
    int add(byte[] run, int offset, int length, int limit) {
        int needed = newer.size() + length;
        if (needed > newer.array().length) {
            int capacity = Math.max(needed, Math.min(2 * needed, limit + limit / 16));
            newer = new Out(capacity).raw(newer.array(), 0, newer.size());
        }
        newer.raw(run, offset, length);
        return needed;
    }

    /** The bytes that the records since the last rotation take. */
    int size() {
        return newer.size();
    }

    /** It begins with those records. */
    byte[] array() {
        return newer.array();
    }

    /** Forgets the older buffer's records. The stamp is that of the newest record. */
    void rotate(long last, int limit) {
        Out spare = older.array().length > 2 * limit ? new Out(0) : older;
        spare.truncate(0);
        older = newer;
        olderBase = newerBase;
        newer = spare;
        newerBase = last;
    }

    /**
     * Gives the reader every record after that stamp. False, having given nothing, if the stamp is too old or not in this
     * copy's history.
     */
    boolean replay(long after, RecordReader reader) {
        if (after < olderBase) {
            return false;
        }
        boolean found = after == newerBase || replay(older, after, after == olderBase, reader);
        return replay(newer, after, found, reader);
    }

    private static boolean replay(Out buffer, long after, boolean foundBefore, RecordReader reader) {
        boolean found = foundBefore;
        for (Records records = new Records().over(buffer.array(), 0, buffer.size()); records.next(); ) {
            if (found) {
                reader.record(records.array(), records.offset(), records.length());
            }
            found |= records.stamp() == after;
        }
        return found;
    }
}
