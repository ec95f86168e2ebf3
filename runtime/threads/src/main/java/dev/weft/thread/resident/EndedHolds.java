package dev.weft.thread.resident;

import dev.weft.model.Ref;

/**
 * Counts the holds that have ended on this node, so that an attempt can tell whether one has overtaken it. A hold that changes nothing leaves no
 * other trace. Objects share counts by hash, which at worst loses an attempt. Used under the loop lock.
 */
public final class EndedHolds {
    private static final int SLOTS = 1_024;

    private final int[] counts = new int[SLOTS];

    EndedHolds() {}

    public void add(Ref ref) {
        counts[slot(ref)]++;
    }

    /** Changes whenever a hold of that object ends. */
    public int of(Ref ref) {
        return counts[slot(ref)];
    }

    private static int slot(Ref ref) {
        return (int) (ref.hash() >>> 12) & (SLOTS - 1);
    }
}
