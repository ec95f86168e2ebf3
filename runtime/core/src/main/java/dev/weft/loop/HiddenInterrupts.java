package dev.weft.loop;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The threads whose interrupt status is off only so that they can park for the loop lock. Its holder must not take that status for used up. */
public final class HiddenInterrupts {
    private static final Set<Thread> THREADS = ConcurrentHashMap.newKeySet();

    private HiddenInterrupts() {}

    /** Ask this after the thread's own status, and under the lock. */
    public static boolean has(Thread thread) {
        return THREADS.contains(thread);
    }

    /** Returns whether the calling thread had its status set. {@link #restore} must then follow. */
    static boolean hide() {
        if (!Thread.currentThread().isInterrupted()) {
            return false;
        }
        THREADS.add(Thread.currentThread());
        return Thread.interrupted();
    }

    static void restore() {
        Thread.currentThread().interrupt();
        THREADS.remove(Thread.currentThread());
    }
}
