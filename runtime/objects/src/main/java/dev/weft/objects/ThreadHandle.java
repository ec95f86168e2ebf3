package dev.weft.objects;

import dev.weft.LogicalThread;
import dev.weft.model.ThreadId;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.objects.task.TaskSignals;
import dev.weft.spi.Cancellation;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Outcome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A logical thread, as applications hold it. Handles with one ID are equal. */
public final class ThreadHandle<V> implements LogicalThread<V> {
    private final ObjectSpace madeBy;
    private final ThreadId id;

    /** Only in the handle that {@code Weft.start} gave, which can be joined however long ago the thread ended. */
    private final @Nullable Outcome started;

    ThreadHandle(ObjectSpace space, ThreadId id, @Nullable Outcome started) {
        this.madeBy = space;
        this.id = id;
        this.started = started;
    }

    /** A thread that this process has started ends with its session. Any other may live on, and is reached through the next. */
    private ObjectSpace space() {
        return started != null ? madeBy : madeBy.orSuccessor();
    }

    @Override
    public String id() {
        if (started != null) {
            started.markNamed();
        }
        return id.toString();
    }

    @Override
    public void interrupt() {
        ScratchCopy.refuse("interrupts the thread", id);
        TaskSignals.publishing(null, true);
        space().threads.interrupt(id);
    }

    @Override
    public void cancel() {
        ScratchCopy.refuse("cancels the thread", id);
        TaskSignals.publishing(null, true);
        space().threads.cancel(id);
    }

    @Override
    public CompletableFuture<V> toFuture() {
        return Cancellation.toFuture(this, () -> !space().threads.isClosed());
    }

    @Override
    public boolean isAlive() {
        return started != null ? !started.isDone() : space().threads.isAlive(id);
    }

    @Override
    public V join() throws InterruptedException, ExecutionException {
        try {
            return join(Long.MAX_VALUE);
        } catch (TimeoutException e) {
            throw new IllegalStateException("a join without a limit timed out", e);
        }
    }

    @Override
    public V join(Duration limit) throws InterruptedException, ExecutionException, TimeoutException {
        return join(Math.max(0, TimeUnit.NANOSECONDS.convert(limit)));
    }

    @SuppressWarnings({"unchecked", "NullAway"}) // a task may return null
    private V join(long nanos) throws InterruptedException, ExecutionException, TimeoutException {
        ClassInits.requireNone();
        ScratchCopy.refuse("joins the thread", id);
        Outcome outcome = await(nanos);
        byte[] reply = outcome.encoded();
        Throwable thrown =
                reply != null && Messages.isThrown(reply) ? space().messages.thrown(reply) : outcome.thrown();
        if (thrown != null) {
            throw new ExecutionException(thrown);
        }
        return (V) (reply == null ? outcome.value() : space().messages.value(reply));
    }

    private Outcome await(long nanos) throws InterruptedException, TimeoutException {
        Frame frame = space().threads.frame();
        long since = frame == null ? 0 : System.nanoTime();
        try {
            if (started == null) {
                return space().threads.join(id, nanos);
            }
            started.await(nanos);
            return started;
        } finally {
            if (frame != null) {
                frame.calledOnward(System.nanoTime() - since);
            }
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ThreadHandle<?> handle && id.equals(handle.id);
    }

    @Override
    public int hashCode() {
        return id.hashCode() & Integer.MAX_VALUE;
    }

    @Override
    public String toString() {
        return "LogicalThread[" + id() + "]";
    }
}
