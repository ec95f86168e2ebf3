package dev.weft.values.format;

import dev.weft.wire.Out;

/** Puts its length before a head whose length is known only once it has been written. */
public final class Heads {

    private Heads() {}

    /** Leaves one byte for the length, and returns where the head begins. */
    public static int begin(Out out) {
        return out.u8(0).size();
    }

    /** A long head moves up to make room. */
    public static void end(Out out, int headAt) {
        int length = out.size() - headAt;
        if (length < 0x80) {
            out.array()[headAt - 1] = (byte) length;
            return;
        }
        int extra = (31 - Integer.numberOfLeadingZeros(length)) / 7;
        out.reserve(extra);
        System.arraycopy(out.array(), headAt, out.array(), headAt + extra, length);
        out.truncate(headAt - 1);
        out.varint(length).truncate(headAt + extra + length);
    }
}
