package dev.weft.objects.hooks;

import dev.weft.spi.SharedClasses;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;

/**
 * A lock as one call such as {@code super.lock()} sees it, so that the call can have its {@linkplain Substitutes substitute}.
 * Only the method that the handle stands for may be used.
 */
record SuperLock(Lock self, MethodHandle method) implements Lock {
    /** The lock that the application has. */
    static Lock unwrap(Lock lock) {
        return lock instanceof SuperLock view ? view.self : lock;
    }

    @Override
    public void lock() {
        run();
    }

    @Override
    public void lockInterruptibly() {
        run();
    }

    @Override
    public void unlock() {
        run();
    }

    private void run() {
        try {
            method.invoke(self);
        } catch (Throwable e) {
            throw SharedClasses.rethrow(e);
        }
    }

    @Override
    public boolean tryLock() {
        try {
            return (boolean) method.invoke(self);
        } catch (Throwable e) {
            throw SharedClasses.rethrow(e);
        }
    }

    @Override
    public boolean tryLock(long time, TimeUnit unit) {
        try {
            return (boolean) method.invoke(self, time, unit);
        } catch (Throwable e) {
            throw SharedClasses.rethrow(e);
        }
    }

    @Override
    public Condition newCondition() {
        return self.newCondition();
    }
}
