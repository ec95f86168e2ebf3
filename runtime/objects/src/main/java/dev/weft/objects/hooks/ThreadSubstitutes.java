package dev.weft.objects.hooks;

import dev.weft.loop.HiddenInterrupts;
import dev.weft.thread.JavaThreads;
import dev.weft.thread.jvm.ThreadStatus;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** As {@link Substitutes}, for the methods of {@link Thread} and {@link LockSupport} that would see only one member. */
public final class ThreadSubstitutes {
    private ThreadSubstitutes() {}

    public static Thread currentThread() {
        return JavaThreads.current();
    }

    public static Thread.State getState(Thread thread) {
        ThreadStatus status = overrides(thread, "getState") ? null : JavaThreads.status(thread);
        return status == null ? thread.getState() : status.state();
    }

    public static boolean interrupted() {
        JavaThreads.refreshStatus();
        if (!Thread.interrupted()) {
            return false;
        }
        JavaThreads.refreshStatus();
        return true;
    }

    public static boolean isInterrupted(Thread thread) {
        JavaThreads.refreshStatus();
        return thread.isInterrupted() || (isInterruptedOutOfSight(thread) && !overrides(thread, "isInterrupted"));
    }

    /** The thread may make its first call, or end, at any moment. So its own status is read both before and after its head's. */
    private static boolean isInterruptedOutOfSight(Thread thread) {
        if (HiddenInterrupts.isInterrupted(thread)) {
            return true;
        }
        ThreadStatus status = JavaThreads.status(thread);
        return status == null ? HiddenInterrupts.isInterrupted(thread) : status.interrupted();
    }

    public static void interrupt(Thread thread) {
        if (overrides(thread, "interrupt")) {
            thread.interrupt();
        } else {
            JavaThreads.interrupt(thread);
        }
    }

    private static boolean overrides(Thread thread, String method) {
        try {
            return thread.getClass().getClassLoader() != null
                    && thread.getClass().getMethod(method).getDeclaringClass() != Thread.class;
        } catch (NoSuchMethodException e) {
            throw new AssertionError(e);
        }
    }

    public static void unpark(@Nullable Thread thread) {
        if (thread != null) {
            JavaThreads.unpark(thread);
        }
    }

    public static void park() {
        JavaThreads.park(LockSupport::park);
    }

    public static void park(@Nullable Object blocker) {
        JavaThreads.park(() -> LockSupport.park(blocker));
    }

    public static void parkNanos(long nanos) {
        if (nanos > 0) {
            JavaThreads.park(() -> LockSupport.parkNanos(nanos));
        }
    }

    public static void parkNanos(@Nullable Object blocker, long nanos) {
        if (nanos > 0) {
            JavaThreads.park(() -> LockSupport.parkNanos(blocker, nanos));
        }
    }

    public static void parkUntil(long deadline) {
        JavaThreads.park(() -> LockSupport.parkUntil(deadline));
    }

    public static void parkUntil(@Nullable Object blocker, long deadline) {
        JavaThreads.park(() -> LockSupport.parkUntil(blocker, deadline));
    }
}
