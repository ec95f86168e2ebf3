package dev.weft.store.delta;

import dev.weft.wire.In;
import dev.weft.wire.Out;

/** The difference between two byte strings, for layers above the store: the new length, and {@link Delta} steps. */
public final class Patch {

    private Patch() {}

    /** The patch that gives a value another first byte, keeps the rest of its first so many, and puts these after them. */
    public static byte[] ofEnds(byte first, int kept, byte[] end) {
        Out out = new Out(end.length + 24).varint((long) kept + end.length);
        out.varint(1).u8(first).varint(kept - 1L).varint(1);
        return (end.length == 0 ? out : out.bytes(end).varint(0)).toBytes();
    }

    public static byte[] apply(byte[] from, byte[] patch) {
        In in = new In(patch);
        int length = in.count();
        return Rope.keeping(Slice.of(from)).patched(in, length).head(length);
    }
}
