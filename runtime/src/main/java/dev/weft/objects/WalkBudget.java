package dev.weft.objects;

/**
 * How far calls may walk the heap from one static. A short walk is free, and a longer one too if the static is known to
 * lead to state. The rest comes out of a credit that grows with time, so that a large static costs little CPU however
 * often it is used, and is still walked by each call if that is seldom.
 *
 * <p>Threads race on it without a lock, at which all calls could queue. A lost update only shifts the estimate.
 */
final class WalkBudget {
    private static final int FREE_STEPS = 64;
    private static final int FREE_STEPS_TO_STATE = 4_000;
    private static final int MOST_CREDIT = 200_000;
    private static final long NANOS_PER_STEP = 50_000;

    /** When the credit would have been nothing. */
    private volatile long emptyNanos = System.nanoTime() - MOST_CREDIT * NANOS_PER_STEP;

    private volatile boolean leadsToState;

    /** The steps of the last walk, which may have given up. */
    private volatile int size;

    /** The steps that a call may take now, or 0 if they would not be enough. */
    int allowance() {
        int allowance = free() + credit(System.nanoTime());
        return allowance < size ? 0 : allowance;
    }

    void spend(int steps) {
        if (steps > free()) {
            long now = System.nanoTime();
            emptyNanos = now - Math.max(0, credit(now) - (steps - free())) * NANOS_PER_STEP;
        }
    }

    void learn(int steps, boolean metState) {
        size = steps;
        leadsToState = metState;
    }

    private int credit(long now) {
        return Math.clamp((now - emptyNanos) / NANOS_PER_STEP, 0, MOST_CREDIT);
    }

    private int free() {
        return leadsToState ? FREE_STEPS_TO_STATE : FREE_STEPS;
    }
}
