package dev.weft.store;

import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * The header of one commit's records. Frames start at multiples of 8 in their file.
 *
 * @param segment the number of the file that it was written to, which tells it from what a recycled file held before
 * @param start the log position of its first record; positions count the bytes of records
 * @param floor the oldest position that a restart needs, once this frame is on disk
 * @param length the bytes of records that follow
 */
record LogFrame(long segment, int format, int owner, long start, long floor, int length, int checksum) {
    static final int HEADER = 44;
    static final int ALIGNMENT = 8;

    Slice header() {
        Out header = new Out(HEADER).i64(segment).i32(format).i32(owner).i64(start);
        header.i64(floor).i32(length).i32(checksum);
        return Slice.of(header.i32(Bytes.checksum(header.array(), 0, header.size())));
    }

    /** The whole, undamaged frame of that segment at the offset, or null if there is none. */
    static @Nullable LogFrame maybeRead(Out read, int offset, long segment) {
        byte[] file = read.array();
        if (Bytes.i64(file, offset) != segment
                || Bytes.i32(file, offset + HEADER - 4) != Bytes.checksum(file, offset, HEADER - 4)) {
            return null;
        }
        In in = new In(file, offset, HEADER);
        LogFrame frame = new LogFrame(in.i64(), in.i32(), in.i32(), in.i64(), in.i64(), in.i32(), in.i32());
        boolean whole = frame.length >= 0
                && frame.length <= read.size() - offset - HEADER
                && frame.checksum == Bytes.checksum(file, offset + HEADER, frame.length);
        return whole ? frame : null;
    }

    /** The bytes from the start of a frame of that size, header included, to the start of the next. */
    static int span(int size) {
        return (size + ALIGNMENT - 1) & -ALIGNMENT;
    }
}
