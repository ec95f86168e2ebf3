package dev.weft.loop;

/**
 * Says when a loop with cores to spare should poll its sockets and not sleep, since waking takes longer than a hop. It
 * only steers, so races do no harm.
 */
final class Alertness {
    /** While threads queue for a lock, each wake-up of its holder is time for all of them. */
    private static final long AFTER_URGENT_NANOS = 10_000_000;

    private static final long AFTER_LONE_NANOS = 1_500_000;

    /** Lone threads may keep the loop awake for one part of the time in this many, and save up this much. */
    private static final int LONE_SHARE = 5;

    private static final long MOST_SAVED_NANOS = 20_000_000;

    private long urgentUntil;
    private long loneUntil;

    /** By when the time spent awake for lone threads will have been earned. */
    private long paidUntil;

    Alertness(long now) {
        urgentUntil = now;
        loneUntil = now;
        paidUntil = now;
    }

    void urgentLeft(long now) {
        urgentUntil = now + AFTER_URGENT_NANOS;
    }

    void loneLeft(long now) {
        if (paidUntil - now < LONE_SHARE * MOST_SAVED_NANOS) {
            long added = AFTER_LONE_NANOS - Math.max(0, loneUntil - now);
            paidUntil = now + Math.max(0, paidUntil - now) + LONE_SHARE * added;
            loneUntil = now + AFTER_LONE_NANOS;
        }
    }

    boolean expectsUrgent(long now) {
        return now - urgentUntil < 0;
    }

    boolean expectsAny(long now) {
        return expectsUrgent(now) || now - loneUntil < 0;
    }
}
