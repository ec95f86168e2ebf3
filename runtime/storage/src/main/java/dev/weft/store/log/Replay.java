package dev.weft.store.log;

import dev.weft.store.Store;
import dev.weft.store.delta.Slice;
import dev.weft.store.table.Change;
import dev.weft.store.table.OldFormats;
import dev.weft.store.table.Pages;
import dev.weft.store.table.TableBuilder;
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
    private static final int FIRST_FORMAT_WITH_RUNS = 4;

    private final int lane;
    private final Contents contents;

    /** Shards that take no changes: frozen, or with no copy so far. */
    private final TreeSet<Integer> behind = new TreeSet<>();

    /** The copies that do take changes. */
    private final Int2ObjectOpenHashMap<CopyState> following = new Int2ObjectOpenHashMap<>();

    private final Int2ObjectOpenHashMap<TableBuilder> snapshots = new Int2ObjectOpenHashMap<>();

    /** One frame's records, its format, the position of the first, and whether any are missing before them. */
    record Batch(Slice records, int format, long start, boolean afterGap) {
        boolean isOld() {
            return format < FIRST_FORMAT_WITH_RUNS;
        }
    }

    private Replay(int lane, Pages pages) {
        this.contents = new Contents(pages);
        this.lane = lane;
    }

    static List<Replay> lanes(Pages pages) {
        return IntStream.range(0, LANES)
                .mapToObj(lane -> new Replay(lane, pages))
                .toList();
    }

    void apply(Batch batch) {
        if (batch.afterGap) {
            contents.copies().keySet().forEach(this::freeze);
            dropUnfinished();
        }
        Slice frame = batch.records;
        for (In in = frame.in(); in.remaining() > 0; ) {
            long position = batch.start + in.position() - frame.offset();
            RecordType type = RecordType.read(in);
            int shard = in.count();
            long oldStamp = batch.isOld() ? in.varint() : 0;
            Slice body = Slice.read(in);
            if (Math.floorMod(HashCommon.mix(shard), LANES) != lane) {
                continue;
            }
            try {
                apply(
                        type,
                        shard,
                        batch.isOld() ? renewed(type, shard, oldStamp, body) : body,
                        position,
                        batch.isOld());
            } catch (IllegalArgumentException | IllegalStateException e) {
                LOG.error("The log's record at {} does not fit shard {}", position, shard, e);
                freeze(shard);
                contents.setStaged(shard, null);
            }
        }
    }

    /** Gathers the lanes' results, and says which shards they left behind. */
    static Store.Damage finish(List<Replay> lanes, Contents contents) {
        TreeSet<Integer> behind = new TreeSet<>();
        for (Replay replay : lanes) {
            behind.addAll(replay.behind);
            replay.dropUnfinished();
            replay.contents.copies().forEach(contents::setCopy);
            if (replay.contents.metaBase() < contents.metaBase()) {
                contents.setMeta(replay.contents.meta(), replay.contents.metaBase());
            }
        }
        return new Store.Damage(
                behind.stream().filter(contents.copies()::containsKey).toList(),
                behind.stream()
                        .filter(shard -> !contents.copies().containsKey(shard))
                        .toList());
    }

    /** Today's body for one of an older format. There a change had the stamp 0 if it came straight after the copy's last. */
    private Slice renewed(RecordType type, int shard, long stamp, Slice body) {
        if (type != RecordType.CHANGE && type != RecordType.STAGED_CHANGE) {
            return body;
        }
        CopyState copy = following.get(shard);
        TableBuilder snapshot = snapshots.get(shard);
        long last = copy != null ? copy.stamp : snapshot != null ? snapshot.stamp() : 0;
        return Slice.of(OldFormats.record(shard, stamp == 0 ? last + 1 : stamp, body));
    }

    /** The body of an old change is in an array of its own, which a large value may keep. */
    private void apply(RecordType type, int shard, Slice body, long position, boolean isOld) {
        CopyState copy = following.get(shard);
        switch (type) {
            case NODE_META -> contents.setMeta(body.toBytes(), position);
            case CREATE -> replace(shard, new CopyState(contents.pages, position));
            case DROP -> {
                freeze(shard);
                behind.remove(shard);
                contents.setCopy(shard, null);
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
                    copy.apply(body, isOld);
                } else if (snapshots.containsKey(shard)) {
                    snapshots.get(shard).apply(body, isOld);
                } else {
                    behind.add(shard);
                }
            }
            case LOCAL -> {
                if (copy != null) {
                    Change.apply(copy.table(), body.array(), body.offset(), false);
                } else if (snapshots.containsKey(shard)) {
                    snapshots.get(shard).applyLocal(body);
                } else {
                    behind.add(shard);
                }
            }
            case SNAPSHOT -> {
                dropSnapshot(shard);
                snapshots.put(shard, new TableBuilder(contents.pages, position, isOld));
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
                TableBuilder snapshot = snapshots.remove(shard);
                if (snapshot != null && copy != null) {
                    contents.rebase(copy, snapshot.base);
                } else if (snapshot != null) {
                    replace(shard, new CopyState(snapshot, body.toBytes()));
                } else if (copy == null) {
                    behind.add(shard);
                }
            }
            case STAGE -> contents.setStaged(shard, new TableBuilder(contents.pages, position, isOld));
            case STAGED_CHUNK, STAGED_CHANGE, STAGED_LOCAL, COMMIT -> staged(type, shard, body, isOld);
        }
    }

    private void staged(RecordType type, int shard, Slice body, boolean isOld) {
        TableBuilder image = contents.staged(shard);
        if (image == null) {
            if (type == RecordType.COMMIT) {
                freeze(shard);
            }
        } else if (type == RecordType.STAGED_CHUNK) {
            image.install(body);
        } else if (type == RecordType.STAGED_CHANGE) {
            image.apply(body, isOld);
        } else if (type == RecordType.STAGED_LOCAL) {
            image.applyLocal(body);
        } else {
            follow(shard, contents.commitStaged(shard, image, body.toBytes()));
        }
    }

    private void replace(int shard, CopyState copy) {
        contents.setCopy(shard, copy);
        follow(shard, copy);
    }

    private void follow(int shard, CopyState copy) {
        following.put(shard, copy);
        dropSnapshot(shard);
        behind.remove(shard);
    }

    private void freeze(int shard) {
        following.remove(shard);
        dropSnapshot(shard);
        behind.add(shard);
    }

    private void dropSnapshot(int shard) {
        TableBuilder snapshot = snapshots.remove(shard);
        if (snapshot != null) {
            snapshot.table.clear();
        }
    }

    private void dropUnfinished() {
        snapshots.values().forEach(snapshot -> snapshot.table.clear());
        snapshots.clear();
        contents.clearStaged();
    }
}
