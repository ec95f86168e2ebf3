package dev.weft.placement;

import it.unimi.dsi.fastutil.ints.IntImmutableList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The first placement. Nodes stand in a ring in which neighbours are on different machines, and a shard's backups are
 * the next two nodes on one side of its primary. So a node has four partners, and all four share its primaries if it
 * dies.
 */
final class Ring {
    private Ring() {}

    static void place(List<Node> nodes, Draft draft) {
        Entry[] entries = draft.entries();
        List<Node> ring = arrange(nodes);
        int copies = Math.min(Planner.COPIES, ring.size());
        long machines = ring.stream().map(Node::machine).distinct().count();
        for (int shard = 0; shard < entries.length; shard++) {
            int round = shard / ring.size();
            // The shards of a last, partial round are spaced out, or their backups would crowd together.
            int inRound = Math.min(ring.size(), entries.length - round * ring.size());
            int start = (int) ((long) (shard % ring.size()) * ring.size() / inRound);
            int direction = round % 2 == 0 ? 1 : -1;
            List<Node> chosen = new ArrayList<>();
            for (int step = 0; chosen.size() < copies; step++) {
                Node next = ring.get(Math.floorMod(start + step * direction, ring.size()));
                boolean newMachine =
                        chosen.stream().noneMatch(node -> node.machine().equals(next.machine()));
                if (newMachine || (chosen.size() >= machines && !chosen.contains(next))) {
                    chosen.add(next);
                }
            }
            draft.set(
                    shard,
                    entries[shard]
                            .withVoters(IntImmutableList.toList(chosen.stream().mapToInt(Node::id)))
                            .ledBy(chosen.getFirst().id()));
        }
    }

    /** Spaces each machine's nodes evenly round the ring. */
    private static List<Node> arrange(List<Node> nodes) {
        Map<String, List<Node>> machines = new TreeMap<>();
        nodes.stream()
                .sorted(Comparator.comparing(Node::name))
                .forEach(node -> machines.computeIfAbsent(node.machine(), _ -> new ArrayList<>())
                        .add(node));
        record Place(Node node, double angle) {}
        List<Place> places = new ArrayList<>();
        double phase = 0;
        for (List<Node> machine : machines.values()) {
            for (int i = 0; i < machine.size(); i++) {
                places.add(new Place(machine.get(i), (i + phase) / machine.size()));
            }
            phase += 1.0 / machines.size();
        }
        return places.stream()
                .sorted(Comparator.comparingDouble(Place::angle))
                .map(Place::node)
                .toList();
    }
}
