package dev.weft.store.delta;

import dev.weft.wire.In;

/** The difference between two byte strings, for layers above the store: the new length, and {@link Delta} steps. */
public final class Patch {

    private Patch() {}

    public static byte[] apply(byte[] from, byte[] patch) {
        In in = new In(patch);
        int length = in.count();
        return Rope.keeping(Slice.of(from)).patched(in, length).head(length);
    }
}
