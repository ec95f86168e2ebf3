package dev.weft.survey;

import dev.weft.inspect.Metric;
import dev.weft.inspect.Query;
import dev.weft.inspect.Vitals;
import dev.weft.placement.Health;
import dev.weft.store.memory.MemoryBudget;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** How much of its {@link MemoryBudget} a node has used. */
public record MemoryUse(String node, long usedPercent) {
    /** Asks the nodes that the controllers hear. The fullest comes first. */
    public static List<MemoryUse> of(Survey survey) throws InterruptedException {
        return survey.ask(survey.heardNodes(), new Query.Measure(), Vitals::read).stream()
                .map(from ->
                        new MemoryUse(survey.nameOf(from.member()), from.row().get(Metric.MEMORY_USED)))
                .sorted(Comparator.comparingLong(MemoryUse::usedPercent)
                        .reversed()
                        .thenComparing(MemoryUse::node))
                .toList();
    }

    /** Empty unless one of them is filling up. */
    public static Optional<String> warning(List<MemoryUse> nodes) {
        List<String> filling = nodes.stream()
                .filter(each -> each.usedPercent >= MemoryBudget.WARNING_PERCENT)
                .map(each -> each.node + " has used " + each.usedPercent + "%")
                .toList();
        return filling.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "Memory is running out: " + String.join(", ", Health.abridged(filling)) + ". At "
                                + MemoryBudget.WRITES_PERCENT
                                + "%, objects can no longer be made or grow. Delete objects, add nodes, or give the nodes more memory.");
    }
}
