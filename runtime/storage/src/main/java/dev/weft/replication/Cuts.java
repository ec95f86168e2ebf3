package dev.weft.replication;

import dev.weft.model.Stamp;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Where each of a copy's past terms ended. A term with no records takes no room, and any other about four bytes. */
final class Cuts {
    private static final int VERSION = 1;

    /** Ascending. */
    private final LongArrayList lastStamps = new LongArrayList();

    /** A cut is stored just before the next term's start. If a crash came between them, that cut does not count. */
    Cuts(byte[] stored, long copyStamp) {
        In in = new In(stored);
        if (stored.length > 0 && in.u8() != VERSION) {
            throw new IllegalArgumentException(
                    "a shard's data has format " + stored[0] + ", but this Weft reads " + VERSION);
        }
        for (int term = 0; in.remaining() > 0; ) {
            term += in.count();
            long last = Stamp.of(term, in.varint());
            if (term < Stamp.term(copyStamp)) {
                lastStamps.add(last);
            }
        }
    }

    void add(long lastStamp) {
        if (Stamp.index(lastStamp) > 0) {
            lastStamps.add(lastStamp);
        }
    }

    /** The last stamp of the term that survives, or its index 0. */
    long last(int term) {
        long start = Stamp.of(term, 0);
        int at = countBefore(start);
        return at < lastStamps.size() && Stamp.term(lastStamps.getLong(at)) == term ? lastStamps.getLong(at) : start;
    }

    /** The stamp of the last write at or before that stamp of this history, or 0. It determines every value. */
    long lastWrite(long stamp) {
        if (Stamp.index(stamp) > 0) {
            return stamp;
        }
        int before = countBefore(stamp);
        return before == 0 ? 0 : lastStamps.getLong(before - 1);
    }

    private int countBefore(long termStart) {
        return -Arrays.binarySearch(lastStamps.elements(), 0, lastStamps.size(), termStart) - 1;
    }

    byte[] toBytes() {
        Out out = new Out().u8(VERSION);
        int previous = 0;
        for (long last : lastStamps) {
            out.varint(Stamp.term(last) - (long) previous).varint(Stamp.index(last));
            previous = Stamp.term(last);
        }
        return out.toBytes();
    }
}
