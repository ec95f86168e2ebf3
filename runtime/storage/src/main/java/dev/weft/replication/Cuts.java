package dev.weft.replication;

import dev.weft.model.Stamp;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Where each of a copy's past terms ended, in two to four bytes each. Version 1 left out the terms that had no records. */
final class Cuts {
    private static final int VERSION = 2;

    /** Ascending. */
    private final LongArrayList lastStamps = new LongArrayList();

    /** A cut is stored just before the next term's start. If a crash came between them, that cut does not count. */
    Cuts(byte[] stored, long copyStamp) {
        In in = new In(stored);
        if (stored.length > 0 && in.u8() > VERSION) {
            throw new IllegalArgumentException(
                    "a shard's data has format " + stored[0] + ", but this Weft reads formats up to " + VERSION);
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
        if (lastStamp > 0) {
            lastStamps.add(lastStamp);
        }
    }

    /** The last stamp of the term that survives, or 0 if the copy has none of it. */
    long last(int term) {
        int at = countBefore(Stamp.of(term, 0));
        return at < lastStamps.size() && Stamp.term(lastStamps.getLong(at)) == term ? lastStamps.getLong(at) : 0;
    }

    /** The stamp of the last write at or before that stamp of this history, or 0. It determines every value. */
    long lastWrite(long stamp) {
        if (Stamp.index(stamp) > 0) {
            return stamp;
        }
        int before = countBefore(stamp);
        while (before > 0 && Stamp.index(lastStamps.getLong(before - 1)) == 0) {
            before--;
        }
        return before == 0 ? 0 : lastStamps.getLong(before - 1);
    }

    private int countBefore(long termStart) {
        int found = Arrays.binarySearch(lastStamps.elements(), 0, lastStamps.size(), termStart);
        return found >= 0 ? found : -found - 1;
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
