package dev.weft.thread;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.loop.Loop;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.interrupt.Interrupts;
import dev.weft.thread.lifecycle.Joins;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.lifecycle.StartQueue;
import dev.weft.thread.message.Deps;
import dev.weft.thread.message.Interrupt;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Lifetime;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Starts, interrupts and joins other threads for the calling one. Each method may block, and runs without the lock.
 */
final class OtherThreads {
    private static final long PROBE_NANOS = 500 * Limits.MILLI;

    private final ThreadRuntime runtime;
    private final CurrentIncarnation current;
    private final Loop loop;

    OtherThreads(ThreadRuntime runtime, CurrentIncarnation current, Loop loop) {
        this.runtime = runtime;
        this.current = current;
        this.loop = loop;
    }

    Outcome start(@Nullable String name, Callable<?> task, Function<Outcome, byte[]> encoder) {
        return start((origin, triedNanos) -> origin.start(name, task, encoder, triedNanos), () -> false);
    }

    Outcome startStandIn(String name, Callable<?> task, Function<Outcome, byte[]> encoder) {
        ThreadSegment caller = runtime.segment();
        return start(
                (origin, _) -> origin.startStandIn(caller, name, task, encoder), () -> Origin.wasInterrupted(caller));
    }

    /** Makes one start. Under the lock. */
    private interface Start {
        Lifetime at(Origin origin, long triedNanos);
    }

    private Outcome start(Start making, BooleanSupplier needsNoRoom) {
        beforeActingOnAnother();
        long asked = loop.nanoTime();
        while (true) {
            long tried = loop.nanoTime();
            Function<ThreadParts, Lifetime> start = here -> making.at(here.origin(), tried);
            Optional<Lifetime> started = current.awaitThreadParts(here ->
                            here.origin().admits() ? Optional.of(start.apply(here)) : Optional.<Lifetime>empty())
                    .or(() -> startInTurn(asked, start, needsNoRoom));
            if (started.isPresent()) {
                return started.get();
            }
            if (loop.nanoTime() - asked > Limits.START_WAIT_NANOS) {
                throw new RefusedError(
                        "Weft.start found no room for 30 s: the cluster is overloaded, or this process has "
                                + Limits.LIVE_THREADS + " live threads, which is the limit. Start fewer at a time.");
            }
        }
    }

    /** Empty if it has waited too long, or if the caller has failed meanwhile and goes on under a new ID. */
    private Optional<Lifetime> startInTurn(
            long askedNanos, Function<ThreadParts, Lifetime> start, BooleanSupplier needsNoRoom) {
        StartQueue.Ticket ticket = null;
        try {
            ThreadSegment segment = runtime.segment();
            ticket = ThreadParts.of(segment).origin().waiting
            .new Ticket(segment, askedNanos, () -> start.apply(ThreadParts.of(segment)));
            segment.await(ticket.orAtOnceIf(needsNoRoom));
        } catch (ThreadFailedError e) {
            if (ticket == null || ticket.lifetime() == null) {
                beforeActingOnAnother();
                return Optional.empty();
            }
        }
        return Optional.ofNullable(ticket.lifetime());
    }

    void interrupt(ThreadId thread) {
        Deps unsaved = runtime.isAttached() ? unsavedOf(runtime.segment()) : Deps.NONE;
        awaitViewOf(thread);
        loop.hurry(Thread.currentThread()); // so that it does not queue behind a backlog once it has its answer
        awaitAnswer(
                unsaved.isEmpty()
                        ? current.awaitThreadParts(here -> here.interrupts().send(thread))
                        : interruptAheadOfSaves(runtime.segment(), thread, unsaved));
    }

    /** Sends the interrupt with the unsaved records, and again without them if they are saved before it is raised. */
    private CompletableFuture<Void> interruptAheadOfSaves(ThreadSegment segment, ThreadId thread, Deps unsaved) {
        Interrupts interrupts = ThreadParts.of(segment).interrupts();
        Interrupt interrupt;
        CompletableFuture<Void> answer;
        try (var _ = loop.lock()) {
            segment.checkAlive();
            segment.inherit(unsaved);
            interrupt = interrupts.make(thread, unsaved);
            answer = interrupts.send(interrupt);
            var _ = answer.whenComplete((_, _) -> segment.wake());
        }
        boolean answered;
        try {
            segment.block(() -> {
                segment.checkAlive();
                return answer.isDone() || CallParts.of(segment).causality().allSaved(segment);
            });
        } finally {
            try (var _ = loop.lock()) {
                segment.endSaveWait();
                answered = answer.isDone();
                interrupts.withdraw(interrupt);
            }
        }
        try (var _ = loop.lock()) {
            segment.checkAlive();
            return answered ? answer : interrupts.sendAgainSaved(interrupt);
        }
    }

