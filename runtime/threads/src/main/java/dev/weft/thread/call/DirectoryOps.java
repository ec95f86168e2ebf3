package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.List;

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

    public DirectoryOps(LocalMember local, ResidentObjects residents, Entries entries, Deletions deletions) {
        this.local = local;
        this.residents = residents;
        this.entries = entries;
        this.deletions = deletions;
    }

    public void register(Operations operations) {
        operations.onObject(EXISTS, (route, resident, _) -> Reply.of(entries.exists(route.segment, resident)));
        operations.onObject(DELETE, (route, resident, _) -> Reply.of(deletions.delete(route.segment, resident)));
        operations.onShard(LIST, (route, share) -> list(route.segment, route.shard, route.ref.type(), new In(share)));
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
            }
        }
        segment.dependOn(local.allWritten(shard));
        return Reply.done(out.toBytes());
    }
}
