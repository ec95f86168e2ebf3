package dev.weft.thread;

import dev.weft.loop.SpinLock;

/**
 * Says which threads must report each change before they make it: those that run beside a monitor's holder, and those
 * that a snapshot is stopping. Threads share 64 bits by their IDs, so a thread may also report without need.
 */
public final class Barrier {
    /** Woven code reads it before each store. Whoever sets a thread's bit also sees to it that the thread stops once. */
    public static long armed;

    private static final int[] COUNTS = new int[Long.SIZE];

    private static final SpinLock LOCK = new SpinLock();

    private Barrier() {}

    public static boolean isArmed() {
        return armed != 0 && (armed & (1L << slot(Thread.currentThread()))) != 0;
    }

    /** Each call is matched by one {@link #disarm}. */
    static void arm(Thread thread) {
        count(slot(thread), 1);
    }

    static void disarm(Thread thread) {
        count(slot(thread), -1);
    }

    private static void count(int slot, int change) {
        try (var _ = LOCK.lock()) {
            COUNTS[slot] += change;
            armed = COUNTS[slot] == 0 ? armed & ~(1L << slot) : armed | (1L << slot);
        }
    }

    private static int slot(Thread thread) {
        return (int) (thread.threadId() % Long.SIZE);
    }
}
