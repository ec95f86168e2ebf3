package dev.weft.thread.resident;

import dev.weft.model.Ref;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.change.History;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The one way in which a record enters the log of a shard that this node serves. */
public final class ShardWriter {
    private final LocalMember local;
    private final BackupExports exports;
    private final Causality causality;
    private final IntConsumer onVersions;
    private int stateFormat;
    private ObjIntConsumer<Ref> beforeOlderState = (_, _) -> {};

    /** @param onVersions is told of each shard that may have got a value with versions */
    public ShardWriter(LocalMember local, BackupExports exports, Causality causality, IntConsumer onVersions) {
        this.local = local;
        this.exports = exports;
        this.causality = causality;
        this.onVersions = onVersions;
    }

    /** The watcher is given the object and its shard, before a state of a format below that one is written. */
    public void watchOlderStates(int format, ObjIntConsumer<Ref> watcher) {
        stateFormat = format;
        beforeOlderState = watcher;
    }

    private void noteFormat(int shard, Ref ref, byte @Nullable [] value) {
        if (value != null && value.length > 0 && (value[0] & 0xFF) < stateFormat && StoredKeys.isObject(ref)) {
            beforeOlderState.accept(ref, shard);
        }
    }

    /** Of a shard that is served here. */
    public boolean takesWrites(int shard) {
        return !local.shards().congested(shard) && !exports.holdsWrites();
    }

    public long write(int shard, Ref ref, byte @Nullable [] value) {
        noteFormat(shard, ref, value);
        if (value != null && History.hasVersions(value)) {
            onVersions.accept(shard);
        }
        exports.beforeWrite(shard, ref);
        long stamp = local.shards().write(shard, ref, value);
        causality.wrote(shard, ref, stamp);
        return stamp;
    }

    /** Writes a history that has no versions in place of one whose versions are decided. */
    void settle(int shard, Ref ref, History history) {
        noteFormat(shard, ref, history.state());
        // Nobody depends on this record: if it is lost, the versions are decided again in the same way.
        exports.beforeWrite(shard, ref);
        var _ = local.shards().write(shard, ref, history.encode());
    }

    /** As {@link #write}, with a patch that turns the stored value into that history's. */
    public long patch(int shard, Ref ref, byte[] patch, History result) {
        if (result.hasVersions()) {
            onVersions.accept(shard);
        }
        exports.beforeWrite(shard, ref);
        long stamp = local.shards().patch(shard, ref, patch);
        causality.wrote(shard, ref, stamp);
        return stamp;
    }
}
