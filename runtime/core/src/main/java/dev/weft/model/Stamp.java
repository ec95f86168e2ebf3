package dev.weft.model;

/**
 * A record's place in its shard's history, packed in a long: the term of the primary that wrote it, then its index in
 * that term, from 1. Stamps of one shard are never reused and rise with time; 0 is before every record.
 */
public final class Stamp {
    private static final int INDEX_BITS = 40;

    private Stamp() {}

    public static long of(int term, long index) {
        return (long) term << INDEX_BITS | index;
    }

    public static int term(long stamp) {
        return (int) (stamp >>> INDEX_BITS);
    }

    public static long index(long stamp) {
        return stamp & ((1L << INDEX_BITS) - 1);
    }
}
