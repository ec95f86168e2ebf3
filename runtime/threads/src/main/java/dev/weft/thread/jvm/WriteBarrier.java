package dev.weft.thread.jvm;

import dev.weft.loop.SpinLock;
import java.lang.foreign.Arena;

/**
 * The write barrier's switches. Woven code skips the barrier while it is <em>off</em>. A thread that is <em>armed</em>
 * must report each change before it makes it: it runs beside a monitor's holder, or a snapshot is stopping it. Threads
 * share 64 bits by their IDs, so a thread may also report without need.
 *
 * <p>Why plain reads are enough is in {@code docs/internals/weaving.md}.
 */
public final class WriteBarrier {
    /** Whoever sets a thread's bit is that thread, or sees to it that the thread stops once. */
    public static long armed;

    private static final int[] COUNTS = new int[Long.SIZE];
    private static final SpinLock LOCK = new SpinLock();

    private static boolean on;

    /** The same. A VarHandle could read one field both ways, but is slow until the code is optimised. */
    private static volatile boolean onNow;

    private static boolean staysOn;

    private WriteBarrier() {}

    /** Before a change. */
    public static boolean isOn() {
        return on;
    }

    /** After a change. The compiler can neither reuse an earlier read for this one, nor for the reads that follow. */
    public static boolean isOnNow() {
        return onNow;
    }

    /** For good. */
    public static void switchOn() {
        try (var _ = LOCK.lock()) {
            staysOn = true;
            on = true;
            onNow = true;
        }
    }

    /**
     * Has every thread of the process pass a full fence, which spares them one of their own in a race with a rare
     * event. The JVM does that to close a shared arena, since no thread may be about to use it.
     */
    public static void fenceAllThreads() {
        Arena.ofShared().close();
    }

    public static boolean isArmed() {
        return armed != 0 && (armed & (1L << slot(Thread.currentThread()))) != 0;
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
            armed = COUNTS[slot] == 0 ? armed & ~(1L << slot) : armed | (1L << slot);
            on = staysOn || armed != 0;
            onNow = on;
        }
    }

    private static int slot(Thread thread) {
        return (int) (thread.threadId() % Long.SIZE);
    }
}
