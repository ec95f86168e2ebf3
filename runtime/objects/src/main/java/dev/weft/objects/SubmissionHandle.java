package dev.weft.objects;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.objects.task.TaskSignals;
import dev.weft.spi.SubmissionRules;
import dev.weft.thread.api.Ending;
import dev.weft.thread.api.Submitting;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.state.Frame;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A submission, as applications hold it. Handles with one ID are equal. */
public final class SubmissionHandle<V> implements LogicalThread<V> {
    private final ObjectSpace madeBy;
    private final String id;

    SubmissionHandle(ObjectSpace space, String id) {
        this.madeBy = space;
        this.id = id;
    }

    private Submitting use(String verb) {
        ClassInits.requireNone();
        ScratchCopy.refuse(verb, id);
        return madeBy.orSuccessor().threads.submissions();
    }

    @Override
    public String id() {
        return id;
    }

    @Override
    public void interrupt() {
        Submitting submissions = use("interrupts the submission");
        TaskSignals.publishing(null, true);
        submissions.interrupt(id);
    }

    @Override
    public void cancel() {
        Submitting submissions = use("cancels the submission");
        TaskSignals.publishing(null, true);
        submissions.cancel(id);
    }

    @Override
    public boolean isAlive() {
        return use("asks after the submission").isAlive(id);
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
        Ending ending = await(nanos);
        Object outcome = madeBy.orSuccessor().submitted.saved.open(ending, "the outcome of submission " + id);
        if (ending.kind() != Ending.Kind.RETURNED) {
            throw new ExecutionException((Throwable) outcome);
        }
        return (V) outcome;
    }

    private Ending await(long nanos) throws InterruptedException, TimeoutException {
        Submitting submissions = use("joins the submission");
        Frame frame = madeBy.orSuccessor().threads.frame();
        long since = System.nanoTime();
        try {
            return Objects.requireNonNull(submissions
                    .join(id, nanos, true)
                    .orElseThrow(() -> new RefusedError(SubmissionRules.unknown(id)))
                    .ending());
        } finally {
            if (frame != null) {
                frame.calledOnward(System.nanoTime() - since);
            }
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SubmissionHandle<?> handle && id.equals(handle.id);
    }

    @Override
    public int hashCode() {
        return id.hashCode() & Integer.MAX_VALUE;
    }

    @Override
    public String toString() {
        return "LogicalThread[" + id + "]";
    }
}
