package dev.weft.sim.check;

import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.replication.Shards;
import dev.weft.sim.check.Ledger.Entry;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.world.Timeline;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * P5, from inside. A record that its shard lacks when it opens is lost. No log has saved such a record and no member has logged
 * it, before or after. And each key opens with a value that it once had.
 */
public final class OpenShardsLackNoRecord implements Ledger.Listener {
    /** A key's value when its shard last opened, and its records since. */
    private static final class Key {
        byte @Nullable [] opened;
        long openedVersion;
        final ArrayDeque<Entry> records = new ArrayDeque<>();
    }

    private record Opening(int term, View view) {}

    private final Timeline timeline;
    private final Map<Integer, Map<Ref, Key>> keys = new HashMap<>();
    private final Map<Integer, Opening> openings = new HashMap<>();
    private final Map<Entry, Set<Long>> holders = new HashMap<>();

    /** With the view in which the shard opened without it. */
    private final Map<Entry, View> lost = new HashMap<>();

    private OpenShardsLackNoRecord(Timeline timeline) {
        this.timeline = timeline;
    }

    public static void watch(Timeline timeline, Ledger ledger) {
        ledger.listen(new OpenShardsLackNoRecord(timeline));
    }

    @Override
    public void made(Entry record) {
        Opening opening = Objects.requireNonNull(openings.get(record.shard));
        if (Stamp.term(record.stamp) < opening.term) {
            lost.put(record, opening.view);
        } else {
            keysOf(record.shard)
                    .computeIfAbsent(record.ref, _ -> new Key())
                    .records
                    .add(record);
        }
    }

    @Override
    public void logged(Entry record, long incarnation) {
        holders.computeIfAbsent(record, _ -> new TreeSet<>()).add(incarnation);
        judge(record);
    }

    @Override
    public void saved(List<Entry> records) {
        records.forEach(this::judge);
    }

    @Override
    public void opened(Stack primary, int shard) {
        Shards shards = Objects.requireNonNull(primary.shards);
        Opening last = openings.get(shard);
        if (last != null && last.term > shards.term(shard)) {
            return;
        }
        View view = primary.membership.view();
        openings.put(shard, new Opening(shards.term(shard), view));
        keysOf(shard).forEach((ref, key) -> {
            byte[] value = valueOf(shards, shard, ref, key);
            while (!key.records.isEmpty() && !Arrays.equals(key.records.getLast().value, value)) {
                Entry record = key.records.removeLast();
                lost.put(record, view);
                judge(record);
            }
            if (key.records.isEmpty() && !Arrays.equals(key.opened, value)) {
                timeline.fail(
                        "P5", primary + " opens " + ref + " with a value that no write since the last opening gave it");
            }
            key.opened = value;
            key.openedVersion = shards.version(shard, ref);
            key.records.clear();
        });
    }

    /** A cold value on a damaged disk has yet to be mended, and then only its version tells which it is. */
    private byte @Nullable [] valueOf(Shards shards, int shard, Ref ref, Key key) {
        try {
            return shards.read(shard, ref);
        } catch (UncheckedIOException e) {
            for (Entry record : key.records) {
                if (record.stamp == shards.version(shard, ref)) {
                    return record.value;
                }
            }
            if (key.openedVersion != shards.version(shard, ref)) {
                timeline.fail(
                        "P5", ref + " opens unreadable, in a version that no write since the last opening gave it");
            }
            return key.opened;
        }
    }

    private Map<Ref, Key> keysOf(int shard) {
        return keys.computeIfAbsent(shard, _ -> new LinkedHashMap<>());
    }

    private void judge(Entry record) {
        View view = lost.get(record);
        if (view == null) {
            return;
        }
        if (record.isSaved) {
            timeline.fail("P5", "a log has saved " + record + ", which its open shard lacks");
        }
        for (long holder : holders.getOrDefault(record, Set.of())) {
            if (holder > view.epoch() || view.member(holder) != null) {
                timeline.fail("Causality", "member " + holder + " holds " + record + ", which its open shard lacks");
            }
        }
    }
}
