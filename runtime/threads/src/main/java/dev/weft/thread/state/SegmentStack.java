package dev.weft.thread.state;

import dev.weft.thread.head.Progress;
import dev.weft.thread.jvm.StackLimits;

/**
 * How deep one thread's calls are, and when its stack is next checked; see {@link StackLimits}. Only the thread itself
 * uses it. This is a layer of every {@link ThreadSegment}.
 */
public abstract sealed class SegmentStack extends Progress permits SegmentCalls {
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

    private int callDepth;
    private int stepsSinceParked;
    private int stepsSinceDepthCheck;

    /** The calls on shared objects that the head is inside, on all members. */
    public int callDepth() {
        return callDepth;
    }

    public void setCallDepth(int calls) {
        callDepth = calls;
    }

    public void enterCall() {
        callDepth++;
    }

    public void leaveCall() {
        callDepth--;
    }

    /** The thread enters the runtime. */
    public void noteStep(boolean isOnCarrier, boolean isOutsideObjects) {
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

    public void noteParked() {
        stepsSinceParked = 0;
    }

    public void noteYielded() {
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
