package dev.weft.store;

import dev.weft.wire.In;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the {@link Contents} from records. The log may start anywhere, so a shard's records count only from its
 * creation, a whole snapshot or a committed staged copy.
 *
 * <p>Where records are missing, every copy is <em>frozen</em>: it stays as it was, which is a prefix of its history,
 * unless the log goes on to replace it whole.
 *
 * <p>Replay waits mostly for memory, so the shards are split among a few lanes that can run side by side.
 */
final class Replay {
    private static final Logger LOG = LoggerFactory.getLogger(Replay.class);

    private static final int LANES = 4;

    private final int lane;
    private final Contents contents = new Contents();

    /** Shards that take no changes: frozen, or with no copy so far. */
    private final TreeSet<Integer> behind = new TreeSet<>();

    /** The copies that do take changes. */
    private final Int2ObjectOpenHashMap<CopyState> following = new Int2ObjectOpenHashMap<>();

    private final Int2ObjectOpenHashMap<Image> snapshots = new Int2ObjectOpenHashMap<>();

    /** One frame's records, the position of the first, and whether any are missing before them. */
    record Batch(Slice records, long start, boolean afterGap) {}

    private Replay(int lane) {
        this.lane = lane;
    }

    static List<Replay> lanes() {
        return IntStream.range(0, LANES).mapToObj(Replay::new).toList();
    }

    void apply(Batch batch) {
        if (batch.afterGap) {
            contents.copies.keySet().forEach(this::freeze);
            snapshots.clear();
            contents.staged.clear();
        }
        Slice frame = batch.records;
        for (In in = frame.in(); in.remaining() > 0; ) {
            long position = batch.start + in.position() - frame.offset();
            RecordType type = RecordType.read(in);
            int shard = in.count();
            long stamp = in.varint();
            Slice body = Slice.read(in);
            if (Math.floorMod(HashCommon.mix(shard), LANES) != lane) {
                continue;
            }
            try {
                apply(type, shard, stamp, body, position);
            } catch (IllegalArgumentException | IllegalStateException e) {
                LOG.error("The log's record at {} does not fit shard {}", position, shard, e);
                freeze(shard);
                contents.staged.remove(shard);
            }
        }
    }

    /** Gathers the lanes' results, and says which shards they left behind. */
    static Store.Damage finish(List<Replay> lanes, Contents contents) {
        TreeSet<Integer> behind = new TreeSet<>();
        for (Replay replay : lanes) {
            behind.addAll(replay.behind);
            contents.copies.putAll(replay.contents.copies);
            if (replay.contents.metaBase < contents.metaBase) {
                contents.meta = replay.contents.meta;
                contents.metaBase = replay.contents.metaBase;
            }
        }
        return new Store.Damage(
                behind.stream().filter(contents.copies::containsKey).toList(),
                behind.stream()
                        .filter(shard -> !contents.copies.containsKey(shard))
                        .toList());
    }

    private void apply(RecordType type, int shard, long stamp, Slice body, long position) {
        CopyState copy = following.get(shard);
        switch (type) {
            case NODE_META -> {
                contents.meta = body.toBytes();
                contents.metaBase = position;
            }
            case CREATE -> replace(shard, new CopyState(position));
            case DROP -> {
                freeze(shard);
                behind.remove(shard);
                contents.copies.remove(shard);
            }
            case META -> {
                if (copy != null) {
                    copy.meta = body.toBytes();
                } else {
                    behind.add(shard);
                }
            }
            case CHANGE -> {
                if (copy != null) {
                    copy.apply(stamp, body);
                } else if (snapshots.containsKey(shard)) {
                    snapshots.get(shard).apply(stamp, body);
                } else {
                    behind.add(shard);
                }
            }
            case SNAPSHOT -> {
                snapshots.put(shard, new Image(position));
                if (copy == null) {
                    behind.add(shard);
                }
            }
            case SNAPSHOT_CHUNK -> {
                if (copy == null && snapshots.containsKey(shard)) {
                    snapshots.get(shard).install(body);
                }
            }
            case SNAPSHOT_END -> {
                Image snapshot = snapshots.remove(shard);
                if (snapshot != null && copy != null) {
                    copy.base = snapshot.base;
                } else if (snapshot != null) {
                    replace(shard, new CopyState(snapshot, body.toBytes()));
                } else if (copy == null) {
                    behind.add(shard);
                }
            }
            case STAGE -> contents.staged.put(shard, new Image(position));
            case STAGED_CHUNK, STAGED_CHANGE, COMMIT -> staged(type, shard, stamp, body);
        }
    }

    private void staged(RecordType type, int shard, long stamp, Slice body) {
        Image image = contents.staged.get(shard);
        if (image == null) {
            if (type == RecordType.COMMIT) {
                freeze(shard);
            }
        } else if (type == RecordType.STAGED_CHUNK) {
            image.install(body);
        } else if (type == RecordType.STAGED_CHANGE) {
            image.apply(stamp, body);
        } else {
            replace(shard, new CopyState(image, body.toBytes()));
            contents.staged.remove(shard);
        }
    }

    private void replace(int shard, CopyState copy) {
        contents.copies.put(shard, copy);
        following.put(shard, copy);
        snapshots.remove(shard);
        behind.remove(shard);
    }

    private void freeze(int shard) {
        following.remove(shard);
        snapshots.remove(shard);
        behind.add(shard);
    }
}
