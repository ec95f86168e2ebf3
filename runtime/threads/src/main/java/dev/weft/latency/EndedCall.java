package dev.weft.latency;

import dev.weft.inspect.CallTime;

/** The times of the call that is being recorded. One instance serves all calls, so that recording allocates nothing. */
final class EndedCall {
    static final int RANKS = CallTime.Rank.values().length;

    /** By the ordinal of each {@link CallTime.Rank}. */
    final long[] ranked = new long[RANKS];

    long endNanos;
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
        ranked[CallTime.Rank.OWN.ordinal()] = own;
        ranked[CallTime.Rank.LOCK.ordinal()] = lock;
        ranked[CallTime.Rank.WAIT.ordinal()] = waiting;
        ranked[CallTime.Rank.TOTAL.ordinal()] = total();
    }

    long total() {
        return own + onward + lock + waiting;
    }

    CallTime time() {
        return new CallTime(own, onward, lock, waiting);
    }
}