    /** All that the segment may have seen of records that are not saved yet. A dead thread has no effect on others. */
    private Deps unsavedOf(ThreadSegment segment) {
        Frame frame = segment.frame();
        if (frame != null) {
            ThreadParts.of(segment).loans().awaitStamp(segment, frame.resident);
        }
        try (var _ = loop.lock()) {
            segment.checkAlive();
            Deps seen = segment.deps();
            return (frame == null ? seen : seen.union(frame.resident.deps()).union(frame.resident.runningDeps()))
                    .filter(ThreadParts.of(segment).saveTracker().unsaved);
        }
    }

    boolean isAlive(ThreadId thread) {
        beforeActingOnAnother();
        awaitViewOf(thread);
        return awaitAnswer(current.awaitThreadParts(here -> here.joins().ask(thread, true))
                        .reply())
                .yes();
    }

    Outcome join(ThreadId thread, long nanos) throws InterruptedException, TimeoutException {
        beforeActingOnAnother();
        awaitViewOf(thread);
        ThreadParts here = current.awaitThreadParts(parts -> parts);
        Joins.Query query = null;
        try {
            Lifetime own;
            try (var _ = loop.lock()) {
                own = here.origin().find(thread);
                query = own == null ? here.joins().ask(thread, false) : null;
            }
            if (query == null) {
                Objects.requireNonNull(own).await(nanos);
                return own;
            }
            return outcome(thread, answer(here, query, nanos));
        } catch (ExecutionException e) {
            throw new ThreadFailedError(
                    "" + Objects.requireNonNull(e.getCause()).getMessage());
        } catch (InterruptedException e) {
            runtime.poll(); // a dead thread is woken by an interrupt
            throw e;
        } finally {
            if (query != null) {
                try (var _ = loop.lock()) {
                    here.joins().cancel(query);
                }
            }
        }
    }

    boolean isBusy(long member) {
        return isBusy(member, false);
    }

    boolean isBusy(long member, boolean fails) {
        awaitViewOf(new ThreadId(member, 0));
        return awaitAnswer(current.awaitThreadParts(here -> here.joins().askBusy(member, fails))
                        .reply())
                .yes();
    }

    /** A dead thread has no effect on others, and a live one lets nothing unsaved escape to them. */
    private void beforeActingOnAnother() {
        if (runtime.isAttached()) {
            runtime.segment().checkAlive();
            runtime.expose();
        }
    }

    /**
     * An ID can come from outside, ahead of the view that has its origin, which would pass for evicted. A member that
     * still has its lease after this long has seen every such view, so then the origin never was.
     */
    private void awaitViewOf(ThreadId thread) {
        if (current.awaitThreadParts(here -> here.local().view().epoch() < thread.origin())) {
            ThreadSegment segment = runtime.segment();
            long deadline = loop.nanoTime() + Limits.FAULT_TIMEOUT_NANOS;
            segment.await(() -> {
                segment.stall();
                return ThreadParts.of(segment).local().view().epoch() >= thread.origin()
                        || loop.nanoTime() - deadline > 0;
            });
        }
    }

    private static <T> T awaitAnswer(CompletableFuture<T> answer) {
        try {
            return answer.join();
        } catch (CompletionException e) {
            throw new ThreadFailedError(
                    "" + Objects.requireNonNull(e.getCause()).getMessage());
        }
    }

    /** As in one process, neither the limit nor the interrupt status stops the join of a thread that has ended. */
    private Reply answer(ThreadParts here, Joins.Query query, long nanos)
            throws InterruptedException, ExecutionException, TimeoutException {
        if (Thread.interrupted()) {
            if (!hasEnded(here, query)) {
                throw new InterruptedException();
            }
            Reply reply = query.reply().get();
            Thread.currentThread().interrupt();
            runtime.poll(); // a dead thread is woken by an interrupt
            return reply;
        }
        if (nanos != Long.MAX_VALUE) {
            try {
                return query.reply().get(nanos, TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                if (!hasEnded(here, query)) {
                    throw new TimeoutException("thread " + query.thread() + " has not ended");
                }
            }
        }
        ThreadSegments.joining(query.thread());
        try {
            return query.reply().get();
        } finally {
            ThreadSegments.joining(null);
        }
    }

    /** That takes a round trip. The thread of an origin that does not answer soon counts as living. */
    private boolean hasEnded(ThreadParts here, Joins.Query join) throws InterruptedException, ExecutionException {
        Joins.Query probe;
        try (var _ = loop.lock()) {
            probe = here.joins().ask(join.thread(), true);
        }
        try {
            CompletableFuture.anyOf(join.reply(), probe.reply()).get(PROBE_NANOS, TimeUnit.NANOSECONDS);
            return join.reply().isDone() || !probe.reply().get().yes();
        } catch (TimeoutException e) {
            return false;
        } finally {
            try (var _ = loop.lock()) {
                here.joins().cancel(probe);
            }
        }
    }

    private static Outcome outcome(ThreadId thread, Reply reply) {
        return switch (reply.kind()) {
            case DONE -> Lifetime.ended(thread, null, null, reply.payload().length == 0 ? null : reply.payload());
            case FAILED -> Lifetime.ended(thread, null, new ThreadFailedError(reply.text()), null);
            case REFUSED, MOVED -> throw new RefusedError(reply.text());
        };
    }
}
