package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.Intent;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.transaction.Decisions;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The operations that find, list and delete objects. */
public final class DirectoryOps {
    public static final Op EXISTS = Op.onObject(7);
    public static final Op DELETE = Op.onObject(8);

    /** Lists one shard's objects of a class. */
    public static final Op LIST = Op.onShard(11);

    private final LocalMember local;
    private final ResidentObjects residents;
    private final Entries entries;
    private final Deletions deletions;
    private final Decisions decisions;

    public DirectoryOps(
            LocalMember local, ResidentObjects residents, Entries entries, Deletions deletions, Decisions decisions) {
        this.decisions = decisions;
        this.local = local;
        this.residents = residents;
        this.entries = entries;
        this.deletions = deletions;
    }

    public void register(Operations operations) {
        operations.onObject(EXISTS, (route, resident, _) -> Reply.of(exists(route.segment, resident)));
        operations.onObject(DELETE, (route, resident, _) -> Reply.of(deletions.delete(route.segment, resident)));
        operations.onWholeShard(
                LIST, (route, share) -> list(route.segment, route.shard, route.ref.type(), new In(share)));
    }

    /**
     * A transaction that has made or deleted the object may have committed, and be known to have, before its end is heard of here. So its decision is
     * asked for. To wait for that end would hold up the asker for as long as any open transaction lasts.
     */
    private boolean exists(ThreadSegment segment, ResidentObject resident) {
        Intent pending;
        try (var _ = local.loop.lock()) {
            Intent intent = othersIntent(segment, resident);
            pending = intent != null && intent.deletes() == resident.existsFor(segment) ? intent : null;
        }
        if (pending != null && decisions.hasCommitted(segment, pending.decision())) {
            try (var _ = local.loop.lock()) {
                Intent last = othersIntent(segment, resident);
                if (last != null && last.decision().equals(pending.decision())) {
                    return !last.deletes();
                }
            }
        }
        return entries.exists(segment, resident);
    }

    private static @Nullable Intent othersIntent(ThreadSegment segment, ResidentObject resident) {
        KeptHold hold = resident.kept();
        return hold == null || resident.holder() == segment ? null : hold.intent();
    }

    /** Reads the reply to {@link #LIST}. A key that holds an intent may be no object's, so each such is asked. */
    public static List<Ref> listed(Reply reply, Predicate<Ref> exists) {
        List<Ref> refs = new ArrayList<>();
        for (In in = new In(reply.payload()); in.remaining() > 0; ) {
            Ref ref = Ref.read(in);
            if (!in.bool() || exists.test(ref)) {
                refs.add(ref);
            }
        }
        return refs;
    }

    /** The request is empty, or names one of some equal shares of the shard. */
    private Reply list(ThreadSegment segment, int shard, String type, In share) {
        List<Ref> refs = share.remaining() == 0
                ? local.shards().refs(shard, Ref.prefix(type))
                : local.shards().refs(shard, Ref.prefix(type), share.count(), share.count());
        Out out = new Out();
        for (Ref ref : refs) {
            ResidentObject resident = residents.get(shard, ref);
            if (resident == null || resident.holder() != segment || resident.exists()) {
                ref.write(out);
                out.bool(Intent.beginsWith(local.shards().firstByte(shard, ref)));
            }
        }
        return Reply.done(out.toBytes());
    }
}
