package dev.weft.objects.hooks;

import dev.weft.objects.barrier.SemaphorePermits;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameLocks;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link Lock}'s methods to their {@link Substitutes} also when they are called by reflection, by a handle, or on {@code super},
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

    /** The method to invoke in this one's place. */
    public static @Nullable Method invokedMethod(@Nullable Method method, @Nullable Object target) {
        Method substitute = substituteFor(method, target);
        return substitute == null ? method : substitute;
    }

    /** The arguments for {@link #invokedMethod}. */
    public static @Nullable Object @Nullable [] invokedArguments(
            @Nullable Method method, @Nullable Object target, @Nullable Object @Nullable [] arguments) {
        if (substituteFor(method, target) == null) {
            return arguments;
        }
        @Nullable Object[] all = new Object[1 + (arguments == null ? 0 : arguments.length)];
        all[0] = target;
        if (arguments != null) {
            System.arraycopy(arguments, 0, all, 1, arguments.length);
        }
        return all;
    }

    private static @Nullable Method substituteFor(@Nullable Method method, @Nullable Object target) {
        return target instanceof Lock
                        && method != null
                        && !Modifier.isStatic(method.getModifiers())
                        && method.getDeclaringClass().isInstance(target)
                ? find(method.getName(), MethodType.methodType(method.getReturnType(), method.getParameterTypes()))
                : null;
    }

    /** The handle is for an instance method of that name. Returns one of the same type. */
    static MethodHandle substituted(MethodHandle handle, String name) throws IllegalAccessException {
        MethodType type = handle.type();
        Method substitute =
                Lock.class.isAssignableFrom(type.parameterType(0)) ? find(name, type.dropParameterTypes(0, 1)) : null;
        return substitute == null
                ? handle
                : MethodHandles.lookup().unreflect(substitute).asType(type);
    }

    static @Nullable Method find(String name, MethodType type) {
        try {
            Method found = Substitutes.class.getMethod(
                    name, type.insertParameterTypes(0, Lock.class).parameterArray());
            return found.getReturnType() == type.returnType() ? found : null;
        } catch (NoSuchMethodException _) {
            return null;
        }
    }
}
