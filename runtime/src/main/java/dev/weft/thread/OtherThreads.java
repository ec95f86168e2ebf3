package dev.weft.thread;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.loop.Loop;
import dev.weft.model.ThreadId;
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

/** What a thread does to other threads, as {@link Threads} describes it. Each method may block, and runs without the lock. */
final class OtherThreads {
    private final ThreadRuntime runtime;
    private final CurrentSite current;
    private final Loop loop;

    OtherThreads(ThreadRuntime runtime, CurrentSite current, Loop loop) {
        this.runtime = runtime;
        this.current = current;
        this.loop = loop;
    }

    Outcome start(@Nullable String name, Callable<?> task, Function<Outcome, byte[]> encoder) {
        return start((origin, triedNanos) -> origin.start(name, task, encoder, triedNanos), () -> false);
    }

    Outcome startStandIn(String name, Callable<?> task, Function<Outcome, byte[]> encoder) {
        Strand caller = runtime.strand();
        return start(
                (origin, _) -> origin.startStandIn(caller, name, task, encoder), () -> Origin.wasInterrupted(caller));
    }

    /** Makes one start. Under the lock. */
    private interface Start {
        Life at(Origin origin, long triedNanos);
    }

    private Outcome start(Start making, BooleanSupplier needsNoRoom) {
        beforeActingOnAnother();
        long asked = loop.nanoTime();
        while (true) {
            long tried = loop.nanoTime();
            Function<Wiring, Life> start = wiring -> making.at(wiring.origin, tried);
            Optional<Life> started = current.await(wiring ->
                            wiring.origin.admits() ? Optional.of(start.apply(wiring)) : Optional.<Life>empty())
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
    private Optional<Life> startInTurn(long askedNanos, Function<Wiring, Life> start, BooleanSupplier needsNoRoom) {
        StartQueue.Ticket ticket = null;
        try {
            Strand strand = runtime.strand();
            ticket = Wiring.of(strand).origin.waiting
            .new Ticket(strand, askedNanos, () -> start.apply(Wiring.of(strand)));
            strand.await(ticket.orAtOnceIf(needsNoRoom));
        } catch (ThreadFailedError e) {
            if (ticket == null || ticket.life == null) {
                beforeActingOnAnother();
                return Optional.empty();
            }
        }
        return Optional.ofNullable(ticket.life);
    }

    void interrupt(ThreadId thread) {
        Deps unsaved = runtime.isAttached() ? unsavedOf(runtime.strand()) : Deps.NONE;
        awaitViewOf(thread);
        loop.hurry(Thread.currentThread()); // so that it does not queue behind a backlog once it has its answer
        awaitAnswer(current.await(wiring -> wiring.interrupts.send(thread, unsaved)));
    }

    /** All that the strand may have seen of records that are not saved yet. A dead thread has no effect on others. */
    private Deps unsavedOf(Strand strand) {
        Frame frame = strand.frame;
        if (frame != null) {
            Wiring.of(strand).loans.awaitStamp(strand, frame.cell);
        }
        try (var _ = loop.lock()) {
            strand.checkAlive();
            Deps seen = strand.deps.union(strand.inherited);
            return (frame == null ? seen : seen.union(frame.cell.seen).union(frame.cell.lent))
                    .filter(Wiring.of(strand).ledger.unsaved);
        }
    }

    boolean isAlive(ThreadId thread) {
        beforeActingOnAnother();
        awaitViewOf(thread);
        return awaitAnswer(
                        current.await(wiring -> wiring.joins.ask(thread, true)).reply())
                .yes();
    }

    Outcome join(ThreadId thread, long nanos) throws InterruptedException, TimeoutException {
        beforeActingOnAnother();
        awaitViewOf(thread);
        Wiring here = current.await(wiring -> wiring);
        Joins.Query query = null;
        try {
            Life local;
            try (var _ = loop.lock()) {
                local = thread.origin() == here.site.self ? here.origin.find(thread) : null;
                query = local == null ? here.joins.ask(thread, false) : null;
            }
            if (query == null) {
                Objects.requireNonNull(local).await(nanos);
                return local;
            }
            return outcome(thread, answer(query, nanos));
        } catch (ExecutionException e) {
            throw new ThreadFailedError(
                    "" + Objects.requireNonNull(e.getCause()).getMessage());
        } catch (InterruptedException e) {
            runtime.poll(); // a dead thread is woken by an interrupt
            throw e;
        } finally {
            if (query != null) {
                try (var _ = loop.lock()) {
                    here.joins.cancel(query);
                }
            }
        }
    }

    boolean isBusy(long member) {
        awaitViewOf(new ThreadId(member, 0));
        return awaitAnswer(current.await(wiring -> wiring.joins.askBusy(member)).reply())
                .yes();
    }

    /** A dead thread has no effect on others, and a live one lets nothing unsaved escape to them. */
    private void beforeActingOnAnother() {
        if (runtime.isAttached()) {
            runtime.strand().checkAlive();
            runtime.expose();
        }
    }

    /**
     * An ID can come from outside, ahead of the view that has its origin, which would pass for evicted. A member that
     * still has its lease after this long has seen every such view, so then the origin never was.
     */
    private void awaitViewOf(ThreadId thread) {
        if (current.await(here -> here.site.view().epoch() < thread.origin())) {
            Strand strand = runtime.strand();
            long deadline = loop.nanoTime() + Limits.PATIENCE_NANOS;
            strand.await(() -> {
                strand.stall();
                return strand.site.view().epoch() >= thread.origin() || loop.nanoTime() - deadline > 0;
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

    /** A thread that has ended is joined however short the limit is, though the answer takes a round trip. */
    private Reply answer(Joins.Query query, long nanos)
            throws InterruptedException, ExecutionException, TimeoutException {
        if (nanos != Long.MAX_VALUE) {
            try {
                return query.reply().get(nanos, TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                if (isAlive(query.thread())) {
                    throw new TimeoutException("thread " + query.thread() + " has not ended");
                }
            }
        }
        return query.reply().get();
    }

    private static Outcome outcome(ThreadId thread, Reply reply) {
        return switch (reply.kind()) {
            case DONE -> Life.ended(thread, null, null, reply.payload().length == 0 ? null : reply.payload());
            case FAILED -> Life.ended(thread, null, new ThreadFailedError(reply.text()), null);
            case REFUSED, MOVED -> throw new RefusedError(reply.text());
        };
    }
}
