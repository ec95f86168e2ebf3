package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.model.ThreadId;
import dev.weft.thread.Message.AskBusy;
import dev.weft.thread.Message.Join;
import dev.weft.thread.Message.Joined;
import dev.weft.thread.Message.Unjoin;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** This member's open questions to the origins of other threads. */
final class Joins {
    /** Completes with the origin's reply, or with a {@link ThreadFailedError} if this member is expelled first. */
    record Query(long number, ThreadId thread, boolean probe, CompletableFuture<Reply> reply) {}

    private final Site site;
    private final Strands strands;
    private final Map<Long, Query> open = new LinkedHashMap<>();

    /** The questions that {@link #watch} has asked. */
    private final Map<Strand, Query> watches = new HashMap<>();

    private long lastNumber;

    Joins(Site site, Strands strands) {
        this.site = site;
        this.strands = strands;
    }

    Query ask(ThreadId thread, boolean probe) {
        return ask(thread, probe, number -> new Join(number, thread, probe, true));
    }

    /** As a join, but the thread's result is not sent. */
    Query askEnd(ThreadId thread) {
        return ask(thread, false, number -> new Join(number, thread, false, false));
    }

    /** A member that is gone is not busy. */
    Query askBusy(long member) {
        return ask(new ThreadId(member, 0), true, AskBusy::new);
    }

    private Query ask(ThreadId thread, boolean probe, LongFunction<Message> question) {
        Query query = new Query(++lastNumber, thread, probe, new CompletableFuture<>());
        if (needsNoAnswer(query)) {
            query.reply.complete(originGone(query));
        } else {
            open.put(query.number, query);
            site.expect(thread.origin(), 1);
            site.send(thread.origin(), question.apply(query.number));
        }
        return query;
    }

    void cancel(Query query) {
        if (close(query.number) != null) {
            site.send(query.thread.origin(), new Unjoin(query.number, query.thread));
        }
    }

    void answered(Joined joined) {
        Query query = close(joined.query());
        if (query != null) {
            query.reply.complete(joined.reply());
        }
    }

    /** A strand that holds an application lock between calls is in no footprint, so it watches its origin. */
    void watch(Strand strand) {
        if (!watches.containsKey(strand)) {
            Query query = ask(strand.id, false);
            watches.put(strand, query);
            var _ = query.reply.whenComplete((_, expelled) -> {
                watches.remove(strand);
                if (expelled == null && strand.locks.held() > 0 && strands.get(strand.id) == strand) {
                    strand.kill("it ended or failed while it held a lock on " + site.nameOf(site.self));
                }
            });
        }
    }

    /** Otherwise a long-lived thread would leave a question here, and at its origin, for each lock that it ever took. */
    void unwatch(Strand strand) {
        Query query = watches.isEmpty() ? null : watches.remove(strand);
        if (query != null) {
            cancel(query);
        }
    }

    void viewChanged() {
        for (Query query : List.copyOf(open.values())) {
            if (needsNoAnswer(query)) {
                answered(new Joined(query.number, originGone(query)));
            }
        }
    }

    void expelled(String reason) {
        open.values().forEach(query -> query.reply.completeExceptionally(new ThreadFailedError(reason)));
        open.clear();
    }

    /** An error is due as soon as the origin is evicted (P6). To say that its thread is not alive must await the fence. */
    private boolean needsNoAnswer(Query query) {
        long origin = query.thread.origin();
        return query.probe ? site.view().isFenced(origin) : site.isGone(origin);
    }

    private Reply originGone(Query query) {
        String reason = "thread " + query.thread + " failed or is forgotten, with its origin: ";
        return query.probe
                ? Reply.of(false)
                : Reply.of(Reply.Kind.FAILED, reason + site.view().describeGone(query.thread.origin()));
    }

    private @Nullable Query close(long number) {
        Query query = open.remove(number);
        if (query != null) {
            site.expect(query.thread.origin(), -1);
        }
        return query;
    }
}
