package dev.weft.thread.change;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * Names the key whose presence says that one attempt at a transaction has committed.
 *
 * @param shard the one that stores the key, which is that of the first object changed
 * @param origin the member on which the transaction's thread began
 * @param attempt a number that this member gives to no other
 */
public record Decision(int shard, long origin, long attempt) implements Writable {
    public static Decision read(In in) {
        return new Decision(in.count(), in.varint(), in.varint());
    }

    @Override
    public void write(Out out) {
        out.varint(shard).varint(origin).varint(attempt);
    }
}
