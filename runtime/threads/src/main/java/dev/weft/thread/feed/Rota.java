package dev.weft.thread.feed;

import dev.weft.placement.ShardMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Whose turn it is to be asked for a page. It has the shards that are in no page on its way, in <em>groups</em> by their primaries. A shard is
 * in one page at a time, so its changes come in order. The nodes and the shards are shuffled, so that readers which each take one poll starve none.
 */
final class Rota {
    /**
     * Shards that one page is asked for.
     *
     * @param node 0 for those that have no primary
     * @param isSlow they have not saved in time, and are asked for apart so that no others wait for them
     */
    record Group(long node, boolean isSlow) {}

    /** A group's shards, and when they are due. */
    record Turn(Group group, List<Integer> shards, long dueNanos) {}

    /** The soonest first, more or less. */
    private final LinkedHashMap<Group, Turn> turns = new LinkedHashMap<>();

    private ShardMap map;

    Rota(ShardMap map, long now) {
        this.map = map;
        List<Integer> all =
                new ArrayList<>(IntStream.range(0, map.count()).boxed().toList());
        Collections.shuffle(all);
        all.forEach(shard -> add(shard, false, now));
    }

    int groups() {
        return turns.size();
    }

    @SuppressWarnings("ReferenceEquality") // a map that has not changed is the same object
    void follow(ShardMap next) {
        if (next != map) {
            map = next;
            List<Turn> before = List.copyOf(turns.values());
            turns.clear();
            before.forEach(turn -> turn.shards.forEach(shard -> add(shard, turn.group.isSlow, turn.dueNanos)));
        }
    }

    /** A shard that joins a waiting group is due with that. */
    void add(int shard, boolean isSlow, long dueNanos) {
        turns.computeIfAbsent(
                        new Group(map.primary(shard), isSlow), group -> new Turn(group, new ArrayList<>(), dueNanos))
                .shards
                .add(shard);
    }

    /** The shard's group goes before all that wait for their time. */
    void hurry(int shard, long now) {
        Group group = new Group(map.primary(shard), false);
        Turn turn = turns.get(group);
        if (turn != null) {
            turns.putFirst(group, new Turn(group, turn.shards, now));
        }
    }

    /** Null if no group has a primary. */
    @Nullable
    Turn next() {
        return turns.values().stream()
                .filter(turn -> turn.group.node != 0)
                .findFirst()
                .orElse(null);
    }

    void take(Turn turn) {
        turns.remove(turn.group);
        Collections.shuffle(turn.shards);
    }
}
