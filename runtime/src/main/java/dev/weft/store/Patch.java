package dev.weft.store;

import dev.weft.wire.In;
import dev.weft.wire.Out;

/** The difference between two byte strings, for layers above the store: the new length, and {@link Delta} steps. */
public final class Patch {
    private Patch() {}

    /** What {@link #apply} needs to turn {@code from} into {@code to}. */
    public static byte[] between(byte[] from, byte[] to) {
        Out out = new Out().varint(to.length);
        new Delta().write(from, 0, from.length, to, out, Integer.MAX_VALUE);
        return out.toBytes();
    }

    public static byte[] apply(byte[] from, byte[] patch) {
        In in = new In(patch);
        int length = in.count();
        return Rope.keeping(Slice.of(from)).patched(in, length).head(length);
    }
}
