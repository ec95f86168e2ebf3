package dev.weft.values.tracking;

import dev.weft.values.codec.TypeCodec;
import dev.weft.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stretch of a state's bytes in a {@link StateIndex}. It stands for some neighbouring parts of one object. */
abstract sealed class Span {
    /** The parts as they were when it was written. */
    @Nullable
    Object[] parts = TypeCodec.NO_PARTS;

    /** Its own bytes, which for a branch end before its children's. */
    int length;

    /** For each of the index's {@link StableNumbering}, the ids that its own bytes define. */
    int[][] defined = {};

    /** One of the objects that it defines may have changed. */
    boolean dirty;

    /** Parts with everything below them. A change to any of that has all of them written again. */
    static final class Block extends Span {
        /** It has an object whose changes the barrier may not see, so it is written again at every save. */
        boolean unwatched;

        /** In a hash table: no key of it is in an earlier bucket. Negative until it is needed. */
        int firstBucket = -1;
    }

    /** One object. Its own bytes are its type and head, and its parts are divided among its children. */
    static final class Branch extends Span {
        final Object value;
        final TypeCodec codec;
        List<Span> children = new ArrayList<>();

        /** How many of its bytes come before its head. */
        int typeLength;

        int partCount;

        /** Null unless it is a hash table whose entries can be found by key. */
        @Nullable
        HashBuckets buckets;

        /** For such a table: its bytes from the head on, but for the count of its parts. */
        byte[] tableHead = Bytes.NONE;

        /** The hash codes of the keys under which it has changed, while it is not dirty. */
        final IntArrayList changedKeys = new IntArrayList();

        /** Its bytes from the head on, between the two passes of a save that changes them. */
        byte @Nullable [] newHead;

        Branch(Object value, TypeCodec codec) {
            this.value = value;
            this.codec = codec;
            this.parts = new Object[] {value};
        }
    }

    /** Between the two passes of a save: parts that are to be written in the place of some old spans. */
    static final class Gap extends Span {
        final List<Span> replaced;

        Gap(@Nullable Object[] parts, List<Span> replaced) {
            this.parts = parts;
            this.replaced = replaced;
        }
    }
}
