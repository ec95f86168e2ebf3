package dev.weft.thread.call;

import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.SaveTracker;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.TagTable;
import dev.weft.thread.resident.ColdReads;
import dev.weft.thread.state.CallKind;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.transaction.KeptMonitors;
import dev.weft.thread.transaction.LastCalls;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs each {@link Op} on the owner, on the thread that asked for it, with the handler that its concern has registered. */
public final class Operations {
    /** The answer of a primary that cannot perform the operation now. The caller looks for the primary again. */
    static final Reply ELSEWHERE = Reply.of(Reply.Kind.MOVED, 0);

    interface Handler {
        Reply run(Route route, byte[] payload);
    }

    interface ObjectHandler {
        Reply run(Route route, ResidentObject resident, byte[] payload);
    }

    private record Entry(Op op, Handler handler) {}

    private final TagTable<Entry> entries = new TagTable<>("operation");
    private final LocalMember local;
    private final SaveTracker saveTracker;
    private final Invocations invocations;
    private final Frames frames;
    private final KeptMonitors kept;
    private final LastCalls lastCalls;

    /** It needs {@link Calls}, which is built later. */
    private @Nullable Resumptions resumptions;

    public Operations(
            LocalMember local,
            SaveTracker saveTracker,
            Invocations invocations,
            Frames frames,
            KeptMonitors kept,
            LastCalls lastCalls) {
        this.kept = kept;
        this.lastCalls = lastCalls;
        this.local = local;
        this.saveTracker = saveTracker;
        this.invocations = invocations;
        this.frames = frames;
        on(Op.INVOKE, (route, _) -> invoke(route));
    }

    public void resumeBy(Resumptions runner) {
        resumptions = runner;
    }

    private Reply invoke(Route route) {
        return Resumption.isOne(route.payload)
                ? Objects.requireNonNull(resumptions).run(route)
                : invocations.invoke(route);
    }

    /** For a question that needs nothing of its shard but a node that serves it. The function runs without the lock. */
    public void onServedShard(Op op, UnaryOperator<byte[]> answer) {
        on(op, (_, payload) -> Reply.done(answer.apply(payload)));
    }

    /** The handler runs without the lock, and nothing is done around it. */
    void on(Op op, Handler handler) {
        entries.put(op.tag(), new Entry(op, handler));
    }

    /** The handler runs without the lock. The operation's use of the object ends after it. */
    void onObject(Op op, ObjectHandler handler) {
        on(op, (route, payload) -> {
            Reply reply = null;
            try {
                reply = handler.run(route, Objects.requireNonNull(route.resident), payload);
                return reply;
            } catch (BodyMaker.Thrown e) {
                return new Reply(Reply.Kind.UNMADE, invocations.failure(route.segment, e));
            } finally {
                if (reply == null || !reply.isUnwound()) {
                    frames.finish(route);
                }
            }
        });
    }

    /** The handler runs under the lock, and only while this node has its lease and serves the shard. */
    void onShard(Op op, Handler handler) {
        on(op, (route, payload) -> {
            try (var _ = local.loop.lock()) {
                return mayServe(route) ? handler.run(route, payload) : ELSEWHERE;
            }
        });
    }

    /**
     * As {@link #onShard}, for a handler that sees or writes more than any set of records stands for. It is answered once the shard's
     * own log has saved all that was written by then.
     */
    void onWholeShard(Op op, Handler handler) {
        on(op, (route, payload) -> {
            Reply reply;
            long written;
            try (var _ = local.loop.lock()) {
                reply = mayServe(route) ? handler.run(route, payload) : ELSEWHERE;
                if (reply.kind() != Reply.Kind.DONE) {
                    return reply;
                }
                written = local.shards().written(route.shard);
            }
            return saveTracker.awaitSavedAtHome(route.segment, route.shard, written) ? reply : ELSEWHERE;
        });
    }

    /** As {@link #onWholeShard}, for a handler that gives null while it waits for a state that is on disk. */
    void onColdShard(Op op, Function<Route, @Nullable Reply> handler) {
        on(op, (route, _) -> {
            long until = local.loop.nanoTime() + Limits.SEARCH_NANOS;
            Reply[] reply = {ELSEWHERE};
            long[] written = {0};
            route.segment.await(() -> {
                Reply answer = mayServe(route) ? handler.apply(route) : ELSEWHERE;
                if (answer == null) {
                    return ColdReads.waitOrFail(local, route.segment, route.shard, until);
                }
                reply[0] = answer;
                written[0] = answer.kind() == Reply.Kind.DONE ? local.shards().written(route.shard) : 0;
                return true;
            });
            return written[0] == 0 || saveTracker.awaitSavedAtHome(route.segment, route.shard, written[0])
                    ? reply[0]
                    : ELSEWHERE;
        });
    }

    private boolean mayServe(Route route) {
        return local.serves(route.shard) && local.membership.leased();
    }

    public Op withTag(int tag) {
        return entries.get(tag).op;
    }

    /** An ordinary call skips the table, since each method below a call adds to every parked stack. */
    Reply run(Route route) {
        if (route.segment.transaction() != null && route.resident != null) {
            return runInTransaction(route, route.resident);
        }
        return route.op == Op.INVOKE && !Resumption.isOne(route.payload)
                ? invocations.invoke(route)
                : runByTable(route);
    }

    private Reply runByTable(Route route) {
        return entries.get(route.op.tag()).handler.run(route, route.payload);
    }

    private Reply runInTransaction(Route route, ResidentObject resident) {
        ThreadSegment segment = route.segment;
        CallKind kind = route.op == Op.INVOKE
                ? Objects.requireNonNull(segment.transaction()).takeKind(segment.callDepth())
                : CallKind.ORDINARY;
        boolean isPart;
        try {
            isPart = kept.enter(segment, resident, kind);
        } catch (Throwable e) {
            frames.finish(route);
            throw e;
        }
        if (!isPart) {
            return runByTable(route);
        }
        Reply reply;
        try {
            reply = runByTable(route);
            lastCalls.ended(segment, kind, reply);
        } finally {
            KeptMonitors.doomIfRefused(route.frame);
            kept.leave(segment, resident);
        }
        lastCalls.left(segment, kind, reply);
        return reply;
    }
}
