package dev.weft.store.delta;

import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Arrays;

/** The difference between two byte strings, for layers above the store: the new length, and {@link Delta} steps. */
public final class Patch {
    /** Bytes that have moved are not looked for up to this length, since sending them all costs less than the search. */
    private static final int SMALL_BYTES = 1024;

    private Patch() {}

    /** Whether {@link #inPlace} suits the two. */
    public static boolean lineUp(byte[] from, byte[] to) {
        return from.length == to.length && to.length <= SMALL_BYTES;
    }

    /**
     * The patch from a value that begins with {@code from} to one that begins with {@code to}, which is as long. Both end with the
     * same few more bytes.
     */
    public static byte[] inPlace(byte[] from, byte[] to, int more) {
        int length = to.length;
        Out out = new Out().varint(length + more);
        int at = 0;
        while (at < length + more) {
            int same = at;
            while (same <= length - Long.BYTES && Bytes.i64(from, same) != Bytes.i64(to, same)) {
                same += Long.BYTES;
            }
            same = same > length - Long.BYTES ? length : same;
            // Each byte of a patch is logged about ten times, and a changed number mostly keeps its high bytes.
            while (same > at && from[same - 1] == to[same - 1]) {
                same--;
            }
            int run = Arrays.mismatch(from, same, length, to, same, length);
            run = run < 0 ? length + more - same : run;
            out.varint(same - at).raw(to, at, same - at).varint(run);
            if (run > 0) {
                out.varint(same);
            }
            at = same + run;
        }
        return out.toBytes();
    }

    public static byte[] apply(byte[] from, byte[] patch) {
        In in = new In(patch);
        int length = in.count();
        return Rope.keeping(Slice.of(from)).patched(in, length).head(length);
    }
}
