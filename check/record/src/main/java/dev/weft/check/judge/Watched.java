package dev.weft.check.judge;

import dev.weft.check.record.Event;
import dev.weft.model.Ref;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** What the cluster's status showed during a check: when it was ready, which node owned each shard, and who was evicted. */
final class Watched {
    /** An object that is in use stays behind when its shard moves. The workload's longest wait is 20 s. */
    private static final long LOAN = 30_000_000;

    private final NavigableSet<Long> ready = new TreeSet<>();
    private final NavigableMap<Long, List<String>> owners = new TreeMap<>();
    private final List<Event.Evicted> evictions = new ArrayList<>();

    void add(Event.OfCluster event) {
        switch (event) {
            case Event.Ready(long at) -> ready.add(at);
            case Event.Owners(long _, long at, List<String> nodes) -> owners.put(at, nodes);
            case Event.Evicted eviction -> evictions.add(eviction);
        }
    }

    List<Event.Evicted> evictions() {
        return evictions;
    }

    /** The first time from this one on at which the cluster was seen to be ready, or the end of time. */
    long readyFrom(long time) {
        return Objects.requireNonNullElse(ready.ceiling(time), Long.MAX_VALUE);
    }

    /** Whether one of these objects may have run on the node at some time in the span. With no map on record, it may. */
    boolean mayHaveRun(long[] objects, String node, long from, long to) {
        if (owners.isEmpty()) {
            return true;
        }
        long first = Objects.requireNonNullElse(owners.floorKey(from - LOAN), owners.firstKey());
        // A move is seen only after it has happened, so the next map counts too.
        long last = Objects.requireNonNullElse(owners.higherKey(to), owners.lastKey());
        return owners.subMap(first, true, last, true).values().stream()
                .anyMatch(nodes -> LongStream.of(objects)
                        .anyMatch(object ->
                                nodes.get(Ref.shard(object, nodes.size())).equals(node)));
    }
}
