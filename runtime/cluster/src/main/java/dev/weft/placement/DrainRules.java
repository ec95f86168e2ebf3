package dev.weft.placement;

import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Says beforehand whether the {@link Planner} could empty some nodes, and whether the copies would be safe then. */
public final class DrainRules {
    private DrainRules() {}

    /** Null if they may be drained. Otherwise it names the cause and the fix. */
    public static @Nullable String whyNot(Layout layout, Collection<String> names) {
        List<Node> after = layout.nodes().stream()
                .map(node -> names.contains(node.name()) ? node.draining(true) : node)
                .toList();
        long open = after.stream().filter(Node::open).count();
        if (open < 2) {
            return "every object needs two copies, and only " + open + " other nodes would take them; add nodes first";
        }
        String absent = after.stream()
                .filter(node -> !node.sound() && !node.draining())
                .map(Node::name)
                .collect(Collectors.joining(", "));
        Domain domain = Zones.widest(after, layout.entries());
        if (open < Planner.copiesWanted(after)
                || domain.count(after, Node::open) < Planner.leastSpread(after, domain)) {
            return "the copies would have to go to " + absent + ", which the cluster expects back; bring those back"
                    + " first, or drain them too if they are gone for good";
        }
        if (Domain.MACHINE.count(after, Node::open) < 2 && Domain.MACHINE.count(after, Node::live) > 2) {
            return "all copies would be on one machine; take back another machine's nodes first, with `weft drain"
                    + " --cancel`";
        }
        return null;
    }
}
