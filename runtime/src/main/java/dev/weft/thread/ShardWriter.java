package dev.weft.thread;

import dev.weft.model.Ref;
import org.jspecify.annotations.Nullable;

/** The one way in which a record enters the log of a shard that this node serves. */
final class ShardWriter {
    private final Site site;
    private final Exports exports;
    private final Causality causality;

    ShardWriter(Site site, Exports exports, Causality causality) {
        this.site = site;
        this.exports = exports;
        this.causality = causality;
    }

    /** Of a shard that is served here. */
    boolean takesWrites(int shard) {
        return !site.shards().congested(shard) && !exports.holdsWrites();
    }

    long write(int shard, Ref ref, byte @Nullable [] value) {
        exports.beforeWrite(shard, ref);
        long stamp = site.shards().write(shard, ref, value);
        causality.wrote(shard, ref, stamp);
        return stamp;
    }

    /** As {@link #write}, with a patch to the stored value. */
    long patch(int shard, Ref ref, byte[] patch) {
        exports.beforeWrite(shard, ref);
        long stamp = site.shards().patch(shard, ref, patch);
        causality.wrote(shard, ref, stamp);
        return stamp;
    }
}
