package dev.weft.loop;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.locks.LockSupport;

/**
 * The loop lock. Its holder and its waiters keep their carriers. If waiters left them, as with a monitor, each would get
 * the lock only after a trip through the ready queue, and the loop's turn would wait in line behind thousands.
 *
 * <p>A hold costs one compare-and-set. The release has no fence, which would wait for every store of the hold that has missed the
 * cache. So a release may overlook a thread that has only just joined the waiters. That thread spins for longer than a store takes
 * to show, and in any case it never sleeps for long.
 */
final class LoopLock implements Loop.Held {
    /** The lock is held for well under a microsecond at a time, unless its holder has lost its core. */
    private static final int SPINS = 200;

    /**
     * A release wakes only the first waiter, and the lock lies free until that one finds a core. Short of cores, a line of
     * them takes hundreds of milliseconds to pass, so each also looks for itself this often.
     */
    private static final long LOOK_NANOS = 2_000_000;

    private static final AtomicIntegerFieldUpdater<LoopLock> WAITING =
            AtomicIntegerFieldUpdater.newUpdater(LoopLock.class, "waiting");

    private static final VarHandle HOLDER;

    static {
        try {
            HOLDER = MethodHandles.lookup().findVarHandle(LoopLock.class, "holder", long.class);
        } catch (ReflectiveOperationException e) {
            throw new ExceptionInInitializerError(e);
        }
    }

    private static final class Waiter {
        final Thread thread = Thread.currentThread();

        /** It has been woken, and has not tried again since. */
        volatile boolean woken;
    }

    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();

    /** How many they are. To ask the queue would double the cost of a release. */
    private volatile int waiting;

    /** The ID of the thread that has the lock, or 0. */
    private volatile long holder;

    private int reentries;

    /** The holder's reading of the clock, or 0 if it has made none. */
    private long heldNanos;

    Loop.Held acquire() {
        long self = Thread.currentThread().threadId();
        if (holder == self) {
            reentries++;
        } else {
            VirtualThreads.pin();
            if (!HOLDER.compareAndSet(this, 0L, self)) {
                contend(self);
            }
        }
        return this;
    }

    private void contend(long self) {
        if (spin(self)) {
            return;
        }
        Waiter waiter = new Waiter();
        waiters.add(waiter);
        WAITING.incrementAndGet(this);
        boolean interrupted = false;
        while (!spin(self)) {
            interrupted |= HiddenInterrupts.hide();
            LockSupport.parkNanos(this, LOOK_NANOS);
            waiter.woken = false;
        }
        WAITING.decrementAndGet(this);
        waiters.remove(waiter);
        if (interrupted) {
            HiddenInterrupts.restore();
        }
    }

    private boolean spin(long self) {
        for (int i = 0; i < SPINS; i++) {
            if (holder == 0 && HOLDER.compareAndSet(this, 0L, self)) {
                return true;
            }
            Thread.onSpinWait();
        }
        return false;
    }

    long heldNanos() {
        if (heldNanos == 0) {
            heldNanos = System.nanoTime();
        }
        return heldNanos;
    }

    @Override
    public void close() {
        heldNanos = 0;
        if (reentries > 0) {
            reentries--;
            return;
        }
        HOLDER.setRelease(this, 0L);
        Waiter first = waiting == 0 ? null : waiters.peek();
        if (first != null && !first.woken) {
            first.woken = true;
            LockSupport.unpark(first.thread);
        }
        VirtualThreads.unpin();
    }

    boolean isAwaitedBy(Thread thread) {
        return waiters.stream().anyMatch(waiter -> waiter.thread == thread);
    }

    boolean isHeldByCurrentThread() {
        return holder == Thread.currentThread().threadId();
    }
}
