package dev.weft.store.table;

import dev.weft.wire.Bytes;
import dev.weft.wire.Out;

/**
 * The form of an entry in memory. Numbers in a state have a fixed width, so many of its bytes are zeros, and those at
 * either end of each word of eight bytes are left out. Nothing in this form is stored or sent.
 *
 * <p>Two bytes give the entry's length, and whether it is packed. A packed word is a tag and then its other bytes. The
 * tag holds how many low bytes were left out, above how many are kept. An entry that packing would lengthen is left as it is.
 */
final class Packing {
    /** The most that an entry grows by. */
    static final int HEADER = 2;

    private static final int PACKED = 1 << 15;

    /** By the number of low bytes that it keeps. The rest make an index of four bits safe. */
    private static final long[] MASKS = new long[16];

    static {
        for (int kept = 1; kept <= Long.BYTES; kept++) {
            MASKS[kept] = -1L >>> (Long.SIZE - Byte.SIZE * kept);
        }
    }

    private Packing() {}

    /** Replaces what the second buffer holds. */
    static void pack(Out entry, Out cell) {
        int length = entry.size();
        entry.i64(0).truncate(length); // pads the last word
        cell.truncate(0);
        cell.reserve(HEADER + length + length / Long.BYTES + 2 * Long.BYTES);
        byte[] from = entry.array();
        byte[] to = cell.array();
        int end = HEADER;
        for (int at = 0; at < length; at += Long.BYTES) {
            long word = Bytes.i64(from, at);
            int low = Long.numberOfTrailingZeros(word) >>> 3 & 7;
            long rest = word >>> (low << 3);
            int kept = Long.BYTES - (Long.numberOfLeadingZeros(rest) >>> 3);
            to[end] = (byte) (low << 4 | kept);
            Bytes.setI64(to, end + 1, rest);
            end += 1 + kept;
        }
        int header = length | PACKED;
        if (end >= HEADER + length) {
            System.arraycopy(from, 0, to, HEADER, length);
            end = HEADER + length;
            header = length;
        }
        to[0] = (byte) header;
        to[1] = (byte) (header >>> Byte.SIZE);
        cell.truncate(end);
    }

    /** Appends the entry that the cell starts with to the second buffer. */
    static void unpack(Out cell, Out into) {
        cell.reserve(Long.BYTES); // a word is read whole, however little of it was kept
        byte[] from = cell.array();
        int header = (from[0] & 0xFF) | (from[1] & 0xFF) << Byte.SIZE;
        int length = header & ~PACKED;
        if (header == length) {
            into.raw(from, HEADER, length);
            return;
        }
        into.reserve(length + Long.BYTES);
        byte[] to = into.array();
        int end = into.size() + length;
        for (int at = into.size(), next = HEADER; at < end; at += Long.BYTES) {
            int tag = from[next];
            int kept = tag & 15;
            Bytes.setI64(to, at, (Bytes.i64(from, next + 1) & MASKS[kept]) << (tag >>> 4 << 3));
            next += 1 + kept;
        }
        into.truncate(end);
    }
}
