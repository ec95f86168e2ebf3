package dev.weft.sim.check;

import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.cluster.WatchedShards;
import dev.weft.sim.world.Timeline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows each record through the primaries' logs, for the invariants about records. It is no invariant itself. */
public final class Ledger {
    /** One record. */
    static final class Entry {
        final int shard;
        final long stamp;
        final Ref ref;

        /** What its key had after it. */
        final byte @Nullable [] value;

        /** By any log. */
        boolean isSaved;

        private Entry(int shard, long stamp, Ref ref, byte @Nullable [] value) {
            this.shard = shard;
            this.stamp = stamp;
            this.ref = ref;
            this.value = value;
        }

        @Override
        public String toString() {
            return "r" + shard + ":" + Stamp.term(stamp) + ":" + Stamp.index(stamp);
        }
    }

    interface Listener {
        default void made(Entry record) {}

        /** That incarnation has appended the record to a log, at home or as a guest. */
        default void logged(Entry record, long incarnation) {}

        /** One log has saved these at once, and no other had. */
        default void saved(List<Entry> records) {}

        default void opened(Stack primary, int shard) {}
    }

    private record Name(int shard, long stamp) {}

    private record Appended(long stamp, List<Entry> records) {}

    private final Timeline timeline;
    private final Map<Name, Entry> entries = new LinkedHashMap<>();
    private final List<Listener> listeners = new ArrayList<>();

    public Ledger(Cluster cluster) {
        timeline = cluster.timeline;
        cluster.onBoot(stack -> {
            if (stack.shards != null) {
                stack.shards.watch(new Logs(stack, stack.shards));
            }
        });
    }

    void listen(Listener listener) {
        listeners.add(listener);
    }

    private List<Entry> entriesIn(byte[] set) {
        List<Entry> found = new ArrayList<>();
        for (Records records = new Records().over(set); records.next(); ) {
            Entry entry = entries.get(new Name(records.shard(), records.stamp()));
            found.add(Objects.requireNonNull(entry, "a guest that nobody wrote"));
        }
        return found;
    }

    private void noteSaved(List<Entry> records) {
        List<Entry> news = records.stream().filter(record -> !record.isSaved).toList();
        if (!news.isEmpty()) {
            timeline.trace(() -> "saves " + news);
            news.forEach(record -> record.isSaved = true);
            listeners.forEach(listener -> listener.saved(news));
        }
    }

    /** The logs that one process leads. */
    private final class Logs implements WatchedShards.Watcher {
        private final Stack stack;
        private final WatchedShards shards;
        private final Map<Integer, ArrayDeque<Appended>> unsaved = new HashMap<>();

        Logs(Stack stack, WatchedShards shards) {
            this.stack = stack;
            this.shards = shards;
        }

        @Override
        public void read(int shard, List<byte[]> guests) {
            List<Entry> found =
                    guests.stream().flatMap(set -> entriesIn(set).stream()).toList();
            timeline.trace(() -> "reads log " + shard + " in term " + shards.term(shard) + ", with " + found);
            unsaved.put(shard, new ArrayDeque<>());
            Stream<Entry> own = entries.values().stream()
                    .filter(record -> record.shard == shard && !record.isSaved)
                    .filter(record -> record.stamp <= shards.cut(shard, Stamp.term(record.stamp)));
            noteSaved(Stream.concat(own, found.stream()).toList());
        }

        @Override
        public void serving(int shard) {
            timeline.trace(() -> "opens shard " + shard);
            listeners.forEach(listener -> listener.opened(stack, shard));
        }

        @Override
        public void wrote(int shard, Ref ref, long stamp) {
            Entry record = new Entry(shard, stamp, ref, shards.read(shard, ref));
            timeline.trace(() -> "makes " + record + " of " + ref);
            entries.put(new Name(shard, stamp), record);
            listeners.forEach(listener -> listener.made(record));
            append(shard, stamp, List.of(record));
        }

        @Override
        public void kept(int shard, byte[] set, long stamp) {
            List<Entry> guests = entriesIn(set);
            timeline.trace(() -> "log " + shard + " keeps " + guests);
            append(shard, stamp, guests);
        }

        private void append(int shard, long stamp, List<Entry> records) {
            Objects.requireNonNull(unsaved.get(shard)).add(new Appended(stamp, records));
            for (Entry record : records) {
                listeners.forEach(listener -> listener.logged(record, stack.membership.self()));
            }
        }

        /** A crash could have left any prefix of the log, so each stamp counts as saved before the next. */
        @Override
        public void saved(int shard) {
            ArrayDeque<Appended> queue = Objects.requireNonNull(unsaved.get(shard));
            while (!queue.isEmpty() && queue.element().stamp <= shards.saved(shard)) {
                noteSaved(queue.remove().records);
            }
        }
    }
}
