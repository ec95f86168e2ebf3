package dev.weft.placement;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * What every report means by "served", "fully copied" and "ready". When all shards are fully copied, the loss of any one
 * machine loses nothing, nor in a zoned cluster that of a zone, unless the cluster has no other.
 *
 * @param served how many shards have a primary that can save, a hand-over's pause aside
 * @param fullyCopied how many of those have all their copies, caught up, on sound disks and in enough machines or zones
 * @param troubles empty if that is all of them
 * @param unfit names the nodes that are absent or can take no copies, even if the others have made up for them
 */
public record Health(int served, int fullyCopied, List<String> troubles, List<String> unfit) {
    /** Starts the line of {@link #unfit} that names the absent nodes. */
    public static final String ABSENT = "absent nodes";

    private static final int SHOWN = 10;

    private enum State {
        UNSERVED,
        LACKING,
        CROWDED,
        FULLY_COPIED
    }

    /** Tells of each shard whether it counts as {@link #fullyCopied}. */
    public static IntPredicate fullyCopied(Layout layout) {
        IntFunction<State> states = statesOf(layout);
        return shard -> states.apply(shard) == State.FULLY_COPIED;
    }

    private static IntFunction<State> statesOf(Layout layout) {
        List<Node> nodes = layout.nodes();
        long copies = Math.min(
                Planner.COPIES, nodes.stream().filter(node -> !node.draining()).count());
        Domain domain = layout.widest();
        long spread = Math.max(Math.min(copies, domain.count(nodes, Node::open)), Planner.leastSpread(nodes, domain));
        return shard -> {
            Entry entry = layout.entry(shard);
            IntList voters = entry.voters();
            if (layout.isRecovering(shard) || layout.lacksQuorum(shard)) {
                return State.UNSERVED;
            }
            if (!entry.whole() || voters.size() < copies || layout.sound(voters) < voters.size()) {
                return State.LACKING;
            }
            return layout.count(domain, voters, Node::sound) < spread ? State.CROWDED : State.FULLY_COPIED;
        };
    }

    public static Health of(Layout layout) {
        List<Node> nodes = layout.nodes();
        Domain domain = layout.widest();
        IntFunction<State> states = statesOf(layout);
        Object2IntOpenHashMap<State> counts = new Object2IntOpenHashMap<>();
        for (int shard = 0; shard < layout.count(); shard++) {
            counts.addTo(states.apply(shard), 1);
        }
        int unserved = counts.getInt(State.UNSERVED);
        int lacking = counts.getInt(State.LACKING);
        int crowded = counts.getInt(State.CROWDED);
        List<String> troubles = new ArrayList<>();
        if (unserved + lacking > 0) {
            troubles.add("of " + layout.count() + " shards, " + unserved + " are not served and " + lacking
                    + " lack a copy");
        }
        if (crowded > 0) {
            troubles.add(crowded + " shards have two copies " + (layout.isZoned() ? "in one zone" : "on one machine"));
        }
        if (layout.isZoned() && domain.count(nodes, Node::open) < 2) {
            troubles.add(
                    "a save needs two zones, and fewer are up: bring one back, or drain the nodes of those that are gone for good");
        }
        List<String> unfit = new ArrayList<>();
        name(nodes, node -> !node.live() && !node.draining(), ABSENT, unfit);
        name(nodes, node -> node.is(Node.Condition.DISK_FAILED), "nodes whose disks are full or fail", unfit);
        name(nodes, node -> node.is(Node.Condition.NO_ROOM), "nodes with no memory for more copies", unfit);
        name(
                nodes,
                node -> node.is(Node.Condition.STALLING),
                "nodes that have been frozen for most of the time",
                unfit);
        if (!troubles.isEmpty()) {
            troubles.addAll(unfit);
            AwaitedNodes.advice(layout).ifPresent(troubles::add);
        }
        int served = layout.count() - unserved;
        return new Health(served, served - lacking - crowded, troubles, unfit);
    }

    /** The first few of the items, and then how many were left out, if any were. */
    public static List<String> abridged(List<String> items) {
        List<String> shown = new ArrayList<>(items.subList(0, Math.min(SHOWN, items.size())));
        if (items.size() > SHOWN) {
            shown.add("and " + (items.size() - SHOWN) + " more");
        }
        return shown;
    }

    /** The first few of the shards' numbers. */
    public static String listed(IntList shards) {
        return String.join(
                ", ", abridged(shards.intStream().mapToObj(Integer::toString).toList()));
    }

    private static void name(List<Node> nodes, Predicate<Node> which, String title, List<String> lines) {
        String names = String.join(
                ", ", abridged(nodes.stream().filter(which).map(Node::name).toList()));
        if (!names.isEmpty()) {
            lines.add(title + ": " + names);
        }
    }
}
