package dev.weft.store.log;

import dev.weft.store.Store.ChangeReader;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/**
 * A copy's latest records, from which another copy that lags a little is caught up. They lie in two buffers, and the
 * older is emptied when the newer is full.
 */
final class Tail {
    /** The stamp, and the room that {@link Out} wants for a varint. */
    private static final int HEAD_BYTES = Long.BYTES + 10;

    private Out older = new Out(0);
    private Out newer = new Out(0);

    /** The stamps just before each buffer's first record. */
    private long olderBase;

    private long newerBase;

    Tail(long stamp) {
        olderBase = stamp;
        newerBase = stamp;
    }

    /** A record that is not worth keeping, since it would push all others out. */
    static boolean isTooLong(int length, int limit) {
        return length > 4 * limit;
    }

    /** The buffer grows no further than the limit and one record need. */
    void add(long stamp, byte[] change, int offset, int length, int limit) {
        int needed = newer.size() + HEAD_BYTES + length;
        if (needed > newer.array().length) {
            int capacity = Math.max(needed, Math.min(2 * needed, limit + limit / 16));
            newer = new Out(capacity).raw(newer.array(), 0, newer.size());
        }
        newer.i64(stamp).varint(length).raw(change, offset, length);
    }

    /** The bytes that the records since the last rotation take. */
    int size() {
        return newer.size();
    }

    /** Gives the reader the records that were added since it had that {@link #size}. */
    void readFrom(int earlierSize, ChangeReader reader) {
        var _ = replay(newer, earlierSize, 0, true, reader);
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
    boolean replay(long after, ChangeReader reader) {
        if (after < olderBase) {
            return false;
        }
        boolean found = after == newerBase || replay(older, 0, after, after == olderBase, reader);
        return replay(newer, 0, after, found, reader);
    }

    private static boolean replay(Out buffer, int from, long after, boolean foundBefore, ChangeReader reader) {
        boolean found = foundBefore;
        In in = new In(buffer.array(), from, buffer.size() - from);
        while (in.remaining() > 0) {
            long stamp = in.i64();
            int length = in.count();
            int offset = in.skip(length);
            if (found) {
                reader.change(stamp, buffer.array(), offset, length);
            }
            found |= stamp == after;
        }
        return found;
    }
}
