package dev.weft.store.delta;

import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Scratch;
import java.util.Arrays;

/** The difference between two byte strings, for layers above the store: the new length, and {@link Delta} steps. */
public final class Patch {
    /** Bytes that have moved are not looked for up to this length, since sending them all costs less than the search. */
    private static final int SMALL_BYTES = 1024;

    private static final Scratch SCRATCH = new Scratch();

    private final Out out;

    /** Begins a patch that makes a value of that length. The steps that follow must add up to it. */
    public Patch(int length) {
        out = SCRATCH.take().varint(length);
    }

    /** Whether {@link #changeInPlace} suits the two. */
    public static boolean lineUp(byte[] from, byte[] to) {
        return from.length == to.length && to.length <= SMALL_BYTES;
    }

    /** The new value goes on with {@code to}, and the old one begins with {@code from}, which is as long. */
    public void changeInPlace(byte[] from, byte[] to) {
        int length = to.length;
        for (int at = 0; at < length; ) {
            int same = at;
            while (same <= length - Long.BYTES && Bytes.i64(from, same) != Bytes.i64(to, same)) {
                same += Long.BYTES;
            }
            if (same > length - Long.BYTES) {
                add(to, at, length - at);
                return;
            }
            int run = Arrays.mismatch(from, same, length, to, same, length);
            run = run < 0 ? length - same : run;
            out.varint(same - at).raw(to, at, same - at).varint(run).varint(same);
            at = same + run;
        }
    }

    /** The new value goes on with these bytes. */
    public void add(byte[] bytes, int offset, int length) {
        out.varint(length).raw(bytes, offset, length).varint(0);
    }

    /** The new value goes on with this number, as {@link Out#i32} writes it. */
    public void addI32(int value) {
        out.varint(Integer.BYTES).i32(value).varint(0);
    }

    /** The patch's bytes. It takes no more steps. */
    public byte[] finish() {
        return SCRATCH.finish(out);
    }

    public static byte[] apply(byte[] from, byte[] patch) {
        In in = new In(patch);
        int length = in.count();
        return Rope.keeping(Slice.of(from)).patched(in, length).head(length);
    }
}
