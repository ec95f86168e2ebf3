package dev.weft.placement;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * The rules of zones. A zone <em>counts</em> while one of its nodes is not being drained, up or not. A cluster is <em>zoned</em> while three
 * count, and no node without a zone is a member or has a copy. No such node may then join, so only a drain or a renaming ends that.
 *
 * <p>In a zoned cluster, a shard whose voters are in two zones saves only in two, and is never moved to voters in one. Any other shard
 * dates from before the zones, and saves as it did until it has been moved.
 */
public final class Zones {
    private static final int LEAST = 3;

    private Zones() {}

    /** The zones that count, by name. */
    public static List<String> counted(List<Node> nodes) {
        return nodes.stream()
                .filter(node -> !node.draining() && !node.zone().isEmpty())
                .map(Node::zone)
                .distinct()
                .sorted()
                .toList();
    }

    /** What the planner keeps copies apart by. */
    static Domain widest(List<Node> nodes, Entry[] entries) {
        return counted(nodes).size() >= LEAST && nodes.stream().noneMatch(awaitsZone(entries))
                ? Domain.ZONE
                : Domain.MACHINE;
    }

    private static Predicate<Node> awaitsZone(Entry[] entries) {
        return node -> node.zone().isEmpty()
                && !node.machine().isEmpty()
                && (node.live() || Arrays.stream(entries).anyMatch(entry -> entry.involves(node.id())));
    }

    /**
     * Throws an IllegalArgumentException if that node may not join. A node from before the zones may come back without one, until the
     * cluster is zoned.
     */
    static void requireFit(List<Node> nodes, Entry[] entries, String name, Location location, String controllersZone) {
        List<String> counted = counted(nodes);
        if (location.zone().isEmpty()) {
            boolean isFromBefore = nodes.stream()
                    .anyMatch(node -> node.name().equals(name)
                            && node.zone().isEmpty()
                            && !node.machine().isEmpty());
            if (counted.size() >= LEAST && (!isFromBefore || widest(nodes, entries) == Domain.ZONE)) {
                throw new IllegalArgumentException(lacksZone("node " + name, counted));
            }
            return;
        }
        for (Node other : nodes) {
            if (other.live()
                    && !other.name().equals(name)
                    && other.machine().equals(location.machine())
                    && !other.zone().isEmpty()
                    && !other.zone().equals(location.zone())) {
                throw new IllegalArgumentException(
                        "machine " + location.machine() + " cannot be in zone " + location.zone()
                                + ", since its node " + other.name() + " is in " + other.zone()
                                + ": give all of a machine's nodes one --zone");
            }
        }
        if (!controllersZone.isEmpty() && counted.size() >= LEAST - 1 && !counted.contains(location.zone())) {
            throw new IllegalArgumentException(crowdsControllers(controllersZone));
        }
    }

    public static String lacksZone(String process, List<String> counted) {
        return process + " has no zone, but the cluster's machines are in "
                + String.join(", ", Health.abridged(counted)) + ": start it with --zone";
    }

    public static String crowdsControllers(String zone) {
        return "a majority of the controllers would be in zone " + zone
                + ", whose loss would stop the cluster: with three zones or more, put them in different ones";
    }

    /** Whether the cluster is zoned, and has running nodes in the two zones that a save needs. */
    public static boolean areEnoughUp(Layout layout) {
        return layout.isZoned()
                && counted(layout.nodes().stream().filter(Node::live).toList()).size() >= 2;
    }

    /** Whether the cluster is zoned, and every log saves in two zones, also once its move is done. */
    public static boolean savesInTwo(Layout layout) {
        return layout.isZoned()
                && layout.shards(entry -> isInFewerThan(2, _ -> true, entry, layout))
                        .isEmpty();
    }

    /** Why the loss of some zone would lose a write or stop a shard, as far as the map shows. */
    public static List<String> weaknesses(Layout layout) {
        List<String> weaknesses = new ArrayList<>();
        int counted = counted(layout.nodes()).size();
        if (counted < LEAST) {
            weaknesses.add("that takes three zones, and the nodes are in " + counted);
        } else if (!layout.isZoned()) {
            List<String> names = layout.nodes().stream()
                    .filter(awaitsZone(layout.entries()))
                    .map(Node::name)
                    .toList();
            weaknesses.add("nodes that have no zone yet: " + String.join(", ", Health.abridged(names)));
        } else {
            IntList exposed = layout.shards(
                    entry -> !entry.whole() || entry.closed() || isInFewerThan(LEAST, Node::sound, entry, layout));
            if (!exposed.isEmpty()) {
                weaknesses.add(exposed.size() + " shards lack a copy in a third zone");
            }
        }
        return weaknesses;
    }

    private static boolean isInFewerThan(int zones, Predicate<Node> which, Entry entry, Layout layout) {
        return layout.count(Domain.ZONE, entry.voters(), which) < zones
                || (!entry.target().isEmpty() && layout.count(Domain.ZONE, entry.target(), which) < zones);
    }
}
