package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.timers.WakeUpKey;
import dev.weft.wire.In;
import java.util.function.ObjIntConsumer;

/**
 * The operations that write and delete the keys of {@link WakeUpKey}. Either may be asked again.
 *
 * <p>A timer's setter takes on the wake-up's record, which follows that of the shard's flag. A deletion follows the firing's
 * release. So no timer survives a failover without the keys by which it is found.
 */
public final class WakeUpOps {
    public static final Op KEEP_WAKE_UPS = Op.onShard(17);
    public static final Op DROP_WAKE_UPS = Op.onShard(18);

    private final LocalMember local;
    private final ShardWriter writer;
    private final RecordSets sets;
    private final ObjIntConsumer<Ref> onWakeUp;

    public WakeUpOps(LocalMember local, ShardWriter writer, RecordSets sets, ObjIntConsumer<Ref> onWakeUp) {
        this.local = local;
        this.writer = writer;
        this.sets = sets;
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
        ThreadSegment segment = route.segment;
        for (In in = new In(keys); in.remaining() > 0; ) {
            Ref key = Ref.read(in);
            segment.dependOn(route.op == KEEP_WAKE_UPS ? keep(shard, key) : drop(shard, key, segment.deps()));
        }
        return Reply.DONE;
    }

    /** Returns the key's open records, also if it was there already. */
    RecordSet keep(int shard, Ref key) {
        RecordSet flag = add(shard, WakeUpKey.FLAG, RecordSet.NONE);
        boolean isNew = !has(shard, key);
        RecordSet records = add(shard, key, flag);
        if (isNew) {
            onWakeUp.accept(key, shard);
        }
        return records;
    }

    private RecordSet add(int shard, Ref key, RecordSet followed) {
        return has(shard, key)
                ? sets.ofKey(shard, key)
                : writer.writeNow(shard, key, StoredValue.of(Reply.EMPTY), followed);
    }

    private RecordSet drop(int shard, Ref key, RecordSet followed) {
        return has(shard, key) ? writer.writeNow(shard, key, null, followed) : sets.ofKey(shard, key);
    }

    private boolean has(int shard, Ref key) {
        return local.shards().view(shard, key) != null;
    }
}
