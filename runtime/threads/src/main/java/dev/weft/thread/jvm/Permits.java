package dev.weft.thread.jvm;

import java.util.concurrent.locks.LockSupport;

/**
 * The {@link LockSupport} permits that the application has given to Java threads. The runtime parks threads too, and a
 * park takes the JDK's permit, whoever gave it. So the application's are also noted here, where only its own parks take
 * them.
 */
public final class Permits {
    private static final ThreadMap<Thread> GIVEN = new ThreadMap<>();

    /** Each head that leaves asks for its permit, and most applications never give one. */
    private static volatile boolean anyGiven;

    private Permits() {}

    /** Unparks the thread for the application. */
    public static void give(Thread thread) {
        anyGiven = true;
        GIVEN.put(thread, thread);
        LockSupport.unpark(thread);
    }

    /** Takes the calling thread's permit, and returns whether it had one. */
    public static boolean take() {
        return anyGiven && GIVEN.remove(Thread.currentThread());
    }
}
