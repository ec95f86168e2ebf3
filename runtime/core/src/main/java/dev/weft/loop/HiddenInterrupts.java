package dev.weft.loop;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The threads whose interrupt status is off only so that they can park in one of Weft's own waits. No other thread may take that status for used up. */
public final class HiddenInterrupts {
    private static final Set<Thread> THREADS = ConcurrentHashMap.newKeySet();
    private static final AtomicLong RESTORED = new AtomicLong();

    private HiddenInterrupts() {}

    /** The thread's status, whether it is hidden or not. Any thread may ask, with or without the lock. */
    public static boolean isInterrupted(Thread thread) {
        long restored;
        do {
            restored = RESTORED.get();
            if (thread.isInterrupted() || THREADS.contains(thread)) {
                return true;
            }
        } while (restored != RESTORED.get()); // it may have come back between the two looks
        return false;
    }

    /** Returns whether the calling thread had its status set. {@link #restore} must then follow. */
    public static boolean hide() {
        if (!Thread.currentThread().isInterrupted()) {
            return false;
        }
        THREADS.add(Thread.currentThread());
        return Thread.interrupted();
    }

    public static void restore() {
        Thread.currentThread().interrupt();
        RESTORED.incrementAndGet();
        THREADS.remove(Thread.currentThread());
    }
}
