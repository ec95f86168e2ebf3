package dev.weft.placement;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evens out primaries by hand-overs among each shard's voters. Where a heavy node shares no shard with a light one, a
 * short chain of hand-overs carries the surplus. Each chain lowers the sum of the squared loads, so this ends.
 */
final class PrimaryBalancer {
    /** Every hand-over is a pause, and one primary more or less is not worth many. */
    private static final int LONGEST_CHAIN = 4;

    private final List<Node> nodes;
    private final Entry[] entries;
    private final Draft draft;

    /** Nodes that are in a hand-over, or from which a search by a heavier node found nothing. */
    private final boolean[] taken;

    /** A chain's last hand-over: of that shard, to that node. */
    private record Link(
            int node, int shard, int length, @Nullable Link previous) {}

    PrimaryBalancer(List<Node> nodes, Draft draft) {
        this.nodes = nodes;
        entries = draft.entries();
        this.draft = draft;
        taken = new boolean[nodes.size()];
    }

    void balance() {
        for (Entry entry : entries) {
            if (!entry.still()) {
                taken[entry.primary()] = true;
                taken[entry.successor() == Node.NONE ? entry.outgoingPrimary() : entry.successor()] = true;
            }
        }
        List<Integer> heaviest = nodes.stream()
                .filter(Node::open)
                .map(Node::id)
                .sorted(Comparator.comparingInt(id -> -draft.primaries(id)))
                .toList();
        int least = draft.primaries(heaviest.getLast());
        for (int node : heaviest) {
            if (!taken[node] && draft.primaries(node) - 2 >= least) {
                for (Link link = search(node); link != null && link.length > 0; link = link.previous) {
                    taken[link.node] = true;
                    draft.set(link.shard, entries[link.shard].withSuccessor(link.node));
                }
                taken[node] = true;
            }
        }
    }

    private @Nullable Link search(int source) {
        List<Link> reached = new ArrayList<>(List.of(new Link(source, -1, 0, null)));
        taken[source] = true;
        for (int next = 0; next < reached.size() && reached.get(next).length < LONGEST_CHAIN; next++) {
            Link from = reached.get(next);
            for (int shard : draft.shards(from.node)) {
                Entry entry = entries[shard];
                boolean movable = entry.primary() == from.node && entry.serving() && entry.still();
                for (int voter : movable ? entry.voters() : IntList.of()) {
                    if (taken[voter] || !nodes.get(voter).open()) {
                        continue;
                    }
                    Link link = new Link(voter, shard, from.length + 1, from);
                    if (draft.primaries(voter) <= draft.primaries(source) - 2) {
                        reached.forEach(passed -> taken[passed.node] = false);
                        return link;
                    }
                    taken[voter] = true;
                    reached.add(link);
                }
            }
        }
        return null;
    }
}
