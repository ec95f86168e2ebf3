package dev.weft.placement;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Says which machines a roll may drain at one time. */
public final class RollRules {
    private RollRules() {}

    /** The others must carry the load meanwhile. So it is a quarter of a small fleet, and an eighth of a large one. */
    public static int mostAway(int machines) {
        return Math.clamp(machines / 4, 1, Math.max(5, machines / 8));
    }

    /**
     * The machines that have a copy of a shard which one of those has too, or are being given one. To drain both would leave that shard to
     * move twice in turn, and its load to one node.
     */
    public static Set<String> sharingWith(Layout layout, Collection<String> machines) {
        Set<String> sharing = new HashSet<>();
        for (int shard = 0; shard < layout.count(); shard++) {
            List<String> keepers = layout.entry(shard)
                    .keepers()
                    .mapToObj(node -> layout.node(node).machine())
                    .toList();
            if (keepers.stream().anyMatch(machines::contains)) {
                sharing.addAll(keepers);
            }
        }
        return sharing;
    }
}
