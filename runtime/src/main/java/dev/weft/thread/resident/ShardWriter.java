package dev.weft.thread.resident;

import dev.weft.model.Ref;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.Causality;
import org.jspecify.annotations.Nullable;

/** The one way in which a record enters the log of a shard that this node serves. */
public final class ShardWriter {
    private final LocalMember local;
    private final BackupExports exports;
    private final Causality causality;

    public ShardWriter(LocalMember local, BackupExports exports, Causality causality) {
        this.local = local;
        this.exports = exports;
        this.causality = causality;
    }

    /** Of a shard that is served here. */
    public boolean takesWrites(int shard) {
        return !local.shards().congested(shard) && !exports.holdsWrites();
    }

    public long write(int shard, Ref ref, byte @Nullable [] value) {
        exports.beforeWrite(shard, ref);
        long stamp = local.shards().write(shard, ref, value);
        causality.wrote(shard, ref, stamp);
        return stamp;
    }

    /** As {@link #write}, with a patch to the stored value. */
    public long patch(int shard, Ref ref, byte[] patch) {
        exports.beforeWrite(shard, ref);
        long stamp = local.shards().patch(shard, ref, patch);
        causality.wrote(shard, ref, stamp);
        return stamp;
    }
}
