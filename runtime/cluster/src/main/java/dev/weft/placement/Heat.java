package dev.weft.placement;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which shards are <em>hot</em>, and what they weigh on their machines, in units of the median shard. A hot shard is never moved for
 * balance: its busy object would stay behind on loan, and cost more than before. The machine's other shards make way instead.
 *
 * <p>A machine's surplus is shared among its nodes, since they share its cores. A node gives shards away by the least surplus that
 * its machine has lately had, and takes them by the most. So a load that wavers moves nothing back and forth.
 */
final class Heat {
    private static final int HOT_TIMES_MEDIAN = 4;

    /** In writes a second. Moving shards that are quieter than this would relieve nobody. */
    static final int LEAST_MEDIAN = 8;

    private static final class Machine {
        int nodes;
        long leastWrites;
        long mostWrites;
    }

    private final int median;
    private final Machine[] machineOf;

    Heat(List<Node> nodes, Entry[] entries) {
        int[] rates = Arrays.stream(entries)
                .mapToInt(entry -> entry.rate().high())
                .sorted()
                .toArray();
        median = Math.max(LEAST_MEDIAN, rates[rates.length / 2]);
        Map<String, Machine> machines = new HashMap<>();
        machineOf = nodes.stream()
                .map(node -> machines.computeIfAbsent(node.machine(), _ -> new Machine()))
                .toArray(Machine[]::new);
        nodes.stream().filter(Node::open).forEach(node -> machineOf[node.id()].nodes++);
        if (rates[rates.length / 2] < LEAST_MEDIAN) {
            return;
        }
        for (Entry entry : entries) {
            if (entry.primary() != Node.NONE) {
                machineOf[entry.primary()].leastWrites += surplus(entry.rate().low());
                machineOf[entry.primary()].mostWrites += surplus(entry.rate().high());
            }
        }
    }

    boolean isHot(Entry entry) {
        return surplus(entry.rate().high()) > 0;
    }

    /** How many shards to add to those that the node leads, when it may give one away. */
    int leastSurplus(int node) {
        return share(machineOf[node].leastWrites, node);
    }

    /** The same, when it may be given one. */
    int mostSurplus(int node) {
        return share(machineOf[node].mostWrites, node);
    }

    private long surplus(int rate) {
        return rate >= (long) HOT_TIMES_MEDIAN * median ? rate - median : 0;
    }

    private int share(long writes, int node) {
        return (int) (writes / median / Math.max(1, machineOf[node].nodes));
    }
}
