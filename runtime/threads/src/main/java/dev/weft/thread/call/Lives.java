package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.resident.LifeMark;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.transaction.Performer;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/**
 * Keeps a stub out of an object that has been deleted and made anew, which its monitor does not do for a frame that lacks it. The primary has the
 * {@link LifeMark}s, and a borrower asks that.
 *
 * <p>Invariant: a mark's term is above that of each loan which ended before the object's last deletion. A mark that is lost only fails threads.
 */
public final class Lives {
    private static final Op ON_MARK = Op.onShard(47);

    /** The order is part of the wire format. */
    private enum Verb {
        MARK,
        ASK,
        END
    }

    private final LocalMember local;
    private final ShardWriter writer;
    private final RecordSets sets;
    private final Performer calls;

    public Lives(LocalMember local, ShardWriter writer, RecordSets sets, Performer calls) {
        this.local = local;
        this.writer = writer;
        this.sets = sets;
        this.calls = calls;
    }

    public void register(Operations operations) {
        operations.onShard(ON_MARK, (route, payload) -> {
            In in = new In(payload);
            return Reply.of(run(route.segment, route.shard, Verb.values()[in.u8()], Ref.read(in), in.count()));
        });
    }

    /** The loan of that term has just ended here, and has left stubs. Under the lock. */
    public void mark(int shard, Ref object, int term) {
        Ref key = LifeMark.keyOf(object);
        if (local.shards().view(shard, key) == null) {
            var _ = writer.writeNow(shard, key, LifeMark.stored(term), RecordSet.NONE);
        }
    }

    /** The same later, for a thread that has had the monitor ever since. */
    public void mark(ThreadSegment holder, ResidentObject resident, int term) {
        var _ = perform(holder, resident, Verb.MARK, term);
    }

    /** Whether it is still the object that was on loan in that term. The thread must be in it, so that nobody can delete it meanwhile. */
    boolean goesBackTo(ThreadSegment segment, ResidentObject resident, int term) {
        return perform(segment, resident, Verb.ASK, term);
    }

    /** The thread is about to delete the object, and its writes follow the mark's deletion from now on. */
    void end(ThreadSegment deleter, ResidentObject resident) {
        var _ = perform(deleter, resident, Verb.END, 0);
    }

    private boolean perform(ThreadSegment segment, ResidentObject resident, Verb verb, int term) {
        try (var _ = local.loop.lock()) {
            segment.checkAlive();
            if (local.serves(resident.shard)) {
                return run(segment, resident.shard, verb, resident.ref, term);
            }
        }
        Out request = new Out().u8(verb.ordinal());
        resident.ref.write(request);
        byte[] payload = request.varint(term).toBytes();
        while (true) {
            Reply reply = calls.perform(segment, ON_MARK, Ref.of("", Integer.toString(resident.shard)), payload);
            if (reply.kind() != Reply.Kind.MOVED) {
                return reply.yes();
            }
            segment.pause(Limits.MILLI); // this node has become the primary, and awaits its lease
        }
    }

    private boolean run(ThreadSegment segment, int shard, Verb verb, Ref object, int term) {
        Ref key = LifeMark.keyOf(object);
        In stored = local.shards().view(shard, key);
        switch (verb) {
            case MARK -> mark(shard, object, term);
            case END ->
                segment.dependOn(
                        stored == null ? sets.ofKey(shard, key) : writer.writeNow(shard, key, null, RecordSet.NONE));
            case ASK -> {
                return stored != null && LifeMark.termIn(stored) <= term;
            }
        }
        return true;
    }
}
