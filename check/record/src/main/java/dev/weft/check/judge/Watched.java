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

/** What the cluster's status showed during a check: when it was ready, which node owned each shard, and who was evicted. */
final class Watched {
    /** The status is read four times a second, so the time of a change is known to within this, unless nobody answers. */
    static final long THREE_LOOKS = 750_000;

    /** Later than any time on record, with room to add to it. */
    static final long NEVER = Long.MAX_VALUE / 2;

    private final NavigableSet<Long> ready = new TreeSet<>();
    private final NavigableMap<Long, Event.Owners> owners = new TreeMap<>();
    private final List<Event.Evicted> evictions = new ArrayList<>();

    /**
     * A node's time as the owner of a shard. It is known to cover {@code firstSeen} to {@code lastSeen}, and to lie between
     * {@code from} and {@code to}.
     */
    record Term(String node, long from, long firstSeen, long lastSeen, long to) {}

    void add(Event.OfCluster event) {
        switch (event) {
            case Event.Ready(long at) -> ready.add(at);
            case Event.Owners map -> owners.put(map.at(), map);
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

    boolean hasChanged(long from, long to) {
        return !owners.subMap(from, true, to + THREE_LOOKS, true).isEmpty();
    }

    /** The first time from this one on at which the node was seen to own no shard, or {@link #NEVER}. */
    long firstWithoutShards(String node, long time) {
        return owners.tailMap(Objects.requireNonNullElse(owners.floorKey(time), time), true).values().stream()
                .filter(map -> !map.nodes().contains(node))
                .mapToLong(map -> Math.max(time, map.at()))
                .findFirst()
                .orElse(NEVER);
    }

    boolean hasOwners() {
        return !owners.isEmpty();
    }

    /** The owners of the object's shard, in order. A time without an owner goes to the one before. */
    List<Term> terms(long object) {
        List<Term> terms = new ArrayList<>();
        String owner = "";
        long from = 0;
        long firstSeen = 0;
        long lastSeen = NEVER;
        for (Event.Owners map : owners.values()) {
            String node = map.nodes().get(Ref.shard(object, map.nodes().size()));
            lastSeen = node.equals(owner) ? NEVER : Math.min(lastSeen, map.since());
            if (!node.isEmpty() && !node.equals(owner)) {
                terms.add(new Term(owner, from, firstSeen, lastSeen, map.at()));
                owner = node;
                from = map.since();
                firstSeen = map.at();
                lastSeen = NEVER;
            }
        }
        terms.add(new Term(owner, from, firstSeen, lastSeen, NEVER));
        return terms.stream().filter(term -> !term.node.isEmpty()).toList();
    }
}
