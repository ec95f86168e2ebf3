package dev.weft.objects;

/**
 * How far calls may walk the heap from one static. A short walk is free, and a longer one too if the static is known to
 * lead to state. The rest comes out of a credit that grows with time, so that a large static costs little CPU however
 * often it is used, and is still walked by each call if that is seldom.
 */
final class WalkBudget {
    private static final int FREE_STEPS = 64;
    private static final int FREE_STEPS_TO_STATE = 4_000;
    private static final int MOST_CREDIT = 200_000;
    private static final long NANOS_PER_STEP = 50_000;

    private long credit = MOST_CREDIT;
    private long creditedNanos = System.nanoTime();
    private boolean leadsToState;

    /** The steps of the last walk, which may have given up. */
    private int size;

    /** The steps that a call may take now, or 0 if they would not be enough. */
    synchronized int allowance() {
        long earned = (System.nanoTime() - creditedNanos) / NANOS_PER_STEP;
        creditedNanos += earned * NANOS_PER_STEP;
        credit = Math.min(MOST_CREDIT, credit + earned);
        int allowance = free() + (int) credit;
        return allowance < size ? 0 : allowance;
    }

    synchronized void spend(int steps) {
        credit = Math.max(0, credit - Math.max(0, steps - free()));
    }

    synchronized void learn(int steps, boolean metState) {
        size = steps;
        leadsToState = metState;
    }

    private int free() {
        return leadsToState ? FREE_STEPS_TO_STATE : FREE_STEPS;
    }
}
