package dev.weft.store.table;

import dev.weft.model.Ref;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/**
 * One version of one key, as it lies in a file of cold values. What lies at a location never changes.
 *
 * @param location the file's number above the offset in it
 * @param length of the value
 * @param summary see {@link Summary}
 */
public record ColdEntry(Ref key, long version, long location, int length, int summary) {
    /** What a file has for each entry besides its key and value. */
    public static final int HEADER_BYTES = 20;

    public static long location(int file, long offset) {
        return (long) file << Integer.SIZE | offset;
    }

    public static int file(long location) {
        return (int) (location >>> Integer.SIZE);
    }

    public long offset() {
        return Integer.toUnsignedLong((int) location);
    }

    /** What it takes in its file. */
    public int fileBytes() {
        return HEADER_BYTES + key.bytes().length + length;
    }

    public ColdEntry at(long other) {
        return new ColdEntry(key, version, other, length, summary);
    }

    /** Writes all but the key and the version. */
    Out writeRest(Out out) {
        return out.i64(location).varint(length).varint(summary);
    }

    static ColdEntry readRest(Ref key, long version, In in) {
        return new ColdEntry(key, version, in.i64(), in.count(), in.count());
    }
}
