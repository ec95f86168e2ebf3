package dev.weft.membership.protocol;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.ints.AbstractIntSet;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntIterators;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;

/** Encodes a set of shards as a list or as a bit for each shard, whichever is shorter. No encoding is empty. */
public final class ShardSets {
    private static final int BITS_PER_LISTED = 16;

    private ShardSets() {}

    /** Takes the bits over. After a mass loss a set has most shards, and every member reads and compares several a second. */
    public static IntSet of(BitSet shards) {
        return new Bits(shards);
    }

    public static byte[] bytes(IntSet shards) {
        BitSet bits = bitsOf(shards);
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
        return of(in.bool() ? BitSet.valueOf(in.bytes()) : bitsOf(Encodings.counts(in)));
    }

    private static BitSet bitsOf(IntCollection shards) {
        if (shards instanceof Bits known) {
            return known.bits;
        }
        BitSet bits = new BitSet();
        shards.forEach((int shard) -> bits.set(shard));
        return bits;
    }

    private static final class Bits extends AbstractIntSet {
        private final BitSet bits;
        private final int size;

        Bits(BitSet bits) {
            this.bits = bits;
            size = bits.cardinality();
        }

        @Override
        public int size() {
            return size;
        }

        @Override
        public boolean contains(int shard) {
            return shard >= 0 && bits.get(shard);
        }

        @Override
        public boolean containsAll(IntCollection others) {
            if (others.isEmpty()) {
                return true;
            }
            BitSet lacking = (BitSet) bitsOf(others).clone();
            lacking.andNot(bits);
            return lacking.isEmpty();
        }

        @Override
        public IntIterator iterator() {
            return IntIterators.asIntIterator(bits.stream().iterator());
        }
    }
}
