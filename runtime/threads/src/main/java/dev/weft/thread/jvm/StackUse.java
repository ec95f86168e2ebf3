package dev.weft.thread.jvm;

/**
 * How deep one thread's calls are, and when its stack is next checked; see {@link StackLimits}. Only the thread itself
 * uses it.
 */
public final class StackUse {
    /** A thread that has entered the runtime this often without parking may be recursing without end. */
    private static final int STEPS_BEFORE_PROBE = 256;

    /**
     * Outside all objects only the application's own methods lie between two runtime calls, and this many fit in what a
     * probe has found free. A thread that only starts others never parks, and a probe costs more than a start.
     */
    private static final int STEPS_BETWEEN_PROBES_OUTSIDE = 8;

    private static final int STEPS_BEFORE_DEPTH_CHECK = 4_096;

    /** A yield ends a whole time slice, which counts as this many steps. */
    private static final int STEPS_PER_SLICE = 128;

    private int depth;
    private int stepsSinceParked;
    private int stepsSinceDepthCheck;

    /** The calls on shared objects that the head is inside, on all members. */
    public int depth() {
        return depth;
    }

    public void setDepth(int calls) {
        depth = calls;
    }

    public void enterCall() {
        depth++;
    }

    public void leaveCall() {
        depth--;
    }

    /** The thread enters the runtime. */
    public void step(boolean isOnCarrier, boolean isOutsideObjects) {
        if (++stepsSinceParked > STEPS_BEFORE_PROBE) {
            StackLimits.probe();
            if (isOnCarrier) {
                // That moves its frames off the carrier's stack as parking does, which is far cheaper than more probes.
                stepsSinceParked = 0;
                Thread.yield();
            } else if (isOutsideObjects) {
                stepsSinceParked = STEPS_BEFORE_PROBE - STEPS_BETWEEN_PROBES_OUTSIDE;
            }
        }
        count(1);
    }

    public void parked() {
        stepsSinceParked = 0;
    }

    public void yielded() {
        count(STEPS_PER_SLICE);
    }

    private void count(int steps) {
        stepsSinceDepthCheck += steps;
        if (stepsSinceDepthCheck > STEPS_BEFORE_DEPTH_CHECK) {
            stepsSinceDepthCheck = 0;
            StackLimits.limit();
        }
    }
}
