package dev.weft.models.keep.data;

/** Two numbers in one long, ordered by the first. A stamp is a term and an index, and a round is an epoch and a count. */
public final class Pair {
    private Pair() {}

    public static long of(int first, int second) {
        return (long) first << 32 | second;
    }

    public static int first(long pair) {
        return (int) (pair >> 32);
    }
}
