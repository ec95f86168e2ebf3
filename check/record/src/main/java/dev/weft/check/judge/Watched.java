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
    /** Later than any time on record, with room to add to it. */
    private static final long NEVER = Long.MAX_VALUE / 2;

    private final NavigableSet<Long> ready = new TreeSet<>();
    private final NavigableMap<Long, Event.Owners> owners = new TreeMap<>();
    private final List<Event.Evicted> evictions = new ArrayList<>();

    /**
     * A node's time as the owner of a shard. It began after {@code from}, and ended after {@code lastSeen}. The next owner
     * was seen at {@code to}.
     */
    record Term(String node, long from, long lastSeen, long to) {}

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

    boolean hasOwners() {
        return !owners.isEmpty();
    }

    /** The owners of the object's shard, in order. */
    List<Term> terms(long object) {
        List<Term> terms = new ArrayList<>();
        String owner = "";
        long from = 0;
        long lastSeen = NEVER;
        for (Event.Owners map : owners.values()) {
            String node = map.nodes().get(Ref.shard(object, map.nodes().size()));
            lastSeen = node.equals(owner) ? NEVER : Math.min(lastSeen, map.since());
            if (!node.isEmpty() && !node.equals(owner)) {
                terms.add(new Term(owner, from, lastSeen, map.at()));
                owner = node;
                from = map.since();
                lastSeen = NEVER;
            }
        }
        terms.add(new Term(owner, from, lastSeen, NEVER));
        return terms.subList(1, terms.size());
    }
}
