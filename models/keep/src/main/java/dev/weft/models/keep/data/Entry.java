package dev.weft.models.keep.data;

import java.util.List;

/** A shard's line in a view, as the product's {@code placement.Entry}. The controllers change only a copy that no view has yet. */
public final class Entry {
    public static final int NONE = -1;

    public int revision;
    public int term;

    /** The last term whose start the controllers know to be saved. */
    public int settled;

    /** The epoch that last broke off the service. It also stands for the generation. */
    public int fence;

    public List<Integer> voters = List.of();

    /** The voters to change to, or none. */
    public List<Integer> target = List.of();

    public int primary = NONE;

    /** The last term's primary, while it hands over. */
    public int giver = NONE;

    /** Whether recovery must hear every voter. */
    public boolean doubted;

    /** Records of earlier terms may have been saved and then lost. */
    public int salvagedBefore;

    /** Whether a borrower has an object that the primary may not know of. */
    public boolean unclaimed;

    /** Whether the service was broken off, and the shard has not been cleared since (rule 7). */
    public boolean closed = true;

    /** The epoch in which the log may have lost guests, or 0 once no shard can need those (rule 11). */
    public int lostAt;

    public boolean isSettled() {
        return primary != NONE && settled == term;
    }

    public boolean involves(int node) {
        return voters.contains(node) || target.contains(node);
    }

    public Entry copy() {
        Entry next = new Entry();
        next.revision = revision;
        next.term = term;
        next.settled = settled;
        next.fence = fence;
        next.voters = voters;
        next.target = target;
        next.primary = primary;
        next.giver = giver;
        next.doubted = doubted;
        next.salvagedBefore = salvagedBefore;
        next.unclaimed = unclaimed;
        next.closed = closed;
        next.lostAt = lostAt;
        return next;
    }
}
