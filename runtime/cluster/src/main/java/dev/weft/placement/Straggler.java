package dev.weft.placement;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A <em>straggler</em> is a {@linkplain Node.Condition#STALLING stalling} node that leads a shard, if the cluster can do without all its machine's
 * stalling nodes. When many machines stall, the cause is common to them, and none is one.
 */
public final class Straggler {
    private static final int MACHINES_PER_STALLING = 20;

    private Straggler() {}

    /** Their incarnations. */
    public static List<Long> of(Layout layout) {
        List<Node> stalling = layout.nodes().stream().filter(Straggler::stalls).toList();
        if (stalling.isEmpty()) {
            return List.of();
        }
        Set<String> machines = stalling.stream().map(Node::machine).collect(Collectors.toCollection(HashSet::new));
        if (machines.size() > Math.max(1, Domain.MACHINE.count(layout.nodes(), Node::live) / MACHINES_PER_STALLING)) {
            return List.of();
        }
        boolean[] leads = new boolean[layout.nodes().size()];
        for (int shard = 0; shard < layout.count(); shard++) {
            Entry entry = layout.entry(shard);
            if (layout.lacksQuorum(shard)) {
                return List.of(); // a shard that fails over may need its log
            }
            for (int id : entry.voters()) {
                if (stalls(layout.node(id))) {
                    leads[id] |= entry.primary() == id || entry.outgoingPrimary() == id;
                    if (!savesWithoutThem(layout, entry)) {
                        machines.remove(layout.node(id).machine());
                    }
                }
            }
        }
        return stalling.stream()
                .filter(node -> leads[node.id()] && machines.contains(node.machine()))
                .map(Node::incarnation)
                .toList();
    }

    private static boolean stalls(Node node) {
        return node.is(Node.Condition.STALLING);
    }

    private static boolean savesWithoutThem(Layout layout, Entry entry) {
        Domain domain = layout.savesAcross(entry.voters());
        return entry.whole() && layout.count(domain, entry.voters(), node -> node.sound() && !stalls(node)) >= 2;
    }
}
