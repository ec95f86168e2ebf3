package dev.weft.loop;

import java.util.function.BooleanSupplier;

/**
 * A process's clock, timers and scheduler, real or simulated.
 *
 * <p>All protocol state of a process is guarded by one re-entrant lock, "the loop lock". Timers, tasks and network
 * callbacks run holding it; application threads take it with {@link #lock}. Nobody blocks, parks or runs
 * application code while holding it.
 */
public interface Loop {
    /** Takes the loop lock, for a try-with-resources. */
    Held lock();

    /** The monotonic clock. Any thread may read it. */
    long nanoTime();

    /**
     * The clock as it was first read during this hold of the lock, which the caller has. Reading it costs as much as a small
     * step, so one reading serves all that a step or a batch of messages does.
     */
    default long heldNanos() {
        return nanoTime();
    }

    /** Runs the task soon, under the lock. Any thread may call this, without the lock. */
    void execute(Runnable task);

    /** Runs the task after the delay, under the lock, which the caller holds. Accurate to about a millisecond. */
    Timer schedule(long delayNanos, Runnable task);

    /**
     * As {@link #schedule}, for a <em>chore</em>: frequent work that nobody waits for. It runs up to 32 ms later, together with the other
     * chores of this member and of its peers.
     */
    default Timer scheduleChore(long delayNanos, Runnable task) {
        return schedule(Beats.stretch(nanoTime(), delayNanos), task);
    }

    /**
     * Runs the task as soon as the sockets have been served, under the lock, which the caller holds. Ready threads get little time
     * until then. It is for the next slice of work that other members wait for.
     */
    default void scheduleFirst(Runnable task) {
        schedule(1_000_000, task);
    }

    /**
     * Runs the task once, under the lock, when the current batch of work ends and before the loop sleeps. This is where
     * writes are coalesced. Tasks added by such a task run in the same round. The caller holds the lock.
     */
    void atBatchEnd(Runnable task);

    /**
     * Runs a task that wakes threads of another scheduler. It may be put off until the batch's messages have left, since
     * a woken thread tends to take its waker's core, and then to ask for the lock. The caller holds the lock.
     */
    default void wakeOutsiders(Runnable task) {
        task.run();
    }

    /** An unstarted virtual thread on this loop's first-in-first-out scheduler. Any thread may call this. */
    Thread newThread(Runnable body, Gate gate);

    /**
     * Queues a <em>job</em>, which gets a virtual thread only when its turn comes, if its gate still {@linkplain Gate#adopt wants one}. The
     * body gives its gate up, and returns whether it has left the thread as good as new. That thread may then go on with the next job, which
     * costs far less than ending it and starting another. The caller holds the lock.
     */
    default void submit(BooleanSupplier body, Gate gate) {
        execute(() -> {
            Thread thread = newThread(
                    () -> {
                        var _ = body.getAsBoolean();
                    },
                    gate);
            if (gate.adopt(thread)) {
                thread.start();
            }
        });
    }

    /**
     * The caller, who holds the lock, has sent off a thread that others queue behind. The task runs under the lock, and what it sends is
     * written, as far ahead of the batch's end as the load allows. The loop then stays alert for more such threads.
     */
    default void sendUrgent(Runnable flush) {
        atBatchEnd(flush);
    }

    /** How far apart batches are being kept for want of cores, or 0. The caller holds the lock. */
    default long paceNanos() {
        return 0;
    }

    /** Whether the calling thread has used up its time slice, and should yield. Needs no lock. */
    default boolean sliceUsed() {
        return false;
    }

    /**
     * The calling thread has left the application's code, and may be kept off its carrier. If that is ranked low, it goes on on another.
     * Otherwise it could lose its core while it has the lock, and hold up the loop for as long as the others that compute have theirs.
     */
    default void leaveLowCarrier() {}

    /** Whether threads have been waiting long for their turn here, for a while. */
    default boolean isOverloaded() {
        return false;
    }

    /** A job has waited that long before it was submitted. It counts towards {@link #isOverloaded}. The caller holds the lock. */
    default void heldBack(long nanos) {}

    /** How long the oldest ready thread has waited, and on average the jobs that were {@link #heldBack} since the last call. For a timer's task. */
    default long takeQueuedNanos() {
        return 0;
    }

    /** That of the carrier that now takes the loop's turns. For a timer's task. */
    default Proc.Usage usage() {
        return Proc.Usage.NONE;
    }

    /** How many jobs are worth submitting together, for a caller that holds the others back. */
    default int jobsInAGroup() {
        return 32;
    }

    /** Runs the thread ahead of any queue that it is in, because it has just been interrupted or stopped. Needs no lock. */
    default void hurry(Thread thread) {}

    /** Whether the thread waits for the loop lock. */
    default boolean isAwaitedBy(Thread thread) {
        return false;
    }

    /** A hold of the loop lock. */
    interface Held extends AutoCloseable {
        @Override
        void close();
    }

    /** A scheduled task. */
    interface Timer {
        /** The caller holds the lock. Does nothing if the task has run. */
        void cancel();
    }

    /** Brackets each stretch that a virtual thread spends on a carrier. Called on the carrier, without the lock, which it may take. */
    interface Gate {
        /** False sends the thread to the back of the queue without running it. */
        boolean tryMount();

        void unmounted();

        /**
         * In place of {@link #unmounted}, for a thread that may have left to queue at a Java monitor. The holder of the loop lock may queue
         * behind it, as when it loads a class. So this must not take that lock, nor leave the next {@link #tryMount} in need of it.
         */
        default void blocked() {
            unmounted();
        }

        /** This thread is about to run the gate's {@linkplain #submit job}. False if that is no longer needed. */
        default boolean adopt(Thread thread) {
            return true;
        }

        /** False once the thread has given the gate up, which another may have by now. Its stretches are then no longer bracketed. */
        default boolean isRunBy(Thread thread) {
            return true;
        }

        /** Whether others are held up until the thread has run, so that it should not queue behind them. */
        default boolean isUrgent() {
            return false;
        }

        /** The member that has last interrupted the thread, or 0. */
        default long interrupter() {
            return 0;
        }

        /** Whether the thread is being woken to act on an interrupt, though its status may be clear. It says so once. */
        default boolean takeHurry() {
            return false;
        }
    }
}
