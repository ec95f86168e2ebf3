package dev.weft.placement;

import java.util.List;

/** A <em>straggler</em> is the only {@linkplain Node.Condition#STALLING stalling} node, if it leads a shard and the cluster can do without it. */
public final class Straggler {
    private Straggler() {}

    /** Its incarnation, or 0 if there is none. */
    public static long of(Layout layout) {
        List<Node> stalling = layout.nodes().stream()
                .filter(node -> node.is(Node.Condition.STALLING))
                .toList();
        if (stalling.size() != 1) {
            return 0;
        }
        int id = stalling.getFirst().id();
        boolean leads = false;
        for (int shard = 0; shard < layout.count(); shard++) {
            Entry entry = layout.entry(shard);
            if (layout.lacksQuorum(shard) || (entry.voters().contains(id) && !savesWithout(layout, entry, id))) {
                return 0;
            }
            leads |= entry.primary() == id || entry.outgoingPrimary() == id;
        }
        return leads ? layout.incarnation(id) : 0;
    }

    private static boolean savesWithout(Layout layout, Entry entry, int id) {
        Domain domain = layout.savesAcross(entry.voters());
        return entry.whole() && layout.count(domain, entry.voters(), node -> node.sound() && node.id() != id) >= 2;
    }
}
