package dev.weft.replication;

import dev.weft.placement.Domain;
import dev.weft.placement.Layout;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The disks among some nodes that make a save together: any two that are apart, or the only one. A leader works this out for each view,
 * so that an acknowledgement costs a few comparisons.
 */
final class Quorum {
    static final Quorum NONE = new Quorum(List.of());

    /** A copy, which has its shard's records on disk up to a stamp. */
    abstract static class Disk {
        long durable;
    }

    private final Disk[] pairs;

    private Quorum(List<Disk> pairs) {
        this.pairs = pairs.toArray(new Disk[0]);
    }

    /** @param disks gives null for a node that is absent */
    static Quorum of(IntList nodes, Layout layout, IntFunction<@Nullable Disk> disks) {
        Domain across = layout.savesAcross(nodes);
        List<Disk> pairs = new ArrayList<>();
        for (int i = 0; i < nodes.size(); i++) {
            for (int j = 0; j <= i; j++) {
                Disk one = disks.apply(nodes.getInt(i));
                Disk other = disks.apply(nodes.getInt(j));
                boolean isEnough =
                        i == j ? nodes.size() == 1 : areApart(across, layout, nodes.getInt(i), nodes.getInt(j));
                if (isEnough && one != null && other != null) {
                    pairs.add(one);
                    pairs.add(other);
                }
            }
        }
        return new Quorum(pairs);
    }

    private static boolean areApart(Domain across, Layout layout, int one, int other) {
        return across == Domain.NODE || !across.isShared(layout.node(one), layout.node(other));
    }

    /** The highest stamp that a quorum has on disk. */
    long stamp() {
        long best = 0;
        for (int i = 0; i < pairs.length; i += 2) {
            best = Math.max(best, Math.min(pairs[i].durable, pairs[i + 1].durable));
        }
        return best;
    }

    boolean isMadeBy(Disk one, Disk other) {
        for (int i = 0; i < pairs.length; i++) {
            if (pairs[i] == one && pairs[i ^ 1] == other) {
                return true;
            }
        }
        return false;
    }
}
