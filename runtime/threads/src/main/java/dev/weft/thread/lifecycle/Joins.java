package dev.weft.thread.lifecycle;

import dev.weft.ThreadFailedError;
import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.lifecycle.LifecycleMessages.AskBusy;
import dev.weft.thread.lifecycle.LifecycleMessages.AskEnded;
import dev.weft.thread.lifecycle.LifecycleMessages.Join;
import dev.weft.thread.lifecycle.LifecycleMessages.Joined;
import dev.weft.thread.lifecycle.LifecycleMessages.Unjoin;
import dev.weft.thread.lifecycle.Witnesses.Word;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Asks the origin of another thread how that thread ended, or whether it is alive, and keeps each question until it is
 * answered. If the origin is evicted, the view and its {@link Witnesses} give the answer instead. {@link Origin} is the side that answers.
 */
public final class Joins {
    /** Completes with the origin's reply, or with a {@link ThreadFailedError} if this member is expelled first. */
    public record Query(long number, long member, ThreadId thread, boolean probe, CompletableFuture<Reply> reply) {}

    /** A witness that is silent for this long must not make the error late. */
    private static final long WITNESS_NANOS = 1_000 * Limits.MILLI;

    private final LocalMember local;
    private final ThreadSegments segments;
    private final Map<Long, Query> open = new LinkedHashMap<>();

    /** The questions that {@link #watch} has asked. */
    private final Map<ThreadSegment, Query> watches = new HashMap<>();

    /** Completes when every node has next noticed all fences. */
    private CompletableFuture<Boolean> noticed = new CompletableFuture<>();

    private long lastNumber;

    public Joins(LocalMember local, ThreadSegments segments) {
        this.local = local;
        this.segments = segments;
    }

    public void register(Inbox inbox) {
        inbox.on(Joined.TAG, (_, in) -> answered(Joined.read(in)));
        new Witnesses(local).register(inbox);
    }

    /** A process that has joined again still knows how the threads of its earlier incarnations ended. */
    public Query ask(ThreadId thread, boolean probe) {
        long successor = !probe && local.isGone(thread.origin()) ? local.view().successorOf(thread.origin()) : 0;
        boolean needsWitness = local.isGone(thread.origin());
        Query asked = ask(
                successor != 0 ? successor : thread.origin(),
                thread,
                probe,
                number -> new Join(number, thread, probe, true));
        return new Query(
                asked.number,
                asked.member,
                thread,
                probe,
                asked.reply.thenCompose(reply -> unlessEnded(thread, reply, needsWitness)));
    }

    /** A join that was waiting when the origin was lost has failed like a call whose answer is lost. A later one needs a witness for that. */
    private CompletableFuture<Reply> unlessEnded(ThreadId thread, Reply reply, boolean needsWitness) {
        CompletableFuture<Reply> safe = whenSafe(thread, reply);
        if (reply.kind() != Reply.Kind.FAILED || !local.isGone(thread.origin())) {
            return safe;
        }
        return askWitnesses(thread).thenCompose(word -> switch (word) {
            case ENDED ->
                CompletableFuture.completedFuture(
                        refusal(thread, "has ended and did not fail, but only its origin has its result"));
            case UNKNOWN ->
                needsWitness
                        ? safe.thenApply(_ -> refusal(thread, "may have succeeded or failed, and only its origin knew"))
                        : safe;
            case NOT_ENDED -> safe;
        });
    }

