package dev.weft.warmup;

import dev.weft.loop.Loop;
import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.replication.DeletedKeys;
import dev.weft.replication.Shards;
import dev.weft.store.table.Table;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Comparator;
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
    private final Map<Ref, Long> versions = new HashMap<>();

    /** The stamp at which a feed first read each class. */
    private final Map<String, Long> followed = new HashMap<>();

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
        if (value == null && !followed.isEmpty() && followed.containsKey(ref.type())) {
            long stamp = written + 1;
            var _ = write(shard, DeletedKeys.blockKey(ref.type(), 0, stamp), DeletedKeys.block(stamp, ref), 0, 0);
        }
        values.compute(ref, (_, _) -> value);
        versions.compute(ref, (_, _) -> value == null ? null : written + 1);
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
    public long changed(int shard, byte[] prefix, long since, long from, int effort, List<Ref> into) {
        versions.entrySet().stream()
                .filter(entry -> entry.getValue() > since)
                .map(Map.Entry::getKey)
                .filter(ref -> ref.startsWith(prefix) && Table.place(ref) >= from)
                .sorted(Comparator.comparingLong(Table::place))
                .forEach(into::add);
        return Table.HASHES;
    }

    @Override
    public long version(int shard, Ref ref) {
        return versions.getOrDefault(ref, 0L);
    }

    @Override
    public long follow(int shard, String type) {
        return followed.computeIfAbsent(type, _ -> written);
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
