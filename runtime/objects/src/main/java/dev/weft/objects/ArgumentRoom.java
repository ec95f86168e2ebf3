package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.loop.HiddenInterrupts;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Bounds the bytes of the sizeable arguments that a process's open calls have. A caller keeps its copy until the call returns, since
 * it may be sent on to another owner. Past the bound, callers wait in order, and have no copy meanwhile.
 *
 * <p>The open calls may be waiting for a thread that holds a monitor, or that is inside a call. Such an
 * <em>awaited</em> thread goes ahead, and has twice the room.
 * They may also be waiting for any other, so a wait during which no call returns ends in a refusal.
 */
public final class ArgumentRoom {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** The originals take at least as much again, and a burst of them fills the heap before any collection could tell. */
    public static final ArgumentRoom OF_PROCESS = new ArgumentRoom(HEAP_BYTES / 16, Duration.ofSeconds(30));

    private final long bound;
    private final Duration patience;
    private final AtomicLong bytes = new AtomicLong();
    private final Queue<Thread> waiting = new ConcurrentLinkedQueue<>();

    /** Those of the waiting that are awaited. They may have room while the first of all has none. */
    private final Queue<Thread> awaited = new ConcurrentLinkedQueue<>();

    private volatile long givenBackNanos = System.nanoTime();

    ArgumentRoom(long bound, Duration patience) {
        this.bound = bound;
        this.patience = patience;
    }

    public long bytes() {
        return bytes.get();
    }

    /** Whether {@link #tryTake} would succeed now. */
    boolean hasRoom(boolean isAwaited) {
        Thread first = waiting.peek();
        return (isAwaited || first == null || first.equals(Thread.currentThread())) && bytes.get() < most(isAwaited);
    }

    /** False if the caller must drop its copy, and {@link #take} its turn. */
    boolean tryTake(long size, boolean isAwaited) {
        long most = most(isAwaited);
        return hasRoom(isAwaited) && bytes.getAndUpdate(taken -> taken < most ? taken + size : taken) < most;
    }

    private long most(boolean isAwaited) {
        return bound * (isAwaited ? 2 : 1);
    }

    /** An interrupt does not end the wait, and is not lost. The poll throws if the thread has failed. */
    void take(long size, boolean isAwaited, Runnable poll) {
        Thread thread = Thread.currentThread();
        long askedNanos = System.nanoTime();
        boolean interrupted = false;
        waiting.add(thread);
        if (isAwaited) {
            awaited.add(thread);
        }
        try {
            while (!tryTake(size, isAwaited)) {
                long now = System.nanoTime();
                long left = patience.toNanos() - Math.min(now - askedNanos, now - givenBackNanos);
                if (left <= 0) {
                    throw new RefusedError("A call with large arguments was not made. This process's open calls have "
                            + (bytes() >> 20) + " MB of arguments, and none has returned for " + patience.toSeconds()
                            + " s. Make fewer such calls at a time, or give the process more heap.");
                }
                LockSupport.parkNanos(this, left);
                interrupted |= HiddenInterrupts.hide();
                poll.run();
            }
        } finally {
            waiting.remove(thread);
            awaited.remove(thread);
            wakeTheFirst();
            if (interrupted) {
                HiddenInterrupts.restore();
            }
        }
    }

    void giveBack(long size) {
        bytes.addAndGet(-size);
        givenBackNanos = System.nanoTime();
        wakeTheFirst();
    }

    private void wakeTheFirst() {
        LockSupport.unpark(waiting.peek());
        LockSupport.unpark(awaited.peek());
    }
}