    /** Completes with the most that any of them knows. */
    private CompletableFuture<Word> askWitnesses(ThreadId thread) {
        CompletableFuture<Word> most = new CompletableFuture<>();
        EnumSet<Word> words = EnumSet.of(Word.UNKNOWN);
        List<Query> asked = Witnesses.of(thread.origin(), Witnesses.ASKED, local).stream()
                .map(witness -> ask(witness, thread, true, number -> new AskEnded(number, thread)))
                .toList();
        CompletableFuture<?>[] answers = asked.stream()
                .map(query -> query.reply.thenAccept(reply -> {
                    words.add(Word.in(reply));
                    if (words.contains(Word.ENDED)) {
                        most.complete(Word.ENDED);
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(answers)
                .handle((_, expelled) -> expelled == null
                        ? most.complete(Collections.max(words))
                        : most.completeExceptionally(expelled));
        local.loop.schedule(WITNESS_NANOS, () -> {
            most.complete(Collections.max(words));
            asked.forEach(query -> close(query.number));
        });
        return most;
    }

    private Reply refusal(ThreadId thread, String fate) {
        return Reply.of(
                Reply.Kind.REFUSED,
                "thread " + thread + " " + fate + ": " + local.view().describeGone(thread.origin())
                        + ". Join it again if that process comes back, or keep results in shared objects");
    }

    /** An evicted origin cannot keep an error back until its thread has heard. Only the view tells the nodes. */
    private CompletableFuture<Reply> whenSafe(ThreadId thread, Reply reply) {
        return reply.kind() == Reply.Kind.FAILED
                        && local.isGone(thread.origin())
                        && !local.view().isFenced(thread.origin())
                        && !local.areFencesNoticed()
                ? noticed.thenApply(_ -> reply)
                : CompletableFuture.completedFuture(reply);
    }

    public void fencesNoticed() {
        if (local.areFencesNoticed()) {
            noticed.complete(true);
            noticed = new CompletableFuture<>();
        }
    }

    /** As a join, but the thread's result is not sent. */
    public Query askEnd(ThreadId thread) {
        return ask(thread.origin(), thread, false, number -> new Join(number, thread, false, false));
    }

    /** A member that is gone is not busy. */
    public Query askBusy(long member, boolean fails) {
        return ask(member, new ThreadId(member, 0), true, number -> new AskBusy(number, fails));
    }

    private Query ask(long member, ThreadId thread, boolean probe, LongFunction<Message> question) {
        Query query = new Query(++lastNumber, member, thread, probe, new CompletableFuture<>());
        if (needsNoAnswer(query)) {
            query.reply.complete(originGone(query));
        } else {
            open.put(query.number, query);
            local.expect(member, 1);
            local.send(member, question.apply(query.number));
        }
        return query;
    }

    public void cancel(Query query) {
        if (close(query.number) != null) {
            local.send(query.member, new Unjoin(query.number, query.thread));
        }
    }

    private void answered(Joined joined) {
        Query query = close(joined.query());
        if (query != null) {
            query.reply.complete(joined.reply());
        }
    }

    /** A segment that holds an application lock between calls is in no call chain, so it watches its origin. */
    public void watch(ThreadSegment segment) {
        if (!watches.containsKey(segment)) {
            Query query = askEnd(segment.id);
            watches.put(segment, query);
            var _ = query.reply.whenComplete((_, expelled) -> {
                watches.remove(segment);
                if (expelled == null && segment.locks().held() > 0 && segments.get(segment.id) == segment) {
                    segment.kill("it ended or failed while it held a lock on " + local.nameOf(local.self));
                }
            });
        }
    }

    /**
     * Otherwise a long-lived thread would leave a question here, and at its origin, for each lock that it ever took.
     */
    public void unwatch(ThreadSegment segment) {
        Query query = watches.isEmpty() ? null : watches.remove(segment);
        if (query != null) {
            cancel(query);
        }
    }

    public void viewChanged() {
        fencesNoticed();
        for (Query query : List.copyOf(open.values())) {
            if (needsNoAnswer(query)) {
                answered(new Joined(query.number, originGone(query)));
            }
        }
    }

    public void expelled(String reason) {
        List.copyOf(open.values()).forEach(query -> query.reply.completeExceptionally(new ThreadFailedError(reason)));
        open.clear();
        noticed.completeExceptionally(new ThreadFailedError(reason));
    }

    /**
     * An error is due as soon as the origin is evicted (P6). To say that its thread is not alive must await the fence.
     */
    private boolean needsNoAnswer(Query query) {
        return query.probe ? local.view().isFenced(query.member) : local.isGone(query.member);
    }

    private Reply originGone(Query query) {
        return query.probe ? Reply.of(false) : lostWithOrigin(query.thread, local.view());
    }

    static Reply lostWithOrigin(ThreadId thread, View view) {
        return Reply.of(
                Reply.Kind.FAILED,
                "thread " + thread + " failed or is forgotten, with its origin: " + view.describeGone(thread.origin()));
    }

    private @Nullable Query close(long number) {
        Query query = open.remove(number);
        if (query != null) {
            local.expect(query.member, -1);
        }
        return query;
    }
}
