package dev.weft.store.log;

import dev.weft.store.delta.Slice;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * The header of one commit's records. Frames start at multiples of 8 in their file.
 *
 * <p>Past its last frame a recycled file holds old records, whose values may look like frames. So a frame's body starts
 * with a <em>seal</em>: the folder's salt, which no application knows, plus the frame's offset, which tells it from a
 * stored copy of itself. Frames of format 1 have none.
 *
 * @param segment the number of the file that it was written to, which tells it from what a recycled file held before
 * @param start the log position of its first record; positions count the bytes of records
 * @param floor the oldest position that a restart needs, once this frame is on disk
 * @param length the bytes of the body: the seal and the records
 * @param checksum of the body
 */
record LogFrame(long segment, int format, int owner, long start, long floor, int length, int checksum) {
    static final int HEADER = 44;
    static final int ALIGNMENT = 8;
    static final int UNSEALED_FORMAT = 1;

    /** Where a new frame's records start. */
    static final int SEALED_HEADER = HEADER + Long.BYTES;

    Slice header() {
        Out header = new Out(HEADER).i64(segment).i32(format).i32(owner).i64(start);
        header.i64(floor).i32(length).i32(checksum);
        return Slice.of(header.i32(Bytes.checksum(header.array(), 0, header.size())));
    }

    /** The undamaged header at the offset, or null if there is none. Its body lies within the file. */
    static @Nullable LogFrame maybeRead(Out file, int offset) {
        if (offset > file.size() - HEADER
                || Bytes.i32(file.array(), offset + HEADER - 4) != Bytes.checksum(file.array(), offset, HEADER - 4)) {
            return null;
        }
        In in = new In(file.array(), offset, HEADER);
        LogFrame frame = new LogFrame(in.i64(), in.i32(), in.i32(), in.i64(), in.i64(), in.i32(), in.i32());
        return frame.length >= frame.sealBytes() && frame.length <= file.size() - offset - HEADER ? frame : null;
    }

    static long seal(long salt, long offset) {
        return salt + offset;
    }

    boolean sealed() {
        return format != UNSEALED_FORMAT;
    }

    /** The salt that a sealed frame at that offset was made with. */
    long salt(Out file, int offset) {
        return Bytes.i64(file.array(), offset + HEADER) - offset;
    }

    boolean bodyIsWhole(Out file, int offset) {
        return checksum == Bytes.checksum(file.array(), offset + HEADER, length);
    }

    Slice records(Out file, int offset) {
        return new Slice(file.array(), offset + HEADER + sealBytes(), length - sealBytes());
    }

    private int sealBytes() {
        return sealed() ? Long.BYTES : 0;
    }

    /** The bytes from the start of a frame of that size, header included, to the start of the next. */
    static int span(int size) {
        return (size + ALIGNMENT - 1) & -ALIGNMENT;
    }
}
