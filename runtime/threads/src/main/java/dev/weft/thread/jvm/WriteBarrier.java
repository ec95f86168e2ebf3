package dev.weft.thread.jvm;

import dev.weft.loop.SpinLock;

/**
 * The write barrier's switches. Woven code skips the barrier while it is <em>off</em>. A thread that is <em>armed</em>
 * must report each change before it makes it: it runs beside a monitor's holder, or a snapshot is stopping it. Threads
 * share slots by their IDs, so a thread may also report without need.
 *
 * <p>Why plain reads are enough is in {@code docs/internals/weaving.md}.
 */
public final class WriteBarrier {
    /** How many times threads are armed. Whoever arms one is that thread, or sees to it that the thread stops once. */
    public static int armed;

    /** A crash may arm thousands of threads at once, and those should seldom share a slot with one that computes. */
    private static final int SLOTS = 1 << 15;

    private static final int[] COUNTS = new int[SLOTS];
    private static final SpinLock LOCK = new SpinLock();

    /** The {@link #threshold} while the barrier is off. */
    public static final long OFF = Long.MAX_VALUE;

    /**
     * A change takes the slow path if the hash and lock bits of its object exceed this. While the barrier is on it is zero, since
     * whatever is claimed or marked has an identity hash. It is negative while any thread is armed.
     */
    public static long threshold = OFF;

    /** The same, for after a change. The compiler can neither reuse an earlier read for this one, nor for the reads that follow. */
    public static volatile long thresholdNow = OFF;

    private static boolean staysOn;

    private WriteBarrier() {}

    /** Before a change. */
    public static boolean isOn() {
        return threshold != OFF;
    }

    /** After a change. */
    public static boolean isOnNow() {
        return thresholdNow != OFF;
    }

    /** For good. */
    public static void switchOn() {
        try (var _ = LOCK.lock()) {
            staysOn = true;
            setThreshold();
        }
    }

    public static boolean isArmed() {
        return armed != 0 && COUNTS[slot(Thread.currentThread())] != 0;
    }

    /** Each call is matched by one {@link #disarm}. */
    public static void arm(Thread thread) {
        count(slot(thread), 1);
    }

    public static void disarm(Thread thread) {
        count(slot(thread), -1);
    }

    private static void count(int slot, int change) {
        try (var _ = LOCK.lock()) {
            COUNTS[slot] += change;
            armed += change;
            setThreshold();
        }
    }

    private static void setThreshold() {
        threshold = armed != 0 ? -1 : staysOn ? 0 : OFF;
        thresholdNow = threshold;
    }

    private static int slot(Thread thread) {
        return (int) thread.threadId() & (SLOTS - 1);
    }
}
