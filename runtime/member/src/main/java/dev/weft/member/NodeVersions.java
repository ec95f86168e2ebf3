package dev.weft.member;

import dev.weft.placement.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which application each node runs, as far as this one has heard. A class that declares a saved field transient may mean to delete it, or may be older than
 * the class that has saved it. Only when no other version is left can it be the first. Guarded by the loop lock.
 */
final class NodeVersions {
    private record Heard(long incarnation, boolean isSame) {}

    private final String ownName;
    private final Map<String, Heard> byName = new HashMap<>();

    NodeVersions(String ownName) {
        this.ownName = ownName;
    }

    void heard(String name, long incarnation, boolean isSame) {
        byName.put(name, new Heard(incarnation, isSame));
    }

    boolean areAllSame(List<Node> nodes) {
        return nodes.stream().allMatch(node -> node.name().equals(ownName) || isSame(node));
    }

    /** A node that is down will be back, unless it has been drained. It may be the only one that has the new version. */
    private boolean isSame(Node node) {
        Heard last = byName.get(node.name());
        if (last == null) {
            return !node.live() && node.draining();
        }
        return last.isSame && (!node.live() || last.incarnation == node.incarnation());
    }
}
