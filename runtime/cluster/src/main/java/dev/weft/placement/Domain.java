package dev.weft.placement;

import java.util.List;
import java.util.function.Predicate;

/** A kind of thing that is lost at once. Copies are kept in different ones, and so are the two disks of a save. */
public enum Domain {
    NODE,
    MACHINE,
    ZONE;

    /** The node's own. It is empty if the node is known only from another's memory, or has no zone. */
    public String of(Node node) {
        return switch (this) {
            case NODE -> node.name();
            case MACHINE -> node.machine();
            case ZONE -> node.zone();
        };
    }

    public boolean isShared(Node one, Node other) {
        return of(one).equals(of(other));
    }

    /** In how many some of those nodes are. */
    long count(List<Node> nodes, Predicate<Node> which) {
        return nodes.stream()
                .filter(which)
                .map(this::of)
                .filter(name -> !name.isEmpty())
                .distinct()
                .count();
    }
}
