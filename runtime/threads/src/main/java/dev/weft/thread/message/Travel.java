package dev.weft.thread.message;

import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * What a call has with it that has travelled on from its first callee.
 *
 * @param base the member that awaits the answer
 * @param baseDepth the depth of the base's call
 * @param tails see {@link Tail}. They are the first {@code tailBytes} of the array
 * @param elapsedNanos the time since the first tail left. It only serves the methods' times
 * @param sentAt a cluster time, no earlier than the one at which that was true
 */
@SuppressWarnings("ArrayRecordComponent") // never compared
public record Travel(long base, int baseDepth, byte[] tails, int tailBytes, long elapsedNanos, long sentAt)
        implements Writable {
    // The fixed part, which the tails follow.
    private static final int BASE = 0;
    private static final int ELAPSED = 8;
    private static final int SENT_AT = 16;
    private static final int BASE_DEPTH = 24;
    private static final int TAIL_BYTES = 28;
    private static final int FIXED_BYTES = 32;

    public static Travel read(In in) {
        return read(in, Bytes.NONE);
    }

    /** The tails overwrite that array if they fit. */
    static Travel read(In in, byte[] room) {
        int at = in.skip(FIXED_BYTES);
        byte[] bytes = in.array();
        int tailBytes = Bytes.i32(bytes, at + TAIL_BYTES);
        int from = in.skip(tailBytes);
        byte[] tails = tailBytes <= room.length ? room : new byte[tailBytes];
        System.arraycopy(bytes, from, tails, 0, tailBytes);
        return new Travel(
                Bytes.i64(bytes, at + BASE),
                Bytes.i32(bytes, at + BASE_DEPTH),
                tails,
                tailBytes,
                Bytes.i64(bytes, at + ELAPSED),
                Bytes.i64(bytes, at + SENT_AT));
    }

    @Override
    public void write(Out out) {
        int at = out.skip(FIXED_BYTES + tailBytes);
        byte[] bytes = out.array();
        Bytes.setI64(bytes, at + BASE, base);
        Bytes.setI64(bytes, at + ELAPSED, elapsedNanos);
        Bytes.setI64(bytes, at + SENT_AT, sentAt);
        Bytes.setI32(bytes, at + BASE_DEPTH, baseDepth);
        Bytes.setI32(bytes, at + TAIL_BYTES, tailBytes);
        System.arraycopy(tails, 0, bytes, at + FIXED_BYTES, tailBytes);
    }
}
