package dev.weft.latency;

import dev.weft.inspect.CallTime;

/** The times of the call that is being recorded. One instance serves all calls, so that recording allocates nothing. */
final class EndedCall {
    static final int RANKS = CallTime.Rank.values().length;

    private static final int OWN = CallTime.Rank.OWN.ordinal();
    private static final int LOCK = CallTime.Rank.LOCK.ordinal();
    private static final int WAIT = CallTime.Rank.WAIT.ordinal();
    private static final int TOTAL = CallTime.Rank.TOTAL.ordinal();

    /** By the ordinal of each {@link CallTime.Rank}. */
    final long[] ranked = new long[RANKS];

    long endNanos;
    long total;
    long own;
    long onward;
    long lock;
    long waiting;

    void set(long start, long end, long onwardNanos, long lockNanos, long waitNanos) {
        endNanos = end;
        onward = onwardNanos;
        lock = lockNanos;
        waiting = waitNanos;
        own = Math.max(0, end - start - onward - lock - waiting);
        total = own + onward + lock + waiting;
        long[] byRank = ranked;
        byRank[OWN] = own;
        byRank[LOCK] = lock;
        byRank[WAIT] = waiting;
        byRank[TOTAL] = total;
    }

    CallTime time() {
        return new CallTime(own, onward, lock, waiting);
    }
}
