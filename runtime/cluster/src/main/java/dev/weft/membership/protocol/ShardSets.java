package dev.weft.membership.protocol;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;

/** Encodes a set of shards as a list or as a bit for each shard, whichever is shorter. No encoding is empty. */
public final class ShardSets {
    private static final int BITS_PER_LISTED = 16;

    private ShardSets() {}

    public static byte[] bytes(IntSet shards) {
        BitSet bits = new BitSet();
        shards.forEach((int shard) -> bits.set(shard));
        Out out = new Out();
        if (bits.length() < shards.size() * BITS_PER_LISTED) {
            out.bool(true).bytes(bits.toByteArray());
        } else {
            Encodings.counts(out.bool(false), shards);
        }
        return out.toBytes();
    }

    public static IntSet read(byte[] bytes) {
        In in = new In(bytes);
        return in.bool()
                ? IntOpenHashSet.toSet(BitSet.valueOf(in.bytes()).stream())
                : new IntOpenHashSet(Encodings.counts(in));
    }
}
