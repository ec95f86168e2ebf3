package dev.weft.thread.submission;

import dev.weft.thread.submission.Ledger.Place;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The {@link Unfinished} submissions of the shards that this node serves. Each is in the queue, or with its runner. Guarded by the loop lock. */
final class Agenda {
    /** One takes about a tenth of this, which leaves room for those that a failover brings. */
    private static final int HEAP_BYTES_PER_SUBMISSION = 2 << 10;

    private final long self;
    private final IntConsumer onUse;
    private final long most = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SUBMISSION;
    private final Map<String, Unfinished> byId = new LinkedHashMap<>();
    private final NavigableSet<Unfinished> queue = new TreeSet<>(
            Comparator.<Unfinished>comparingLong(it -> it.dueNanos).thenComparingLong(it -> it.number));

    /** By their runners. This node reports on its own attempts, so those are not here. */
    private final Map<Long, Set<Unfinished>> elsewhere = new HashMap<>();

    private final Set<Unfinished> searching = new LinkedHashSet<>();
    private long lastNumber;

    /** @param onUse is given the shard of each that is added */
    Agenda(long self, IntConsumer onUse) {
        this.self = self;
        this.onUse = onUse;
    }

    @Nullable
    Unfinished get(String id) {
        return byId.get(id);
    }

    boolean has(Unfinished one) {
        return one.equals(byId.get(one.id));
    }

    Collection<Unfinished> all() {
        return byId.values();
    }

    /** Whether the heap has no room for a new one. */
    boolean isFull() {
        return byId.size() >= most;
    }

    /** {@link #queue} or {@link #assign} must follow. */
    Unfinished add(Place place) {
        onUse.accept(place.shard());
        Unfinished added = new Unfinished(place, ++lastNumber);
        byId.put(added.id, added);
        return added;
    }

    void queue(Unfinished one, long dueNanos) {
        unlist(one);
        one.runner = 0;
        one.dueNanos = dueNanos;
        queue.add(one);
        if (one.search != null) {
            searching.add(one);
        }
    }

    void assign(Unfinished one, long runner) {
        unlist(one);
        one.runner = runner;
        if (runner != self) {
            elsewhere.computeIfAbsent(runner, _ -> new LinkedHashSet<>()).add(one);
        }
    }

    void remove(Unfinished one) {
        unlist(one);
        byId.remove(one.id);
    }

    private void unlist(Unfinished one) {
        if (one.runner == 0) {
            queue.remove(one);
            searching.remove(one);
            return;
        }
        Set<Unfinished> others = one.runner == self ? null : elsewhere.get(one.runner);
        if (others != null && others.remove(one) && others.isEmpty()) {
            elsewhere.remove(one.runner);
        }
    }

    /** The one that is due first. */
    @Nullable
    Unfinished first() {
        return queue.isEmpty() ? null : queue.first();
    }

    /** Those in the queue that no node has been able to read. */
    List<Unfinished> searching() {
        return List.copyOf(searching);
    }

    int unreadable() {
        return searching.size();
    }

    /** Gives those whose runners are gone, each once. They keep their runners until they are queued. */
    List<Unfinished> takeLost(LongPredicate isGone) {
        List<Unfinished> lost = new ArrayList<>();
        elsewhere.entrySet().removeIf(entry -> isGone.test(entry.getKey()) && lost.addAll(entry.getValue()));
        return lost;
    }
}
