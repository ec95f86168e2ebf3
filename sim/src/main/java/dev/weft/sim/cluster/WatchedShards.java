package dev.weft.sim.cluster;

import dev.weft.model.Ref;
import dev.weft.replication.Shards;
import dev.weft.wire.In;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Lets an invariant hear what the thread runtime does, since shards have room for one listener. */
public final class WatchedShards implements Shards {
    private final Shards shards;
    private IntConsumer serving = _ -> {};
    private IntConsumer saved = _ -> {};

    WatchedShards(Shards shards) {
        this.shards = shards;
    }

    public void onServing(IntConsumer watcher) {
        serving = watcher;
    }

    public void onSaved(IntConsumer watcher) {
        saved = watcher;
    }

    @Override
    public void listen(Listener listener) {
        shards.listen(new Listener() {
            @Override
            public void serving(int shard, byte @Nullable [] note) {
                serving.accept(shard);
                listener.serving(shard, note);
            }

            @Override
            public void saved(int shard) {
                saved.accept(shard);
                listener.saved(shard);
            }

            @Override
            public byte[] handOver(int shard) {
                return listener.handOver(shard);
            }
        });
    }

    @Override
    public boolean serves(int shard) {
        return shards.serves(shard);
    }

    @Override
    public int term(int shard) {
        return shards.term(shard);
    }

    @Override
    public byte @Nullable [] read(int shard, Ref ref) {
        return shards.read(shard, ref);
    }

    @Override
    public @Nullable In view(int shard, Ref ref) {
        return shards.view(shard, ref);
    }

    @Override
    public long write(int shard, Ref ref, byte @Nullable [] value) {
        return shards.write(shard, ref, value);
    }

    @Override
    public long patch(int shard, Ref ref, byte[] patch) {
        return shards.patch(shard, ref, patch);
    }

    @Override
    public void hurry(int shard) {
        shards.hurry(shard);
    }

    @Override
    public long written(int shard) {
        return shards.written(shard);
    }

    @Override
    public long saved(int shard, int term) {
        return shards.saved(shard, term);
    }

    @Override
    public boolean congested(int shard) {
        return shards.congested(shard);
    }

    @Override
    public List<Ref> refsWithTrailer(int shard, int part, int parts) {
        return shards.refsWithTrailer(shard, part, parts);
    }

    @Override
    public long size(int shard) {
        return shards.size(shard);
    }

    @Override
    public List<Ref> refs(int shard, byte[] prefix) {
        return shards.refs(shard, prefix);
    }
}
