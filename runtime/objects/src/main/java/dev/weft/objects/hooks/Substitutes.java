package dev.weft.objects.hooks;

import dev.weft.ThreadFailedError;
import dev.weft.model.ThreadId;
import dev.weft.objects.ObjectSpace;
import dev.weft.objects.barrier.PatchReports;
import dev.weft.objects.shared.Constructions;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.objects.shared.SharedObject;
import dev.weft.objects.task.Tasks;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ThreadSegment;
import java.lang.ref.Reference;
import java.lang.reflect.Constructor;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls in place of JDK methods that would not see through a handle, or that release a lock. Each public
 * method here replaces the one of the same name; an instance method's receiver is its first parameter.
 */
@SuppressWarnings({"WaitNotInLoop", "LockNotBeforeTry"}) // the application's code has the loops and the try blocks
public final class Substitutes {
    private static final int THREAD_NUMBER_BITS = 40;

    private static final Overrides OWN_LOCKING = new Overrides("lock", "lockInterruptibly", "tryLock");

    private Substitutes() {}

    // Monitors

    public static void wait(Object monitor) throws InterruptedException {
        wait(monitor, 0, 0);
    }

    public static void wait(Object monitor, long millis) throws InterruptedException {
        wait(monitor, millis, 0);
    }

    public static void wait(Object monitor, long millis, int nanos) throws InterruptedException {

        Identity identity = Identity.of(monitor);
        if (identity == null) {
            CallHooks.withdrawPath(CurrentThreads.frame());
            MonitorHooks.awaitingOn(monitor);
            monitor.wait(millis, nanos);
            woke(monitor::notify);
        } else if (millis < 0) {
            throw new IllegalArgumentException("timeout value is negative");
        } else if (nanos < 0 || nanos > 999_999) {
            throw new IllegalArgumentException("nanosecond timeout value out of range");
        } else {
            ScratchCopy.refuse("waits on", identity.ref); // no call can come to notify a copy
            long total = TimeUnit.MILLISECONDS.toNanos(millis) + nanos;
            // A wait of over a century has no limit, and no deadline that could overflow.
            try {
                ObjectSpace.currentDispatch().await(identity.ref, total < 0 || total > Long.MAX_VALUE / 2 ? 0 : total);
            } finally {
                PatchReports.waited();
            }
        }
    }

    /** After a private wait, with the lock. A thread that fails here passes on the notification that it may have had. */
    private static void woke(Runnable passOn) {
        try {
            ThreadHooks.woke();
        } catch (ThreadFailedError e) {
            passOn.run();
            throw e;
        }
    }

    public static void timedWait(TimeUnit unit, Object monitor, long timeout) throws InterruptedException {
        if (timeout > 0) {
            wait(monitor, unit.toMillis(timeout), (int) (unit.toNanos(timeout) % 1_000_000));
        }
    }

    public static void notify(Object monitor) {
        Identity identity = Identity.of(monitor);
        if (identity == null) {
            monitor.notify();
        } else {
            signal(identity, false);
        }
    }

    public static void notifyAll(Object monitor) {
        Identity identity = Identity.of(monitor);
        if (identity == null) {
            monitor.notifyAll();
        } else {
            signal(identity, true);
        }
    }

    private static void signal(Identity monitor, boolean all) {
        ScratchCopy copy = monitor.scratchHere();
        if (copy == null) {
            threads().signal(monitor.ref, all);
        } else if (!copy.monitor.isHeldByCurrentThread()) {
            throw new IllegalMonitorStateException("current thread is not owner");
        }
    }

    public static boolean holdsLock(Object monitor) {
        Identity identity = Identity.of(monitor);
        if (identity == null) {
            return Thread.holdsLock(monitor);
        }
        ScratchCopy copy = identity.scratchHere();
        return copy == null ? threads().holds(identity.ref) : copy.monitor.isHeldByCurrentThread();
    }

    private static Threads threads() {
        return CurrentThreads.require();
    }

    // Locks, which belong to a Java thread and are not saved as held

    public static void lock(Lock lock) {
        MonitorHooks.locking();
        int before = heldAround(lock);
        if (CurrentThreads.frame() != null && !(lock instanceof SuperLock) && !OWN_LOCKING.anyIn(lock)) {
            lockUnlessDead(lock);
        } else {
            lock.lock();
        }
        count(lock, 1, before);
    }

    /** Only an interrupt can wake a dead thread, and the holder may be dead too, so that it would never unlock. */
    private static void lockUnlessDead(Lock lock) {
        while (true) {
            try {
                if (Thread.currentThread().isInterrupted() || !lock.tryLock(0, TimeUnit.NANOSECONDS)) {
                    queueFor(lock);
                }
                return;
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt(); // the segment keeps it during the wait, in sight of other signals
                ThreadHooks.woke();
            }
        }
    }

    private static void queueFor(Lock lock) throws InterruptedException {
        ThreadSegment segment = Objects.requireNonNull(CurrentThreads.frame()).segment;
        segment.beginLockWait();
        try {
            lock.lockInterruptibly();
        } finally {
            segment.endWait();
        }
    }

    public static void lockInterruptibly(Lock lock) throws InterruptedException {
        MonitorHooks.locking();
        int before = heldAround(lock);
        lock.lockInterruptibly();
        count(lock, 1, before);
    }

    public static boolean tryLock(Lock lock) {
        MonitorHooks.locking();
        int before = heldAround(lock);
        boolean locked = lock.tryLock();
        count(lock, locked ? 1 : 0, before);
        return locked;
    }

    public static boolean tryLock(Lock lock, long time, TimeUnit unit) throws InterruptedException {
        MonitorHooks.locking();
        int before = heldAround(lock);
        boolean locked = lock.tryLock(time, unit);
        count(lock, locked ? 1 : 0, before);
        return locked;
    }

