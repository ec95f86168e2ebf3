package dev.weft.thread;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Says which threads must report each change before they make it: those that run beside a monitor's holder, and those
 * that a snapshot is stopping. Threads share 64 bits by their IDs, so a thread may also report without need.
 */
public final class Barrier {
    /** Woven code reads it before each store. Whoever sets a thread's bit also sees to it that the thread stops once. */
    public static long armed;

    private static final int[] COUNTS = new int[Long.SIZE];

    private static final AtomicBoolean BUSY = new AtomicBoolean();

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

    /** It spins, since its callers may hold the loop lock and must not leave their carriers. */
    private static void count(int slot, int change) {
        while (!BUSY.compareAndSet(false, true)) {
            Thread.onSpinWait();
        }
        COUNTS[slot] += change;
        armed = COUNTS[slot] == 0 ? armed & ~(1L << slot) : armed | (1L << slot);
        BUSY.set(false);
    }

    private static int slot(Thread thread) {
        return (int) (thread.threadId() % Long.SIZE);
    }
}
