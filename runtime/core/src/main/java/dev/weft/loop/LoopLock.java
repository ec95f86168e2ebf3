package dev.weft.loop;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The loop lock. Its holder and its waiters keep their carriers. If waiters left them, as with a monitor, each would get
 * the lock only after a trip through the ready queue, and the loop's turn would wait in line behind thousands.
 */
final class LoopLock implements Loop.Held {
    /** The lock is held for well under a microsecond at a time, unless its holder has lost its core. */
    private static final int SPINS = 200;

    /**
     * A release wakes only the first waiter, and the lock lies free until that one finds a core. Short of cores, a line of
     * them takes hundreds of milliseconds to pass, so each also looks for itself this often.
     */
    private static final long LOOK_NANOS = 2_000_000;

    private final ReentrantLock lock = new ReentrantLock();

    /** The holder's reading of the clock, or 0 if it has made none. */
    private long heldNanos;

    Loop.Held acquire() {
        VirtualThreads.pin();
        if (!lock.tryLock()) {
            contend();
        }
        return this;
    }

    private void contend() {
        for (int i = 0; i < SPINS; i++) {
            Thread.onSpinWait();
            if (!lock.isLocked() && lock.tryLock()) {
                return;
            }
        }
        boolean interrupted = false;
        for (boolean held = false; !held; ) {
            try {
                held = lock.tryLock(LOOK_NANOS, TimeUnit.NANOSECONDS);
            } catch (InterruptedException e) {
                interrupted = true;
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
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
        lock.unlock();
        VirtualThreads.unpin();
    }

    boolean isAwaitedBy(Thread thread) {
        return lock.hasQueuedThread(thread);
    }

    boolean isHeldByCurrentThread() {
        return lock.isHeldByCurrentThread();
    }
}
