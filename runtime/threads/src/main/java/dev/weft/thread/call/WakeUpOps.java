package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.History;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.timers.WakeUpKey;
import dev.weft.wire.In;
import java.util.function.ObjIntConsumer;

/** The operations that write and delete the keys of {@link WakeUpKey}. Either may be asked again. */
public final class WakeUpOps {
    public static final Op KEEP_WAKE_UPS = Op.onShard(17);
    public static final Op DROP_WAKE_UPS = Op.onShard(18);

    private final LocalMember local;
    private final ShardWriter writer;
    private final ObjIntConsumer<Ref> onWakeUp;

    public WakeUpOps(LocalMember local, ShardWriter writer, ObjIntConsumer<Ref> onWakeUp) {
        this.local = local;
        this.writer = writer;
        this.onWakeUp = onWakeUp;
    }

    public void register(Operations operations) {
        operations.onShard(KEEP_WAKE_UPS, this::change);
        operations.onShard(DROP_WAKE_UPS, this::change);
    }

    private Reply change(Route route, byte[] keys) {
        int shard = route.shard;
        if (!writer.takesWrites(shard)) {
            return Operations.ELSEWHERE;
        }
        for (In in = new In(keys); in.remaining() > 0; ) {
            Ref key = Ref.read(in);
            if (route.op == KEEP_WAKE_UPS) {
                keep(shard, key);
            } else if (local.shards().read(shard, key) != null) {
                writer.write(shard, key, null);
            }
        }
        route.segment.dependOn(local.allWritten(shard));
        return Reply.DONE;
    }

    void keep(int shard, Ref key) {
        addKey(shard, WakeUpKey.FLAG);
        if (addKey(shard, key)) {
            onWakeUp.accept(key, shard);
        }
    }

    private boolean addKey(int shard, Ref key) {
        boolean isNew = local.shards().read(shard, key) == null;
        if (isNew) {
            writer.write(shard, key, History.of(Reply.EMPTY).encode());
        }
        return isNew;
    }
}
