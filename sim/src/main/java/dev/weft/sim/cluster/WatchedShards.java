package dev.weft.sim.cluster;

import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.replication.Shards;
import dev.weft.store.Store;
import dev.weft.store.delta.Edits;
import dev.weft.store.disk.Spool;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets the invariants hear what the thread runtime does, since shards have room for one listener. */
public final class WatchedShards implements Shards {
    /** It hears of each event before the runtime does. */
    public interface Watcher {
        default void read(int shard, List<byte[]> guests) {}

        void serving(int shard);

        /** Only of a write that has made a record. */
        default void wrote(int shard, Ref ref, long stamp) {}

        default void kept(int shard, byte[] set, long stamp) {}

        void saved(int shard);
    }

    private final Shards shards;
    private final List<Watcher> watchers = new ArrayList<>();

    WatchedShards(Shards shards) {
        this.shards = shards;
    }

    public void watch(Watcher watcher) {
        watchers.add(watcher);
    }

    @Override
    public void listen(Listener listener) {
        shards.listen(new Listener() {
            @Override
            public void read(int shard, List<byte[]> guests) {
                watchers.forEach(watcher -> watcher.read(shard, guests));
                listener.read(shard, guests);
            }

            @Override
            public void serving(int shard, byte @Nullable [] note) {
                watchers.forEach(watcher -> watcher.serving(shard));
                listener.serving(shard, note);
            }

            @Override
            public void saved(int shard) {
                watchers.forEach(watcher -> watcher.saved(shard));
                listener.saved(shard);
            }

            @Override
            public byte[] handOver(int shard) {
                return listener.handOver(shard);
            }

            @Override
            public void ended(int shard) {
                listener.ended(shard);
            }
        });
    }

    @Override
    public boolean isRead(int shard) {
        return shards.isRead(shard);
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
    public boolean isAtHand(int shard, Ref ref) {
        return shards.isAtHand(shard, ref);
    }

    @Override
    public boolean fetch(int shard, Iterable<Ref> refs, Runnable then) {
        return shards.fetch(shard, refs, then);
    }

    @Override
    public void fetchForCall(int shard, Ref ref, Runnable then) {
        shards.fetchForCall(shard, ref, then);
    }

    @Override
    public int firstByte(int shard, Ref ref) {
        return shards.firstByte(shard, ref);
    }

    @Override
    public int length(int shard, Ref ref) {
        return shards.length(shard, ref);
    }

    @Override
    public long count(int shard, byte[] prefix) {
        return shards.count(shard, prefix);
    }

    @Override
    public Spool spool() {
        return shards.spool();
    }

    @Override
    public Store.ColdUse coldUse() {
        return shards.coldUse();
    }

    @Override
    public byte[] write(int shard, Ref ref, byte @Nullable [] value, long after, long round) {
        return wrote(shard, ref, shards.write(shard, ref, value, after, round));
    }

    @Override
    public byte[] edit(int shard, Ref ref, Edits edits, long round) {
        return wrote(shard, ref, shards.edit(shard, ref, edits, round));
    }

    @Override
    public byte[] patch(int shard, Ref ref, byte[] patch, long round) {
        return wrote(shard, ref, shards.patch(shard, ref, patch, round));
    }

    @Override
    public byte[] put(int shard, Ref ref, byte[] value, long after, long round) {
        return wrote(shard, ref, shards.put(shard, ref, value, after, round));
    }

    @Override
    public void writePrivately(int shard, Ref ref, byte[] value) {
        shards.writePrivately(shard, ref, value);
    }

    private byte[] wrote(int shard, Ref ref, byte[] record) {
        watchers.forEach(watcher -> watcher.wrote(shard, ref, Records.stamp(record, 0)));
        return record;
    }

    @Override
    public long keep(int shard, byte[] set, int length, long highestRound) {
        long stamp = shards.keep(shard, set, length, highestRound);
        watchers.forEach(watcher -> watcher.kept(shard, Arrays.copyOf(set, length), stamp));
        return stamp;
    }

    @Override
    public void hurry(int shard) {
        shards.hurry(shard);
    }

    @Override
    public void witness(int shard) {
        shards.witness(shard);
    }

    @Override
    public long written(int shard) {
        return shards.written(shard);
    }

    @Override
    public long saved(int shard) {
        return shards.saved(shard);
    }

    @Override
    public long cut(int shard, int term) {
        return shards.cut(shard, term);
    }

    @Override
    public boolean congested(int shard) {
        return shards.congested(shard);
    }

    @Override
    public long guestBytes() {
        return shards.guestBytes();
    }

    @Override
    public long changed(int shard, byte[] prefix, long since, long from, int effort, List<Ref> into) {
        return shards.changed(shard, prefix, since, from, effort, into);
    }

    @Override
    public long version(int shard, Ref ref) {
        return shards.version(shard, ref);
    }

    @Override
    public long follow(int shard, String type) {
        return shards.follow(shard, type);
    }

    @Override
    public long firstFollowed(int shard) {
        return shards.firstFollowed(shard);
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
