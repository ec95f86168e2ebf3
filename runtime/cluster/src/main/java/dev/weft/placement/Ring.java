package dev.weft.placement;

import it.unimi.dsi.fastutil.ints.IntImmutableList;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The first placement. Nodes stand in a ring in which neighbours are on different machines or in different zones, and a shard's backups are
 * the next two nodes on one side of its primary. So a node has four partners, and all four share its primaries if it
 * dies.
 *
 * <p>The ring passes each machine once for each of its nodes. Among many machines each such lap has another order. So the work of a machine
 * that is slow or lost goes to four others for each of its nodes, and not to the same four.
 */
final class Ring {
    /** With fewer, nearly any two machines would share a shard, and a roll could drain only one at a time. */
    private static final int LEAST_MACHINES_TO_SHUFFLE = 64;

    private static final int ORDERS = 4;

    private Ring() {}

    static void place(List<Node> nodes, Domain domain, Draft draft, Placer.Rules rules) {
        Entry[] entries = draft.entries();
        List<Node> byName =
                nodes.stream().sorted(Comparator.comparing(Node::name)).toList();
        List<Node> ring = arrange(byName, domain, rules == Placer.Rules.PRESENT);
        int copies = Math.min(Planner.COPIES, ring.size());
        long domains = ring.stream().map(domain::of).distinct().count();
        for (int shard = 0; shard < entries.length; shard++) {
            int round = shard / ring.size();
            // The shards of a last, partial round are spaced out, or their backups would crowd together.
            int inRound = Math.min(ring.size(), entries.length - round * ring.size());
            int start = (int) ((long) (shard % ring.size()) * ring.size() / inRound);
            int direction = round % 2 == 0 ? 1 : -1;
            List<Node> chosen = new ArrayList<>();
            for (int step = 0; chosen.size() < copies; step++) {
                Node next = ring.get(Math.floorMod(start + step * direction, ring.size()));
                boolean isApart = chosen.stream().noneMatch(node -> domain.isShared(node, next));
                if (isApart || (chosen.size() >= domains && !chosen.contains(next))) {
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

    /** Spaces each domain's nodes evenly round the ring, and within a zone each machine's. */
    private static List<Node> arrange(List<Node> nodes, Domain domain, boolean mayShuffle) {
        Map<String, List<Node>> groups = new TreeMap<>();
        nodes.forEach(node ->
                groups.computeIfAbsent(domain.of(node), _ -> new ArrayList<>()).add(node));
        if (domain == Domain.ZONE) {
            groups.replaceAll((_, zone) -> arrange(zone, Domain.MACHINE, mayShuffle));
        }
        record Place(Node node, double angle) {}
        List<Place> places = new ArrayList<>();
        int count = groups.size();
        int[] factors = mayShuffle && count >= LEAST_MACHINES_TO_SHUFFLE ? factors(count) : new int[0];
        int index = 0;
        double phase = 0;
        for (List<Node> group : groups.values()) {
            for (int i = 0; i < group.size(); i++) {
                double inLap =
                        factors.length == 0 ? phase : (double) ((long) index * factors[i % ORDERS] % count) / count;
                places.add(new Place(group.get(i), (i + inLap) / group.size()));
            }
            index++;
            phase += 1.0 / groups.size();
        }
        return places.stream()
                .sorted(Comparator.comparingDouble(Place::angle))
                .map(Place::node)
                .toList();
    }

    /** Multiplied by one of these, machines that are 1, 3, 5 or so apart become neighbours. */
    private static int[] factors(int machines) {
        BigInteger count = BigInteger.valueOf(machines);
        return Stream.iterate(BigInteger.ONE, stride -> stride.add(BigInteger.TWO))
                .filter(stride -> stride.gcd(count).equals(BigInteger.ONE))
                .limit(ORDERS)
                .mapToInt(stride -> stride.modInverse(count).intValue())
                .toArray();
    }
}
