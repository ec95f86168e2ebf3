package dev.weft.placement;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.TreeMap;

/**
 * The nodes that each shard had before a drain or a slow spell took it off one of them, which are its <em>home</em>. Any other voter is a <em>stand-in</em>. The
 * {@link Planner} sends the copies back, so after a roll each node has the few partners that it had before. Only the controllers keep this.
 */
final class Homes {
    /** The primary comes first. */
    private final TreeMap<Integer, IntList> byShard = new TreeMap<>();

    /** A node is about to leave the shard. An earlier home stays. */
    void note(int shard, Entry entry) {
        byShard.computeIfAbsent(shard, _ -> {
            IntList home = new IntArrayList(entry.voters());
            home.rem(entry.primary());
            home.add(0, entry.primary());
            return new IntImmutableList(home);
        });
    }

    /** Empty if the shard has none but its voters. */
    IntList of(int shard) {
        return byShard.getOrDefault(shard, IntList.of());
    }

    boolean isStandIn(int shard, int voter) {
        IntList home = of(shard);
        return !home.isEmpty() && !home.contains(voter);
    }

    /** Those that have a home, ascending. A copy. */
    List<Integer> shards() {
        return List.copyOf(byShard.keySet());
    }

    void forget(int shard) {
        byShard.remove(shard);
    }

    void forgetAll() {
        byShard.clear();
    }

    void read(In in) {
        for (int left = in.count(); left > 0; left--) {
            byShard.put(in.count(), Entry.readNodes(in));
        }
    }

    void write(Out out) {
        out.varint(byShard.size());
        byShard.forEach((shard, home) -> Entry.writeNodes(home, out.varint(shard)));
    }
}
