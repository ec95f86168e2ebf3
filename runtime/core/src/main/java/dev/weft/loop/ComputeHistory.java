package dev.weft.loop;

/**
 * Which of one method's latest calls have computed. A call that is likely to does not begin on the leader, where it would hold the loop
 * up until the watchdog had found it. This only steers, so it is updated without care for races.
 */
public final class ComputeHistory {
    private static final int REMEMBERED = 0xFFFF;

    /** A short call could wait for long among those that compute, so it takes eight in a row to send the next one there. */
    private static final int IN_A_ROW = 0xFF;

    /** A bit for each call, the latest lowest. */
    private int computed;

    /** The calling thread is about to run the method, and may be kept off its carrier. */
    public void begin() {
        int known = computed;
        if (known != 0 && VirtualThreads.scheduledOf(Thread.currentThread()) instanceof Task task) {
            task.scheduler.stepAside(task, (known & IN_A_ROW) == IN_A_ROW);
        }
    }

    /** The method has returned. This does what {@link Loop#leaveLowCarrier} does. */
    public void end() {
        boolean hasComputed = VirtualThreads.scheduledOf(Thread.currentThread()) instanceof Task task
                && task.scheduler.leaveLowCarrier();
        if (hasComputed || computed != 0) {
            computed = (computed << 1 | (hasComputed ? 1 : 0)) & REMEMBERED;
        }
    }
}
