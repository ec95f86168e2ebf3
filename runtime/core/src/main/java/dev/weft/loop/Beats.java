package dev.weft.loop;

/**
 * The moments at which {@linkplain Loop#scheduleChore chores} run. A batch begins with cold caches, so any kind of work costs far more
 * the first time in a batch than the next, and a message to a peer that has no other costs a packet. So all members do their chores
 * together, and most batches have none to do or to receive. See journal/turn.md.
 */
final class Beats {
    static final long APART_NANOS = 32_000_000;

    private Beats() {}

    /** Lengthens the delay until it ends on a beat of that clock. */
    static long stretch(long nowNanos, long delayNanos) {
        long least = Math.max(0, delayNanos);
        return least + Math.floorMod(-(nowNanos + least), APART_NANOS);
    }
}
