package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.loop.HiddenInterrupts;
import dev.weft.loop.Loop;
import dev.weft.model.ThreadId;
import dev.weft.thread.api.LogEntry;
import dev.weft.thread.api.Submitting;
import dev.weft.thread.base.Limits;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.submission.Submissions;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** How {@link ThreadRuntime} implements {@link Submitting}. Each method may block, and runs without the lock. */
final class SubmissionCalls implements Submitting {
    /** How long a join that may wait no longer waits to hear whether the submission has ended. */
    private static final long PROBE_NANOS = 500 * Limits.MILLI;

    private static final long REJOIN_LOOK_NANOS = 50 * Limits.MILLI;

    private final ThreadRuntime runtime;
    private final CurrentIncarnation current;
    private final CurrentSegment segments;
    private final Loop loop;

    SubmissionCalls(ThreadRuntime runtime, CurrentIncarnation current, CurrentSegment segments, Loop loop) {
        this.runtime = runtime;
        this.current = current;
        this.segments = segments;
        this.loop = loop;
    }

    @Override
    public String submit(String id, String kind, LogEntry task) {
        ThreadSegment segment = caller();
        return of(segment).submit(segment, id, kind, task);
    }

    @Override
    public Optional<Status> find(String id) {
        ThreadSegment segment = caller();
        return of(segment).find(segment, id);
    }

    @Override
    public void interrupt(String id) {
        ThreadSegment segment = caller();
        ThreadId attempt = of(segment).interrupt(segment, id);
        if (attempt != null) {
            runtime.interrupt(attempt);
        }
    }

    @Override
    public void cancel(String id) {
        ThreadSegment segment = caller();
        of(segment).cancel(segment, id);
    }

    /** A dead thread has no effect on a submission, and a live one lets nothing unsaved escape to it. */
    private ThreadSegment caller() {
        ThreadSegment segment = runtime.segment();
        segment.checkAlive();
        runtime.expose();
        return segment;
    }

    private static Submissions of(ThreadSegment segment) {
        return ThreadParts.of(segment).submissions();
    }

    /** As in one process, neither the limit nor the interrupt status stops the join of one that has ended. */
    @Override
    public Optional<Status> join(String id, long nanos, boolean withOutcome)
            throws InterruptedException, TimeoutException {
        if (failsWithItsMember()) {
            var _ = caller();
        }
        try {
            return HiddenInterrupts.hide() ? joinInterrupted(id, withOutcome) : joinWithin(id, nanos, withOutcome);
        } catch (InterruptedException e) {
            runtime.poll(); // a dead thread is woken by an interrupt
            throw e;
        }
    }

    private Optional<Status> joinInterrupted(String id, boolean withOutcome)
            throws InterruptedException, TimeoutException {
        try {
            if (hasEnded(id)) {
                return look(id, true, withOutcome, Long.MAX_VALUE);
            }
        } finally {
            HiddenInterrupts.restore();
        }
        var _ = Thread.interrupted();
        throw new InterruptedException();
    }

    private Optional<Status> joinWithin(String id, long nanos, boolean withOutcome)
            throws InterruptedException, TimeoutException {
        try {
            return look(id, true, withOutcome, nanos);
        } catch (TimeoutException e) {
            if (!hasEnded(id)) {
                throw e;
            }
            return look(id, true, withOutcome, Long.MAX_VALUE);
        }
    }

    private boolean hasEnded(String id) throws InterruptedException {
        try {
            return look(id, false, false, PROBE_NANOS)
                    .map(status -> status.ending() != null)
                    .orElse(true);
        } catch (TimeoutException _) {
            return false;
        }
    }

    /** Asks each incarnation of this process in turn. */
    private Optional<Status> look(String id, boolean joins, boolean withOutcome, long nanos)
            throws InterruptedException, TimeoutException {
        for (long start = loop.nanoTime(); ; ) {
            long left = nanos == Long.MAX_VALUE ? nanos : nanos - (loop.nanoTime() - start);
            if (left <= 0) {
                throw new TimeoutException("submission " + id + " has not ended");
            }
            CompletableFuture<Optional<Status>> answer = new CompletableFuture<>();
            Runnable withdrawal = maybeAsk(id, joins, withOutcome, answer);
            try {
                long wait = withdrawal == null ? Math.min(left, REJOIN_LOOK_NANOS) : left;
                return wait == Long.MAX_VALUE ? answer.get() : answer.get(wait, TimeUnit.NANOSECONDS);
            } catch (ExecutionException | TimeoutException _) {
                if (failsWithItsMember()) {
                    runtime.segment().checkAlive();
                }
            } finally {
                if (withdrawal != null && !answer.isDone()) {
                    try (var _ = loop.lock()) {
                        withdrawal.run();
                    }
                }
            }
        }
    }

    /** Null while this process is no member. */
    private @Nullable Runnable maybeAsk(
            String id, boolean joins, boolean withOutcome, CompletableFuture<Optional<Status>> answer) {
        try (var _ = loop.lock()) {
            if (current.isClosed()) {
                throw new ThreadFailedError("this process has left the cluster, and submission " + id + " goes on");
            }
            Wiring wiring = current.get();
            Runnable ifExpelled = () -> answer.completeExceptionally(new ThreadFailedError("expelled"));
            return wiring == null
                    ? null
                    : wiring.threadParts().submissions().look(id, joins, withOutcome, answer::complete, ifExpelled);
        }
    }

    /** Only a thread of the application's own, outside all shared calls, loses nothing when its process joins again. */
    private boolean failsWithItsMember() {
        ThreadSegment segment = segments.get();
        try (var _ = loop.lock()) {
            return segment != null && (segment.isStarted() || segment.isInside());
        }
    }
}
