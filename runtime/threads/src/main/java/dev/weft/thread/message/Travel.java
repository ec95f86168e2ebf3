package dev.weft.thread.message;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * What a call has with it that has travelled on from its first callee.
 *
 * @param base the member that awaits the answer
 * @param baseDepth the depth of the base's call
 * @param tails see {@link Tail}
 * @param elapsedNanos the time since the first tail left. It only serves the methods' times
 * @param sentAt a cluster time, no earlier than the one at which that was true
 */
@SuppressWarnings("ArrayRecordComponent") // never compared
public record Travel(long base, int baseDepth, byte[] tails, long elapsedNanos, long sentAt) implements Writable {
    static Travel read(In in) {
        return new Travel(in.varint(), in.count(), in.bytes(), in.varint(), in.i64());
    }

    @Override
    public void write(Out out) {
        out.varint(base).varint(baseDepth).bytes(tails).varint(elapsedNanos).i64(sentAt);
    }
}
