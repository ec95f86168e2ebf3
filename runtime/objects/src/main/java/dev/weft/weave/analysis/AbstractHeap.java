package dev.weft.weave.analysis;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What {@link TaskFlow} knows of the objects: which of them each variable and field may refer to, and which may be in the held
 * object's state. That knowledge only grows, so the analysis ends.
 */
final class AbstractHeap {
    /** The interface's method that a lambda has, the method that this runs, and how many of its operands are captured. */
    record Lambda(String method, Callee body, int captures) {}

    /** Stands for all the objects that come from one place in the code. */
    static final class Node {
        /** The class, if the object is made by {@code new}. */
        final @Nullable String type;

        /** Null unless the object is a lambda. */
        final @Nullable Lambda lambda;

        /** Whether the object was there before the code ran, so that it may be anything. */
        final boolean unknown;

        private boolean inState;

        private Node(@Nullable String type, @Nullable Lambda lambda, boolean unknown) {
            this.type = type;
            this.lambda = lambda;
            this.unknown = unknown;
        }
    }

    /** The one field of an array, or of an object of the JDK's or a library's. It has all that the object was given. */
    static final String CONTENTS = "[]";

    /** Stands for the parts that the state had before the code ran. */
    final Node state = new Node(null, null, true);

    private final Map<Object, Node> nodes = new HashMap<>();
    private final Map<Object, Set<Node>> variables = new HashMap<>();
    private final Map<Node, Map<String, Set<Node>>> fields = new HashMap<>();
    private boolean grown;

    AbstractHeap() {
        state.inState = true;
    }

    static boolean anyInState(Set<Node> objects) {
        return objects.stream().anyMatch(node -> node.inState);
    }

    Node made(Object place, @Nullable String type) {
        return nodes.computeIfAbsent(List.of(place, String.valueOf(type)), _ -> new Node(type, null, false));
    }

    Node lambda(Object place, Lambda body) {
        return nodes.computeIfAbsent(place, _ -> new Node(null, body, false));
    }

    Node unknown(Object place) {
        return nodes.computeIfAbsent(place, _ -> new Node(null, null, true));
    }

    Set<Node> get(Object variable) {
        return new LinkedHashSet<>(variables.getOrDefault(variable, Set.of()));
    }

    void add(Object variable, Collection<Node> values) {
        grown |= variables.computeIfAbsent(variable, _ -> new LinkedHashSet<>()).addAll(values);
    }

    /** What an unknown object leads to is unknown too, and the same node stands for it. */
    Set<Node> load(Set<Node> objects, String field) {
        Set<Node> values = new LinkedHashSet<>();
        for (Node object : objects) {
            values.addAll(fieldsOf(object).getOrDefault(field, Set.of()));
            if (object.unknown) {
                values.add(object);
            }
        }
        return values;
    }

    void store(Set<Node> objects, String field, Set<Node> values) {
        for (Node object : objects) {
            grown |= fieldsOf(object)
                    .computeIfAbsent(field, _ -> new LinkedHashSet<>())
                    .addAll(values);
            if (object.inState) {
                values.forEach(this::putInState);
            }
        }
    }

    private void putInState(Node object) {
        if (!object.inState) {
            object.inState = true;
            grown = true;
            fieldsOf(object).values().forEach(values -> values.forEach(this::putInState));
        }
    }

    private Map<String, Set<Node>> fieldsOf(Node object) {
        return fields.computeIfAbsent(object, _ -> new HashMap<>());
    }

    /** Whether anything has been learned since the last call. */
    boolean takeGrowth() {
        boolean was = grown;
        grown = false;
        return was;
    }
}
