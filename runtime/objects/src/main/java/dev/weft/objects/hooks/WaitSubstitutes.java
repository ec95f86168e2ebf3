package dev.weft.objects.hooks;

import dev.weft.jdk.JdkField;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.task.OwnJoins;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Standing;
import dev.weft.values.jdk.BorrowedPermits;
import java.lang.invoke.VarHandle;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.AbstractQueuedSynchronizer;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * As {@link Substitutes}, for the JDK's waits that no interrupt ends, and that another call in the object may be needed to end.
 * A discarded object lets no call in until its dead threads have left, so these waits must end then. A holder's waits for futures are here too, since they must run no stranger's code.
 */
public final class WaitSubstitutes {
    private static final Overrides OF_FUTURE =
            new Overrides("join", "get", "isDone", "copy", "handle", "newIncompleteFuture");
    private static final Overrides OF_SEMAPHORE =
            new Overrides("acquireUninterruptibly", "acquire", "tryAcquire", "isFair");
    private static final Overrides OF_LOCK = new Overrides(
            "writeLock", "tryWriteLock", "writeLockInterruptibly", "readLock", "tryReadLock", "readLockInterruptibly");
    private static final Overrides OF_PHASER =
            new Overrides("arriveAndAwaitAdvance", "arrive", "awaitAdvance", "awaitAdvanceInterruptibly", "getParent");

    /** A phaser's state has the phase in its upper half, and the number of parties that have not arrived in these bits. */
    private static final long UNARRIVED = 0xffff;

    private static final VarHandle PHASER_STATE = JdkField.PHASER_STATE.handle();

    private interface Wait {
        long run() throws InterruptedException;
    }

    private WaitSubstitutes() {}

    public static <T extends @Nullable Object> T join(CompletableFuture<T> future) {
        if (mayRunStrangers(future)) {
            var _ = OwnJoins.passJobsOn(future, Long.MAX_VALUE);
        }
        Frame frame = frameFor(future, OF_FUTURE);
        if (frame != null && !future.isDone()) {
            untilDiscarded(frame, () -> awaitDone(future));
        } else if (mayRunStrangers(future)) {
            future.handle((_, _) -> null).join();
        }
        return future.join();
    }

    public static <T extends @Nullable Object> T join(ForkJoinTask<T> task) {
        OwnJoins.await(task);
        return task.join();
    }

    public static void quietlyJoin(ForkJoinTask<?> task) {
        OwnJoins.await(task);
        task.quietlyJoin();
    }

    public static <T extends @Nullable Object> T get(Future<T> future) throws InterruptedException, ExecutionException {
        if (future instanceof ForkJoinTask<?> task) {
            OwnJoins.await(task);
        } else if (future instanceof CompletableFuture<?> stage && mayRunStrangers(stage)) {
            var _ = OwnJoins.passJobsOn(stage, Long.MAX_VALUE);
            stage.handle((_, _) -> null).get();
        }
        return future.get();
    }

    public static <T extends @Nullable Object> T get(Future<T> future, long limit, TimeUnit unit)
            throws InterruptedException, ExecutionException, TimeoutException {
        if (future instanceof CompletableFuture<?> stage && limit > 0 && mayRunStrangers(stage)) {
            long left = OwnJoins.passJobsOn(stage, unit.toNanos(limit));
            stage.handle((_, _) -> null).get(left, TimeUnit.NANOSECONDS);
        }
        return future.get(limit, unit);
    }

    /** A waiter on the future itself runs other threads' stages when it wakes. So a holder waits on a stage of its own. */
    private static boolean mayRunStrangers(CompletableFuture<?> future) {
        return !OF_FUTURE.anyIn(future) && !future.isDone() && Standing.mayHaveStrangers();
    }

    private static long awaitDone(CompletableFuture<?> future) throws InterruptedException {
        try {
            future.copy().get(); // a waiter on the future itself may run its callbacks
        } catch (ExecutionException | CancellationException _) {
            // The join reports it.
        }
        return 0;
    }

