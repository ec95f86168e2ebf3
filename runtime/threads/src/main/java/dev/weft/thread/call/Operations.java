package dev.weft.thread.call;

import dev.weft.thread.base.LocalMember;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.TagTable;
import dev.weft.thread.state.ResidentObject;
import java.util.Objects;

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
    private final Invocations invocations;
    private final Frames frames;

    public Operations(LocalMember local, Invocations invocations, Frames frames) {
        this.local = local;
        this.invocations = invocations;
        this.frames = frames;
        on(Op.INVOKE, this::run);
    }

    /** The handler runs without the lock, and nothing is done around it. */
    void on(Op op, Handler handler) {
        entries.put(op.tag(), new Entry(op, handler));
    }

    /** The handler runs without the lock. The operation's use of the object ends after it. */
    void onObject(Op op, ObjectHandler handler) {
        on(op, (route, payload) -> {
            try {
                return handler.run(route, Objects.requireNonNull(route.resident), payload);
            } finally {
                frames.finish(route);
            }
        });
    }

    /** The handler runs under the lock, and only while this node has its lease and serves the shard. */
    void onShard(Op op, Handler handler) {
        on(op, (route, payload) -> {
            try (var _ = local.loop.lock()) {
                return local.serves(route.shard) && local.membership.leased() ? handler.run(route, payload) : ELSEWHERE;
            }
        });
    }

    public Op withTag(int tag) {
        return entries.get(tag).op;
    }

    /** An ordinary call skips the table, since each method below a call adds to every parked stack. */
    Reply run(Route route, byte[] payload) {
        return route.op == Op.INVOKE
                ? Reply.done(invocations.invoke(route.segment, Objects.requireNonNull(route.resident), route, payload))
                : entries.get(route.op.tag()).handler.run(route, payload);
    }
}
