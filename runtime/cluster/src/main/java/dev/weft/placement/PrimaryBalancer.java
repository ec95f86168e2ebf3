package dev.weft.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evens out primaries by hand-overs among each shard's voters. Where a heavy node shares no shard with a light one, a
 * short chain of hand-overs carries the surplus. Each chain lowers the sum of the squared loads, so this ends. A node's load is its number of
 * primaries, and its share of its machine's {@link Heat}.
 */
final class PrimaryBalancer {
    /** Every hand-over is a pause, and one primary more or less is not worth many. */
    private static final int LONGEST_CHAIN = 4;

    private final List<Node> nodes;
    private final Entry[] entries;
    private final Draft draft;
    private final Heat heat;

    /** Nodes that are left out, meeting or in a hand-over, or from which a search by a heavier node found nothing. */
    private final boolean[] taken;

    /** A chain's last hand-over: of that shard, to that node. */
    private record Link(
            int node, int shard, int length, @Nullable Link previous) {}

    PrimaryBalancer(List<Node> nodes, Draft draft, Heat heat, BitSet leftOut) {
        this.heat = heat;
        this.nodes = nodes;
        entries = draft.entries();
        this.draft = draft;
        taken = new boolean[nodes.size()];
        nodes.forEach(node -> taken[node.id()] = leftOut.get(node.id()) || node.is(Node.Condition.MEETING));
    }

    /**
     * A lost node's shards go to its partners, which leaves the others a little light. To fill those up would pause shards and put objects
     * on loan, yet leave the heaviest node as heavy. And the absent node is expected back, which changes every load again.
     */
    boolean canWaitForAbsentNode() {
        IntSummaryStatistics loads = nodes.stream()
                .filter(PrimaryBalancer::isBalanced)
                .mapToInt(node -> leastLoad(node.id()))
                .summaryStatistics();
        return nodes.stream().anyMatch(node -> !node.live() && !node.draining())
                && loads.getMax() <= Math.ceil(loads.getAverage())
                && loads.getMax() - loads.getMin() <= 2;
    }

    private static boolean isBalanced(Node node) {
        return node.open() && node.speed() == Speed.USUAL;
    }

    void balance() {
        for (Entry entry : entries) {
            if (!entry.still() && entry.target().isEmpty() && entry.primary() != Node.NONE) {
                taken[entry.primary()] = true;
                taken[entry.successor() == Node.NONE ? entry.outgoingPrimary() : entry.successor()] = true;
            }
        }
        List<Integer> heaviest = nodes.stream()
                .filter(PrimaryBalancer::isBalanced)
                .map(Node::id)
                .sorted(Comparator.comparingInt(id -> -leastLoad(id)))
                .toList();
        int least = heaviest.stream().mapToInt(this::mostLoad).min().orElse(0);
        for (int node : heaviest) {
            if (!taken[node] && leastLoad(node) - 2 >= least) {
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
            for (int shard : movable(from.node)) {
                for (int voter : entries[shard].voters()) {
                    if (taken[voter] || !nodes.get(voter).open()) {
                        continue;
                    }
                    Link link = new Link(voter, shard, from.length + 1, from);
                    if (mostLoad(voter) <= leastLoad(source) - 2) {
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

    /** The quietest come first, since they leave the fewest objects on loan. */
    private List<Integer> movable(int node) {
        return Arrays.stream(draft.shards(node))
                .filter(shard -> {
                    Entry entry = entries[shard];
                    return entry.primary() == node && entry.serving() && entry.still() && !heat.isHot(entry);
                })
                .boxed()
                .sorted(Comparator.comparingInt(shard -> entries[shard].rate().high()))
                .toList();
    }

    private int leastLoad(int node) {
        return draft.primaries(node) + heat.leastSurplus(node);
    }

    private int mostLoad(int node) {
        return draft.primaries(node) + heat.mostSurplus(node);
    }
}
