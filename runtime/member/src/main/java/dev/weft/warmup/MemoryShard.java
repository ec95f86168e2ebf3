package dev.weft.warmup;

import dev.weft.loop.Loop;
import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.replication.Shards;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The one shard of a node of {@link MemoryMembers}. A write is saved a moment later, so that threads wait for saves as they really do. */
final class MemoryShard implements Shards {
    static final int TERM = 1;

    private static final long SAVE_NANOS = 1_000_000;

    private final Loop loop;
    private final int number;
    private final Map<Ref, byte[]> values = new HashMap<>();
    private final List<Listener> listeners = new ArrayList<>();
    private final Out change = new Out();
    private long written = Stamp.of(TERM, 0);
    private long saved = written;

    MemoryShard(Loop loop, int number) {
        this.number = number;
        this.loop = loop;
    }

    @Override
    public boolean serves(int shard) {
        return shard == number;
    }

    @Override
    public boolean isRead(int shard) {
        return shard == number;
    }

    @Override
    public int term(int shard) {
        return TERM;
    }

    @Override
    public byte @Nullable [] read(int shard, Ref ref) {
        return values.get(ref);
    }

    /** Nothing is ever replayed here, so the change is only a key. */
    @Override
    public byte[] write(int shard, Ref ref, byte @Nullable [] value, long after, long round) {
        values.compute(ref, (_, _) -> value);
        change.truncate(0);
        return Records.encode(0, number, append(shard), after, round, change.bytes(ref.bytes()), 0);
    }

    @Override
    public long keep(int shard, byte[] set, int length, long highestRound) {
        return append(shard);
    }

    private long append(int shard) {
        loop.schedule(SAVE_NANOS, () -> {
            saved = written;
            listeners.forEach(listener -> listener.saved(shard));
        });
        return ++written;
    }

    @Override
    public long written(int shard) {
        return written;
    }

    @Override
    public long saved(int shard) {
        return saved;
    }

    @Override
    public boolean congested(int shard) {
        return false;
    }

    @Override
    public List<Ref> refs(int shard, byte[] prefix) {
        return values.keySet().stream().filter(ref -> ref.startsWith(prefix)).toList();
    }

    @Override
    public long size(int shard) {
        return values.size();
    }

    @Override
    public void listen(Listener listener) {
        listeners.add(listener);
    }

    /** Begins the one term. The shard serves from its start, so this must come before the loop's lock is first released. */
    void open() {
        listeners.forEach(listener -> listener.read(number, List.of()));
    }
}
