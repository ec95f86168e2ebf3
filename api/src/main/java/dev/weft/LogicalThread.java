package dev.weft;

import dev.weft.spi.Cancellation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * A thread that spans machines. A handle can be passed in calls and kept in fields.
 *
 * @param <V> the type of the thread's result
 */
public interface LogicalThread<V> {
    /** The ID that {@link Weft#thread} takes, in any process of the cluster. */
    String id();

    /** Interrupts the thread wherever it is now. Returns once that is raised, or the thread has ended or failed. */
    void interrupt();

    /**
     * An interrupt that also ends a wait for a shared object's monitor, with {@link java.util.concurrent.CancellationException}, and
     * cancels the thread's children. It returns without waiting for the thread.
     */
    void cancel();

    /** A new future that completes as the thread ends. Cancelling it cancels the thread. */
    default CompletableFuture<V> toFuture() {
        return Cancellation.toFuture(this, () -> false);
    }

    /** Whether the thread has neither ended nor failed. */
    boolean isAlive();

    /**
     * Waits for the thread's result.
     *
     * @throws ExecutionException with what the thread threw, or a {@link ThreadFailedError}, as its cause
     */
    V join() throws InterruptedException, ExecutionException;

    /** As {@link #join()}, but gives up after {@code limit}. The thread goes on. */
    V join(Duration limit) throws InterruptedException, ExecutionException, TimeoutException;
}
