package dev.weft.objects.task;

import dev.weft.thread.state.Lineage;
import dev.weft.thread.state.Standing;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.RecursiveAction;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Has a pool's worker that is in a hold or a transaction wait for a task without running a stranger's, which would be refused there. */
public final class OwnJoins {
    private static final long LONGEST_NAP_NANOS = 1_000_000;

    /** How long a job that was passed on may run before the next is, since it may be waiting for the transaction. */
    private static final long JOBS_TURN_NANOS = 10_000_000;

    /** Only a subclass may look into the worker's queue. */
    @SuppressWarnings("serial")
    private abstract static class LocalQueue extends RecursiveAction {
        static @Nullable ForkJoinTask<?> next() {
            return peekNextLocalTask();
        }
    }

    private OwnJoins() {}

    /** Comes before the JDK's own wait, which is left what this cannot judge: a queue with another's task on top, and an interrupt. */
    public static void await(ForkJoinTask<?> task) {
        if (!ForkJoinTask.inForkJoinPool() || task.isDone() || !Standing.mayHaveStrangers()) {
            return;
        }
        Lineage own = Lineage.here();
        for (ForkJoinTask<?> next = LocalQueue.next(); next != null && !task.isDone(); next = LocalQueue.next()) {
            if ((next != task && !Tasks.stemsFrom(next, own)) || !next.tryUnfork()) {
                break;
            }
            next.quietlyInvoke();
        }
        // A task that is still queued here may need this thread's monitors.
        boolean mayBeQueued =
                LocalQueue.next() != null && (task.getClass().getClassLoader() == null || Tasks.stemsFrom(task, own));
        if (!mayBeQueued) {
            block(task);
        }
    }

    /**
     * Comes before the JDK's wait for the future, which would run the worker's queued jobs in its transaction. They cannot be left to the
     * pool, whose other workers may all be waiting for that transaction. So each gets a thread of its own. Returns what is left of the limit.
     */
    public static long passJobsOn(CompletableFuture<?> future, long limitNanos) {
        if (!ForkJoinTask.inForkJoinPool() || Lineage.here().transaction() == null) {
            return limitNanos;
        }
        long began = System.nanoTime();
        BooleanSupplier isOver = () ->
                future.isDone() || Thread.currentThread().isInterrupted() || System.nanoTime() - began >= limitNanos;
        while (!isOver.getAsBoolean()) {
            ForkJoinTask<?> job = LocalQueue.next();
            if (!(job instanceof CompletableFuture.AsynchronousCompletionTask)) {
                break;
            }
            if (!job.tryUnfork()) {
                if (LocalQueue.next() == job) {
                    break; // the pool takes its jobs from the other end
                }
                continue;
            }
            Thread runner =
                    Thread.ofVirtual().inheritInheritableThreadLocals(false).start(job::quietlyInvoke);
            long turn = System.nanoTime();
            napUntil(
                    future,
                    () -> isOver.getAsBoolean() || !runner.isAlive() || System.nanoTime() - turn > JOBS_TURN_NANOS);
        }
        return Math.max(0, limitNanos - (System.nanoTime() - began));
    }

    private static void napUntil(Object awaited, BooleanSupplier isOver) {
        for (long nap = 1_000; !isOver.getAsBoolean(); nap = Math.min(2 * nap, LONGEST_NAP_NANOS)) {
            LockSupport.parkNanos(awaited, nap);
        }
    }

    /** Each of the JDK's waits for a task helps its pool, so this one polls. */
    private static void block(ForkJoinTask<?> task) {
        try {
            ForkJoinPool.managedBlock(new ForkJoinPool.ManagedBlocker() {

                @Override
                public boolean block() {
                    napUntil(task, this::isReleasable);
                    return true;
                }

                @Override
                public boolean isReleasable() {
                    return task.isDone() || Thread.currentThread().isInterrupted();
                }
            });
        } catch (InterruptedException _) {
            // The pool is stopping, and the JDK's wait reports what becomes of the task.
        }
    }
}
