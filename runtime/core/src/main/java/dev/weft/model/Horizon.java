package dev.weft.model;

import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Each record from before the {@link Round round} is saved in its own shard's log, or lost for good, unless that shard is
 * excepted. Nobody needs to remember such a record. A later horizon may pass less than an earlier one, and both stay true.
 */
public record Horizon(long round, IntSet excepted) {
    /** It has passed nothing. */
    public static final Horizon NONE = new Horizon(0, IntSet.of());

    public boolean hasPassed(int shard, long recordsRound) {
        return recordsRound < round && !excepted.contains(shard);
    }

    /** Whether some record is passed by this horizon and not by the other. */
    public boolean passesMoreThan(Horizon other) {
        return round > other.round || (round > 0 && !excepted.containsAll(other.excepted));
    }
}
