package dev.weft.placement;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Tells an operator which absent nodes keep shards' logs from starting, and what it would cost to go on without them. */
public final class AwaitedNodes {
    private AwaitedNodes() {}

    /** Empty if no log waits for an absent node. */
    static Optional<String> advice(Layout layout) {
        Map<String, Set<String>> byMachine = new TreeMap<>();
        for (int shard : layout.shards(entry -> !entry.serving() && entry.outgoingPrimary() == Node.NONE)) {
            for (Node node : absentVoters(layout, layout.entry(shard))) {
                byMachine.computeIfAbsent(node.machine(), _ -> new TreeSet<>()).add(node.name());
            }
        }
        if (byMachine.isEmpty()) {
            return Optional.empty();
        }
        List<String> machines = byMachine.entrySet().stream()
                .map(machine -> describe(machine.getKey(), machine.getValue()))
                .toList();
        return Optional.of("shards wait for the copies on " + String.join(", ", Health.abridged(machines))
                + ": start those nodes, or if they are gone for good, go on without them with"
                + " `weft accept-data-loss --yes`, which "
                + (mayHaveTheOnlyCopies(layout)
                        ? "loses the writes that only they had"
                        : "loses nothing if the other disks are sound"));
    }

    /** Whether some write may have been saved on none but absent nodes. */
    public static boolean mayHaveTheOnlyCopies(Layout layout) {
        return !layout.shards(entry -> absentVoters(layout, entry).size()
                        >= Entry.quorum(entry.voters().size()))
                .isEmpty();
    }

    private static List<Node> absentVoters(Layout layout, Entry entry) {
        return entry.voters()
                .intStream()
                .mapToObj(layout::node)
                .filter(node -> !node.live())
                .toList();
    }

    /** A node that is known only from another's memory has no machine yet. */
    private static String describe(String machine, Set<String> nodes) {
        return (machine.isEmpty() ? "an unknown machine" : "machine " + machine) + " ("
                + String.join(", ", Health.abridged(List.copyOf(nodes))) + ")";
    }
}