    public static void unlock(Lock lock) {
        try {
            MonitorHooks.unlocking(SuperLock.unwrap(lock));
        } finally {
            int before = heldAround(lock);
            lock.unlock();
            count(lock, -1, before);
        }
    }

    public static void await(Condition condition) throws InterruptedException {
        condition.await();
        woke(condition::signal);
    }

    public static boolean await(Condition condition, long time, TimeUnit unit) throws InterruptedException {
        boolean inTime = condition.await(time, unit);
        woke(condition::signal);
        return inTime;
    }

    public static long awaitNanos(Condition condition, long nanos) throws InterruptedException {
        long left = condition.awaitNanos(nanos);
        woke(condition::signal);
        return left;
    }

    public static boolean awaitUntil(Condition condition, Date deadline) throws InterruptedException {
        boolean inTime = condition.awaitUntil(deadline);
        woke(condition::signal);
        return inTime;
    }

    /**
     * A dead waiter must wake, since it keeps its object out of service. The runtime holds other interrupts back meanwhile.
     * One from unwoven code ends the wait as a spurious wake-up, since a signal may have been missed by then.
     */
    public static void awaitUninterruptibly(Condition condition) {
        Frame frame = CurrentThreads.frame();
        if (frame == null || condition.getClass().getClassLoader() != null) {
            condition.awaitUninterruptibly();
        } else {
            frame.segment.beginLockWait();
            try {
                condition.await();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            } finally {
                frame.segment.endWait();
            }
        }
        woke(condition::signal);
    }

    private static boolean isJdks(Lock lock) {
        return lock.getClass().getClassLoader() == null && !(lock instanceof SuperLock);
    }

    /** How many locks the thread has here, if this one's code may be woven and so change that number. */
    private static int heldAround(Lock lock) {
        Frame frame = isJdks(lock) ? null : CurrentThreads.frame();
        return frame == null ? 0 : frame.segment.locks().held();
    }

    /** A lock's method may call another, of its own, its superclass's or an inner lock's. Only the innermost counts. */
    private static void count(Lock lock, int change, int heldBefore) {
        if (heldAround(lock) == heldBefore) {
            count(SuperLock.unwrap(lock), change);
        }
    }

    private static void count(Lock lock, int change) {
        Frame frame = CurrentThreads.frame();
        if (change != 0 && frame != null && Identity.of(lock) == null) {
            Identity identity = Constructions.identityIn(frame);
            Identity.Hold hold = new Identity.Hold(lock, frame.thread(), Thread.currentThread());
            if (change < 0 && frame.tasks().isVisiting() && !identity.isLockedBy(Thread.currentThread())) {
                return; // a task took the lock before it entered the frame
            }
            if (change > 0) {
                identity.locked(hold);
            } else {
                identity.unlocked(hold);
            }
            threads().pin(change);
        }
    }

    // Executors, which may have a wrapper in a lambda's place

    public static boolean remove(ThreadPoolExecutor executor, Runnable task) {
        return executor.remove(Tasks.queued(task, executor.getQueue()));
    }

    /** The status of a worker that the pool skips may be a deadline's, which would take the pool's interrupt with it. */
    public static List<Runnable> shutdownNow(ExecutorService executor) {
        List<Thread> skipped = PoolWorkers.interruptedIn(executor);
        List<Runnable> waiting = executor.shutdownNow();
        skipped.forEach(ThreadSubstitutes::interrupt);
        return executor.getClass().getClassLoader() != null
                ? waiting
                : waiting.stream().map(Tasks::unwrap).collect(Collectors.toCollection(ArrayList::new));
    }

    // Reflection, where frameworks would act on what the weaver has added

    public static Class<?>[] getInterfaces(Class<?> type) {
        return without(type, type.getInterfaces(), face -> face == SharedObject.class);
    }

    public static Type[] getGenericInterfaces(Class<?> type) {
        return without(type, type.getGenericInterfaces(), face -> face == SharedObject.class);
    }

    public static Constructor<?>[] getDeclaredConstructors(Class<?> type) {
        return without(
                type,
                type.getDeclaredConstructors(),
                made -> List.of(made.getParameterTypes()).contains(Identity.class));
    }

    private static <T> T[] without(Class<?> type, T[] members, Predicate<T> added) {
        return SharedObject.class.isAssignableFrom(type)
                ? Arrays.stream(members).filter(added.negate()).toArray(length -> Arrays.copyOf(members, length))
                : members;
    }

    // Identity

    /** Inside an object, each call may run on another Java thread. Code that remembers an owner needs one number. */
    public static long threadId(Thread thread) {
        if (thread != Thread.currentThread() || CurrentThreads.frame() == null) {
            return thread.threadId();
        }
        ThreadId id = threads().current();
        // An origin can be too large to fit. The number stays positive, and apart from those of plain threads.
        long origin = (id.origin() - 1) % (Long.MAX_VALUE >> THREAD_NUMBER_BITS) + 1;
        return origin << THREAD_NUMBER_BITS | id.number();
    }

    @SuppressWarnings("deprecation") // a subclass may override it
    public static long getId(Thread thread) {
        long id = thread.getId();
        return id == thread.threadId() ? threadId(thread) : id;
    }

    public static int identityHashCode(@Nullable Object value) {
        return IdentityHooks.identityHash(value);
    }

    public static String toIdentityString(Object value) {
        return value.getClass().getName() + "@" + Integer.toHexString(IdentityHooks.identityHash(value));
    }

    public static boolean refersTo(Reference<Object> reference, @Nullable Object value) {
        return WeakHandles.refersTo(reference, value);
    }
}
