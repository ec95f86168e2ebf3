package dev.weft.objects.task;

import dev.weft.RefusedError;
import dev.weft.thread.state.Lineage;
import dev.weft.thread.state.Standing;
import dev.weft.thread.state.ThreadSegments;
import java.util.ArrayList;
import java.util.List;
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

    private static final long LONGEST_WAIT_NANOS = 4_000_000_000L;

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
            block(task, () -> task.isDone() || Thread.currentThread().isInterrupted());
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
        List<Thread> runners = new ArrayList<>();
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
            runners.removeIf(earlier -> !earlier.isAlive());
            runners.add(runner);
            long turn = System.nanoTime();
            napUntil(
                    future,
                    () -> isOver.getAsBoolean() || !runner.isAlive() || System.nanoTime() - turn > JOBS_TURN_NANOS);
        }
        awaitRunners(future, runners, isOver);
        return Math.max(0, limitNanos - (System.nanoTime() - began));
    }

    /** The future may be that of a job which now waits for one of the transaction's locks. No search for deadlocks would see that. */
    private static void awaitRunners(CompletableFuture<?> future, List<Thread> runners, BooleanSupplier isOver) {
        long began = System.nanoTime();
        BooleanSupplier isFree = () -> isOver.getAsBoolean() || runners.stream().noneMatch(Thread::isAlive);
        BooleanSupplier isStuck = () -> System.nanoTime() - began > LONGEST_WAIT_NANOS
                && runners.stream().anyMatch(runner -> runner.isAlive() && ThreadSegments.of(runner) != null);
        block(future, () -> isFree.getAsBoolean() || isStuck.getAsBoolean());
        if (!isFree.getAsBoolean() && isStuck.getAsBoolean()) {
            throw new RefusedError(
                    "This transaction waits for a future while a job from its worker's queue may be waiting for the transaction. Join the future before the transaction.");
        }
    }

    private static void napUntil(Object awaited, BooleanSupplier isOver) {
        for (long nap = 1_000; !isOver.getAsBoolean(); nap = Math.min(2 * nap, LONGEST_NAP_NANOS)) {
            LockSupport.parkNanos(awaited, nap);
        }
    }

    /** Each of the JDK's waits for a task helps its pool, so this one polls. */
    private static void block(Object task, BooleanSupplier isOver) {
        try {
            ForkJoinPool.managedBlock(new ForkJoinPool.ManagedBlocker() {

                @Override
                public boolean block() {
                    napUntil(task, this::isReleasable);
                    return true;
                }

                @Override
                public boolean isReleasable() {
                    return isOver.getAsBoolean();
                }
            });
        } catch (InterruptedException _) {
            // The pool is stopping, and the JDK's wait reports what becomes of the task.
        }
    }
}
