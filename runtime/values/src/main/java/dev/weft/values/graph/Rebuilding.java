package dev.weft.values.graph;

import dev.weft.values.codec.Step;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.ValueException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link Step steps} of a graph's objects, each once. Parts come before their holders, and an object's steps are in
 * the order of its source. But a step that reads a field which another step assigns, as an inner object's may, runs after that.
 */
final class Rebuilding {
    private final Settling.Graph graph;
    private final Map<WalkNode, Due> due;
    private final IdentityHashMap<Object, Set<Field>> added = new IdentityHashMap<>();

    /** The objects that have each step. */
    private final Map<Step, List<Due>> byStep = new LinkedHashMap<>();

    /** The steps for which those of other classes have been brought forward. */
    private final Set<Step> prepared = Collections.newSetFromMap(new IdentityHashMap<>());

    private record Due(WalkNode node, List<Step> steps, BitSet begun) {
        Due onlyChecks() {
            return new Due(
                    node,
                    steps.stream()
                            .filter(step -> step.kind() == Step.Kind.CHECK)
                            .toList(),
                    begun);
        }
    }

    private Rebuilding(Settling.Graph graph, Map<WalkNode, Due> due) {
        this.graph = graph;
        this.due = due;
        for (Due object : due.values()) {
            object.steps.forEach(
                    step -> byStep.computeIfAbsent(step, _ -> new ArrayList<>()).add(object));
            if (!object.node.codec().addedFields().isEmpty()) {
                added.put(object.node.value(), object.node.codec().addedFields());
            }
        }
    }

    /** Null if there is nothing to run. */
    static @Nullable Rebuilding maybeOf(Settling.Graph graph, List<WalkNode> nodes) {
        Map<WalkNode, Due> due = null;
        for (WalkNode node : nodes) {
            List<Step> steps =
                    node.codec().is(TypeCodec.REBUILDS) ? node.codec().steps(node) : List.of();
            if (!steps.isEmpty()) {
                due = due == null ? new LinkedHashMap<>() : due;
                due.put(node, new Due(node, steps, new BitSet()));
            }
        }
        // No part can reach the body then, so nothing that is saved can depend on the body's transient fields.
        if (due != null && !graph.isEntangled()) {
            due.replaceAll((node, all) ->
                    IdleBody.is(node.value()) && node.codec().addedFields().isEmpty() ? all.onlyChecks() : all);
        }
        return due == null || due.isEmpty() ? null : new Rebuilding(graph, due);
    }

    /** The objects that have steps. */
    List<Object> values() {
        return due.keySet().stream().map(WalkNode::value).toList();
    }

    /** Whether any has steps but the first object of the graph. */
    boolean hasParts() {
        return due.keySet().stream().anyMatch(node -> node.number > 0);
    }

    boolean seesState() {
        return byStep.keySet().stream().anyMatch(Step::seesState);
    }

    boolean seesState(WalkNode node) {
        Due object = due.get(node);
        return object != null && object.steps.stream().anyMatch(Step::seesState);
    }

    boolean isAdded(Object value, Field field) {
        return added.getOrDefault(value, Set.of()).contains(field);
    }

    /** Runs what is left of the node's steps. */
    void complete(WalkNode node) {
        Due object = due.get(node);
        for (int i = 0; object != null && i < object.steps.size(); i++) {
            run(object, i);
        }
    }

    private void run(Due object, int index) {
        if (object.begun.get(index)) {
            return;
        }
        object.begun.set(index);
        Step step = object.steps.get(index);
        for (int i = 0; i < object.steps.size(); i++) {
            Step other = object.steps.get(i);
            if ((i < index || other.kind() != step.kind()) && step.reads().contains(other.field())) {
                run(object, i);
            }
        }
        if (!step.reads().isEmpty() && prepared.add(step)) {
            for (Step other : List.copyOf(byStep.keySet())) {
                if (step.reads().contains(other.field()) && !object.steps.contains(other)) {
                    byStep.getOrDefault(other, List.of()).forEach(holder -> run(holder, holder.steps.indexOf(other)));
                }
            }
        }
        try {
            step.run(object.node);
        } catch (ValueException e) {
            boolean mayGoOn = graph.reading() == Reading.LOAD
                    || (graph.reading() == Reading.TRIAL && step.kind() != Step.Kind.HOOK);
            if (!mayGoOn || !step.recover(object.node, e)) {
                throw graph.refusal(e, object.node);
            }
            Reading.warn(e);
        }
    }

    /** Runs what {@code readObject} has registered for when the whole graph is there. */
    void validate() {
        for (WalkNode node : due.keySet()) {
            for (Step validation : node.takeValidations()) {
                run(new Due(node, List.of(validation), new BitSet()), 0);
            }
        }
    }

    /**
     * The steps have changed saved data, and that has been undone. An added field's value is kept for good, and might not fit
     * the data without that change, as a number that was drawn from a saved counter would not.
     */
    void changedState() {
        List<Step> suspects = byStep.keySet().stream().filter(Step::seesState).toList();
        if (suspects.stream().allMatch(step -> step.kind() == Step.Kind.ADDED_FIELD)) {
            throw graph.refusal(
                    new ValueException("the initialiser of the new field "
                            + String.join(
                                    " or ", suspects.stream().map(Step::field).toList())
                            + " changes saved data. Give the field a default, and do that work in a method"),
                    byStep.getOrDefault(suspects.getFirst(), List.of()).getFirst().node);
        }
    }
}
