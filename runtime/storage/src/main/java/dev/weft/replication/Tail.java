package dev.weft.replication;

import dev.weft.wire.In;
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

    /** Takes records in order. */
    interface Reader {
        void record(long stamp, byte[] change, int offset, int length);
    }

    Tail(long stamp) {
        olderBase = stamp;
        newerBase = stamp;
    }

    /** The buffer for reuse, or a new one if some large record has left it over that capacity. It is untouched then. */
    static Out emptied(Out buffer, int capacity) {
        if (buffer.array().length > capacity) {
            return new Out(0);
        }
        buffer.truncate(0);
        return buffer;
    }

    /** Keeps between one and two times {@code limit} bytes, but a huge record is not worth keeping at all. */
    void add(long stamp, byte[] change, int offset, int length, int limit) {
        if (length > 4 * limit) {
            rotate(stamp, limit);
            rotate(stamp, limit);
            return;
        }
        newer.i64(stamp).varint(length).raw(change, offset, length);
        if (newer.size() > limit) {
            rotate(stamp, limit);
        }
    }

    private void rotate(long last, int limit) {
        Out spare = emptied(older, 3 * limit);
        older = newer;
        olderBase = newerBase;
        newer = spare;
        newerBase = last;
    }

    /**
     * Gives the reader every record after that stamp. False, having given nothing, if the stamp is too old or not in this
     * copy's history.
     */
    boolean replay(long after, Reader reader) {
        if (after < olderBase) {
            return false;
        }
        boolean found = after == newerBase || replay(older, after, after == olderBase, reader);
        return replay(newer, after, found, reader);
    }

    private static boolean replay(Out buffer, long after, boolean foundBefore, Reader reader) {
        boolean found = foundBefore;
        In in = new In(buffer.array(), 0, buffer.size());
        while (in.remaining() > 0) {
            long stamp = in.i64();
            int length = in.count();
            int offset = in.skip(length);
            if (found) {
                reader.record(stamp, buffer.array(), offset, length);
            }
            found |= stamp == after;
        }
        return found;
    }
}
