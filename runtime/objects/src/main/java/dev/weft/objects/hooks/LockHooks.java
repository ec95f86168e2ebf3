package dev.weft.objects.hooks;

import dev.weft.objects.barrier.SemaphorePermits;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameLocks;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link Lock}'s methods to their {@link Substitutes} also when they are called on {@code super},
 * and a semaphore's to {@link WaitSubstitutes}. Also counts the permits and the plain monitors that a frame has.
 */
public final class LockHooks {
    private LockHooks() {}

    /** What to give the substitute for a call on {@code super}. The handle makes that call. */
    public static Lock superLock(Lock lock, MethodHandle method) {
        return new SuperLock(lock, method);
    }

    public static void awaitPermit(Semaphore semaphore) {
        WaitSubstitutes.acquireUninterruptibly(semaphore);
    }

    public static void awaitPermits(Semaphore semaphore, int permits) {
        WaitSubstitutes.acquireUninterruptibly(semaphore, permits);
    }

    public static void awaitPermitsOfSuper(Semaphore semaphore, int permits) {
        WaitSubstitutes.acquireAsTheJdkDoes(semaphore, permits);
    }

    /** See {@link SemaphorePermits#moving}. The class is null unless the call is on {@code super}. */
    public static int movingPermits(Semaphore semaphore, @Nullable Class<?> onSuper, String method, int count) {
        return SemaphorePermits.moving(onSuper != null ? onSuper : semaphore.getClass(), method, count);
    }

    public static void acquiredPermits(Semaphore semaphore, int count) {
        SemaphorePermits.acquired(semaphore, count);
    }

    public static void releasingPermits(Semaphore semaphore, int count) {
        SemaphorePermits.releasing(semaphore, count);
    }

    /** The code enters the monitor of an object that is not shared, or leaves one. */
    public static void countPlainMonitors(int change) {
        Frame frame = CurrentThreads.frame();
        if (frame != null) {
            FrameLocks.countPlainMonitors(frame, change);
        }
    }
}