    /** Woven code comes by {@link LockHooks}, since it also counts the permits. */
    static void acquireUninterruptibly(Semaphore semaphore) {
        if (frameFor(semaphore, OF_SEMAPHORE) == null) {
            semaphore.acquireUninterruptibly();
        } else {
            acquireUninterruptibly(semaphore, 1);
        }
    }

    static void acquireUninterruptibly(Semaphore semaphore, int permits) {
        Frame frame = frameFor(semaphore, OF_SEMAPHORE);
        if (frame == null) {
            semaphore.acquireUninterruptibly(permits);
        } else if (semaphore.isFair() || !semaphore.tryAcquire(permits)) {
            untilDiscarded(frame, () -> {
                semaphore.acquire(permits);
                return 0;
            });
        }
    }

    /** For a call on {@code super}, which must run no override. */
    static void acquireAsTheJdkDoes(Semaphore semaphore, int permits) {
        AbstractQueuedSynchronizer sync = BorrowedPermits.syncOf(semaphore);
        Frame frame = CurrentThreads.frame();
        if (frame == null) {
            sync.acquireShared(permits);
        } else {
            untilDiscarded(frame, () -> {
                sync.acquireSharedInterruptibly(permits);
                return 0;
            });
        }
    }

    public static long writeLock(StampedLock lock) {
        Frame frame = frameFor(lock, OF_LOCK);
        if (frame == null) {
            return lock.writeLock();
        }
        long stamp = lock.tryWriteLock();
        return stamp != 0 ? stamp : untilDiscarded(frame, lock::writeLockInterruptibly);
    }

    public static long readLock(StampedLock lock) {
        Frame frame = frameFor(lock, OF_LOCK);
        if (frame == null) {
            return lock.readLock();
        }
        long stamp = lock.tryReadLock();
        return stamp != 0 ? stamp : untilDiscarded(frame, lock::readLockInterruptibly);
    }

    public static int arriveAndAwaitAdvance(Phaser phaser) {
        if (frameFor(phaser, OF_PHASER) == null) {
            return phaser.arriveAndAwaitAdvance();
        }
        if (phaser.getClass() == Phaser.class || phaser.getParent() != null) {
            return awaitAdvance(phaser, phaser.arrive());
        }
        // If onAdvance ends the phaser, the last party gets another result than a waiter does. It need not wait.
        while (true) {
            long state = (long) PHASER_STATE.getVolatile(phaser);
            if (state < 0 || (state & UNARRIVED) <= 1) {
                return phaser.arriveAndAwaitAdvance();
            }
            if (PHASER_STATE.compareAndSet(phaser, state, state - 1)) {
                return awaitAdvance(phaser, (int) (state >>> Integer.SIZE));
            }
        }
    }

    public static int awaitAdvance(Phaser phaser, int phase) {
        Frame frame = frameFor(phaser, OF_PHASER);
        return frame == null
                ? phaser.awaitAdvance(phase)
                : (int) untilDiscarded(frame, () -> phaser.awaitAdvanceInterruptibly(phase));
    }

    /** Null outside all objects, and for a subclass whose own method must run. */
    private static @Nullable Frame frameFor(Object synchroniser, Overrides overrides) {
        return overrides.anyIn(synchroniser) ? null : CurrentThreads.frame();
    }

    /** The runtime holds its own interrupts back, so the thread keeps its place. One from unwoven code is kept for afterwards. */
    private static long untilDiscarded(Frame frame, Wait wait) {
        boolean interrupted = false;
        while (true) {
            frame.segment.beginUninterruptibleWait();
            try {
                long result = wait.run();
                if (interrupted) {
                    Thread.currentThread().interrupt();
                }
                return result;
            } catch (InterruptedException _) {
                interrupted = true;
            } finally {
                frame.segment.endWait();
            }
            ThreadHooks.woke();
        }
    }
}
