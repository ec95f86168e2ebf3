package dev.weft.thread.submission;

import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.placement.ShardMap;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.SubmissionKeys;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.submission.SubmissionMessages.Answer;
import dev.weft.thread.submission.SubmissionMessages.Ask;
import dev.weft.thread.submission.SubmissionMessages.Withdraw;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes each {@link Request} to the primary of its submission, and asks again until one has answered. No thread goes along, so
 * none fails with that node. Guarded by the loop lock.
 */
final class Requests {
    private static final long SHORTEST_PAUSE_NANOS = 2 * Limits.MILLI;
    private static final long LONGEST_PAUSE_NANOS = 2_000 * Limits.MILLI;

    /** How long a thread waits for a primary that is only busy. */
    private static final long PATIENCE_NANOS = 30_000 * Limits.MILLI;

    /** A request that has no answer yet. */
    final class Open {
        private final Ask ask;
        private final Ref key;
        private final Consumer<Reply> then;

        /** The member that has it, or 0. */
        private long asked;

        /** Since when no primary has taken it. */
        private long sinceNanos;

        private Loop.@Nullable Timer again;

        private Open(Ask ask, Consumer<Reply> then) {
            this.ask = ask;
            this.key = SubmissionKeys.head(ask.id());
            this.then = then;
        }

        /** It may still take effect. */
        void withdraw() {
            if (open.remove(ask.number()) != null) {
                takeBack(this);
            }
        }
    }

    private final LocalMember local;
    private final Long2ObjectLinkedOpenHashMap<Open> open = new Long2ObjectLinkedOpenHashMap<>();
    private long lastNumber;

    Requests(LocalMember local) {
        this.local = local;
    }

    void register(Inbox inbox) {
        inbox.on(Answer.TAG, (from, in) -> answered(from, Answer.read(in)));
    }

    /** The reply is {@code FAILED} if this member is expelled first. It never comes inside this call. */
    Open ask(String id, Request request, Consumer<Reply> then) {
        Open asked = new Open(new Ask(++lastNumber, id, request), then);
        open.put(lastNumber, asked);
        send(asked);
        return asked;
    }

    /** The same, for an asker that cannot withdraw it. It is given up after a while, so that an outage piles none up. */
    void askBriefly(String id, Request request, Consumer<Reply> then) {
        local.loop.schedule(PATIENCE_NANOS, ask(id, request, then)::withdraw);
    }

    /** For the segment's own thread, without the lock. Waits for as long as that lives. */
    Reply await(ThreadSegment segment, String id, Request request) {
        return new Wait(segment, id, request, false).run();
    }

    /** The same, but the thread fails as in a call if the submission cannot be served. */
    Reply awaitInTime(ThreadSegment segment, String id, Request request) {
        return new Wait(segment, id, request, true).run();
    }

    private final class Wait {
        private final ThreadSegment segment;
        private final String id;
        private final Request request;
        private final boolean hasLimit;
        private @Nullable Open asked;
        private @Nullable Reply reply;
        private Loop.@Nullable Timer look;

        Wait(ThreadSegment segment, String id, Request request, boolean hasLimit) {
            this.segment = segment;
            this.id = id;
            this.request = request;
            this.hasLimit = hasLimit;
        }

        Reply run() {
            try {
                segment.await(this::step);
                return Objects.requireNonNull(reply);
            } catch (Throwable e) {
                try (var _ = local.loop.lock()) {
                    if (asked != null) {
                        asked.withdraw();
                    }
                    stopLooking();
                }
                throw e;
            }
        }

        private boolean step() {
            if (asked == null) {
                asked = ask(id, request, this::end);
                if (hasLimit) {
                    long deadline = local.loop.nanoTime() + PATIENCE_NANOS;
                    look = local.loop.schedule(Limits.FAULT_TIMEOUT_NANOS, () -> failIfUnserved(deadline));
                }
            }
            return reply != null;
        }

        private void end(Reply answer) {
            reply = answer;
            stopLooking();
            segment.wake();
        }

        private void stopLooking() {
            if (look != null) {
                look.cancel();
            }
        }

        private void failIfUnserved(long deadline) {
            if (isServed(Objects.requireNonNull(asked).key) && local.loop.nanoTime() - deadline < 0) {
                look = local.loop.schedule(Limits.TICK_NANOS, () -> failIfUnserved(deadline));
            } else {
                segment.kill("submission " + id + " cannot be served: its shard has no primary that can save");
            }
        }
    }

    private boolean isServed(Ref key) {
        ShardMap map = local.view().shards();
        int shard = key.shard(map.count());
        return primaryOf(key) != 0
                && !map.isRecovering(shard)
                && !map.lacksQuorum(shard)
                && !local.hasLeaseLapsed()
                && !local.view().restoration().isUnderWay();
    }

    private long primaryOf(Ref key) {
        ShardMap map = local.view().shards();
        long primary = map.count() == 0 ? 0 : map.primary(key.shard(map.count()));
        return primary == 0 || local.isGone(primary) ? 0 : primary;
    }

    /** With no primary, it waits for a view that has one. */
    private void send(Open request) {
        long primary = primaryOf(request.key);
        if (primary != 0) {
            request.asked = primary;
            local.expect(primary, 1);
            local.send(primary, request.ask);
        }
    }

    private void takeBack(Open request) {
        if (request.asked != 0 && request.ask.request() instanceof Request.Look look && look.awaitsEnd()) {
            local.send(request.asked, new Withdraw(request.ask.number(), request.ask.id()));
        }
        forgetAsking(request);
    }

    private void forgetAsking(Open request) {
        if (request.asked != 0) {
            local.expect(request.asked, -1);
            request.asked = 0;
        }
        if (request.again != null) {
            request.again.cancel();
            request.again = null;
        }
    }

    private void answered(long from, Answer answer) {
        Open request = open.get(answer.number());
        if (request == null || request.asked != from) {
            return;
        }
        forgetAsking(request);
        if (answer.reply().kind() == Reply.Kind.MOVED) {
            askLater(request);
        } else {
            open.remove(answer.number());
            request.then.accept(answer.reply());
        }
    }

    /** The pauses grow with the wait, so that thousands of requests cost little in a long outage. */
    private void askLater(Open request) {
        long now = local.loop.nanoTime();
        if (request.sinceNanos == 0) {
            request.sinceNanos = now;
        }
        long pause = Math.clamp((now - request.sinceNanos) / 4, SHORTEST_PAUSE_NANOS, LONGEST_PAUSE_NANOS);
        request.again = local.loop.schedule(pause, () -> {
            request.again = null;
            send(request);
        });
    }

    void viewChanged() {
        for (Open request : open.values()) {
            if (request.again == null && request.asked != primaryOf(request.key)) {
                takeBack(request);
                request.sinceNanos = 0;
                send(request);
            }
        }
    }

    void expelled(String reason) {
        List<Open> lost = List.copyOf(open.values());
        open.clear();
        for (Open request : lost) {
            forgetAsking(request);
            request.then.accept(Reply.of(Reply.Kind.FAILED, reason));
        }
    }
}
