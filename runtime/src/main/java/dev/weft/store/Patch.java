package dev.weft.store;

import dev.weft.wire.In;
import dev.weft.wire.Out;

/** The difference between two byte strings, for layers above the store. */
public final class Patch {
    private Patch() {}

    /** What {@link #apply} needs to turn {@code from} into {@code to}. */
    public static byte[] between(byte[] from, byte[] to) {
        Out out = new Out().varint(to.length);
        Delta.write(Slice.of(from), to, out);
        return out.toBytes();
    }

    public static byte[] apply(byte[] from, byte[] patch) {
        In in = new In(patch);
        byte[] to = new byte[in.count()];
        Slice steps = Slice.next(in, in.remaining());
        Delta.check(steps, from.length, to.length);
        Delta.apply(steps, Slice.of(from), Slice.of(to));
        return to;
    }
}
