package dev.weft.thread;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.inspect.DrainReport;
import dev.weft.loop.HiddenInterrupts;
import dev.weft.loop.Loop;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.interrupt.Interrupts;
import dev.weft.thread.lifecycle.Joins;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.lifecycle.StartQueue;
import dev.weft.thread.message.Interrupt;
import dev.weft.thread.message.Reply;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Lifetime;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.SegmentSignals;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.wire.Bytes;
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
import java.util.function.Supplier;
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
        return start((here, _, triedNanos) -> here.origin().start(name, task, encoder, triedNanos), () -> false, true);
    }

    Outcome startStandIn(String name, Callable<?> task, Function<Outcome, byte[]> encoder) {
        ThreadSegment caller = runtime.segment();
        return start(
                (here, _, _) -> here.origin().startStandIn(caller, name, task, encoder),
                () -> Origin.wasInterrupted(caller),
                false);
    }

    /** Makes one start, under the lock. The starter is null if it is no logical thread yet. */
    private interface Start {
        Lifetime at(ThreadParts here, @Nullable ThreadSegment starter, long triedNanos);
    }

    /** Only new work is refused at once. A stand-in goes on with work that has been taken on. */
    private Outcome start(Start making, BooleanSupplier needsNoRoom, boolean isNewWork) {
        long asked = loop.nanoTime();
        while (true) {
            long tried = loop.nanoTime();
            // A starter that has failed waits here for the member to join, which must count too.
            beforeActingOnAnother();
            ThreadSegment starter = runtime.isAttached() ? runtime.segment() : null;
            // A starter that fails meanwhile begins again. It then gets its error, or goes on under a new ID.
            BooleanSupplier hasFailed = () -> starter != null && starter.death() != null;
            Optional<Lifetime> started = current.awaitThreadParts(here -> hasFailed.getAsBoolean()
                    ? Optional.empty()
                    : startAtOnce(here, () -> making.at(here, starter, tried), isNewWork));
            if (started.isEmpty() && !hasFailed.getAsBoolean()) {
                started =
                        startInTurn(asked, segment -> making.at(ThreadParts.of(segment), segment, tried), needsNoRoom);
            }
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

    /** Empty if it must wait. Under the lock. */
    private static Optional<Lifetime> startAtOnce(ThreadParts here, Supplier<Lifetime> start, boolean isNewWork) {
        if (here.origin().admits()) {
            return Optional.of(start.get());
        }
        if (isNewWork && here.origin().refuses()) {
            throw new RefusedError(
                    "Weft.start was refused, because the cluster is overloaded: threads are being started"
                            + " faster than they end, and many starts wait already. Try again later, or start fewer at a time.");
        }
        return Optional.empty();
    }

    /** Empty if it has waited too long, or if the caller has failed meanwhile. */
    private Optional<Lifetime> startInTurn(
            long askedNanos, Function<ThreadSegment, Lifetime> start, BooleanSupplier needsNoRoom) {
        StartQueue.Ticket ticket = null;
        try {
            ThreadSegment segment = runtime.segment();
            ticket = ThreadParts.of(segment).origin().waiting
            .new Ticket(segment, askedNanos, () -> start.apply(segment));
            segment.await(ticket.orAtOnceIf(needsNoRoom));
        } catch (ThreadFailedError e) {
            if (ticket == null || ticket.lifetime() == null) {
                return Optional.empty();
            }
        }
        return Optional.ofNullable(ticket.lifetime());
    }

    Outcome fork(Callable<?> task, Function<Outcome, byte[]> encoder) {
        ThreadSegment caller = runtime.segment();
        if (caller.beganAsOrdinary()) {
            SegmentSignals.of(caller).requireScopeToFork();
        }
        // Both are one step, so that a parent that fails meanwhile leaves no child unwatched.
        return start(
                (here, starter, triedNanos) -> {
                    ThreadSegment parent = Objects.requireNonNull(starter);
                    Lifetime child = here.origin().start("child of " + parent.id, task, encoder, triedNanos);
                    here.forks().add(parent.id, child);
                    SegmentSignals.of(parent)
                            .adopt(child.thread().origin(), child.thread().number());
                    return child;
                },
                () -> false,
                true);
    }

    void cancel(ThreadId thread) {
        beforeActingOnAnother();
        awaitViewOf(thread);
        var _ = current.awaitThreadParts(here -> here.interrupts().send(thread, Interrupt.Kind.CANCEL));
    }

    void interrupt(ThreadId thread) {
        ThreadSegment caller = runtime.isAttached() ? runtime.segment() : null;
        if (caller != null && caller.id.equals(thread) && caller.signals() != null) {
            caller.checkAlive();
            SegmentSignals.of(caller).interruptSelf();
            return;
        }
        byte[] unsaved = caller == null ? Bytes.NONE : unsavedOf(caller);
        awaitViewOf(thread);
        loop.hurry(Thread.currentThread()); // so that it does not queue behind a backlog once it has its answer
        if (unsaved.length == 0) {
            ask(here -> here.interrupts().send(thread));
        } else {
            awaitAnswer(interruptAheadOfSaves(runtime.segment(), thread, unsaved));
        }
    }

    /** Sends the interrupt with the unsaved records, and again without them if they are saved before it is raised. */
    private CompletableFuture<Void> interruptAheadOfSaves(ThreadSegment segment, ThreadId thread, byte[] unsaved) {
        Interrupts interrupts = ThreadParts.of(segment).interrupts();
        Interrupt interrupt;
        RecordSet records;
        CompletableFuture<Void> answer;
        try (var _ = loop.lock()) {
            segment.checkAlive();
            records = segment.deps();
            interrupt = interrupts.make(thread, unsaved);
            answer = interrupts.send(interrupt);
            if (!answer.isDone()) {
                ThreadParts.of(segment).sets().save(records, (RecordSets.Rushed) segment::wake);
            }
            var _ = answer.whenComplete((_, _) -> segment.wake());
        }
        CompletableFuture<Void> repeated = answer;
        try {
            segment.awaitApart(
                    () -> answer.isDone() || CallParts.of(segment).causality().allSaved(segment));
        } finally {
            try (var _ = loop.lock()) {
                segment.endSaveWait();
                boolean answered = answer.isDone();
                interrupts.withdraw(interrupt);
                if (!answered && ThreadParts.of(segment).local().expelled() == null) {
                    ThreadParts here = ThreadParts.of(segment);
                    repeated = AwaitedAnswer.unlessCutOff(
                            here.local(), segment, repeatOnceSaved(here, interrupt, records));
                }
            }
        }
        segment.checkAlive();
        return repeated;
    }

    /** Only a sender that has failed leaves its records unsaved. Its node still has them, so the interrupt need not fail with it. */
    private static CompletableFuture<Void> repeatOnceSaved(ThreadParts here, Interrupt first, RecordSet records) {
        if (here.sets().isSaved(records)) {
            return here.interrupts().sendAgainSaved(first);
        }
        here.sets().save(records, () -> {
            if (records.isEmpty()) {
                var _ = here.interrupts().sendAgainSaved(first);
            }
        });
        return CompletableFuture.completedFuture(null);
    }

    /**
     * All that the segment may have seen of records that are not saved yet. If they are too many for an interrupt, it waits
     * until there are none. A dead thread has no effect on others.
     */
    private byte[] unsavedOf(ThreadSegment segment) {
        Frame frame = segment.frame();
        if (frame != null) {
            ThreadParts.of(segment).loans().awaitStamp(segment, frame.resident);
        }
        try (var _ = loop.lock()) {
            segment.checkAlive();
            if (frame != null) {
                segment.inherit(Causality.seenIn(segment, frame.resident));
            }
            byte[] records = ThreadParts.of(segment).sets().encode(segment.deps(), RecordSets.SMALL_BOUND);
            if (records != null) {
                return records;
            }
        }
        segment.awaitApart(() -> CallParts.of(segment).causality().allSaved(segment));
        return Bytes.NONE;
    }

    boolean isAlive(ThreadId thread) {
        beforeActingOnAnother();
        awaitViewOf(thread);
        return ask(here -> here.joins().ask(thread, true).reply()).yes();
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

    boolean isClosed() {
        return current.isClosed();
    }

    boolean isBusy(long member) {
        return drainReportOf(member, false).isBusy();
    }

    DrainReport drainReportOf(long member, boolean fails) {
        awaitViewOf(new ThreadId(member, 0));
        return DrainReport.read(
                ask(here -> here.joins().askBusy(member, fails).reply()).payload());
    }

    /** The question is asked under the lock. */
    private <T> T ask(Function<ThreadParts, CompletableFuture<T>> question) {
        ThreadSegment caller = runtime.isAttached() ? runtime.segment() : null;
        return awaitAnswer(current.awaitThreadParts(
                here -> AwaitedAnswer.unlessCutOff(here.local(), caller, question.apply(here))));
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
        if (HiddenInterrupts.hide()) {
            Reply reply;
            try {
                reply = hasEnded(here, query) ? query.reply().get() : null;
            } finally {
                HiddenInterrupts.restore();
            }
            if (reply == null) {
                var _ = Thread.interrupted();
                throw new InterruptedException();
            }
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
            case REFUSED, MOVED, CANCELLED, UNMADE -> throw new RefusedError(reply.text());
        };
    }
}
