package dev.weft.weave.plain;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An abstract object, which stands for any number of real ones.
 *
 * @param type their class if the kind is exact, and otherwise a type that all of them have
 */
record Node(Kind kind, String type, Place place) {
    enum Kind {
        /** The shared object whose method runs. */
        SELF,
        /** A primitive, or one of the JDK's immutable values. */
        VALUE,
        /** An object or an array that one {@code new} has made in this call. */
        MADE,
        /** What one call of the JDK has made in this call: a container, a view, a stream or a function. */
        LIBRARY,
        /** What one lambda expression has made in this call. */
        LAMBDA,
        /** Anything that the object's saved fields lead to. */
        STATE,
        /** Anything in the call's arguments, or in what another shared object has given it. */
        COPY,
        /** Anything through which nothing can be changed. That includes every shared object, and so this one. */
        CONSTANT,
        /** The value of a final static, whose class its initialiser shows. */
        STATIC,
        /** Anything else that belongs to the process. Its class is never checked as it enters. */
        OUTSIDE;

        /** Whether such a node stands for objects of many classes, and for all that they lead to. */
        boolean isOpen() {
            return this == STATE || this == COPY || this == CONSTANT || this == OUTSIDE;
        }
    }

    /** What is known of the objects' fields. Nodes that differ only in their type have the same place. */
    static final class Place {
        final Map<String, Set<Node>> slots = new HashMap<>();

        /** Whether the objects may come to be in the state. */
        boolean isAttached;

        /** Whether code outside the call may come to have them. */
        boolean isOutside;

        /** Whether the objects themselves cannot change, whatever they hold. */
        boolean isFixed;

        /** Those of the JDK's method that has made them. A stream or a collector does that method's work later. */
        Set<Effect.Trait> traits = Set.of();

        @Nullable
        Lambda lambda;

        JdkCall.@Nullable Mapping mapping;

        Set<Node> slot(String name) {
            return slots.getOrDefault(name, Set.of());
        }
    }

    Node as(String narrower) {
        return new Node(kind, narrower, place);
    }

    /** Gives the first set itself if the second adds nothing to it. No set is changed once it has been given out. */
    static Set<Node> union(Set<Node> one, Set<Node> other) {
        if (one.containsAll(other)) {
            return one;
        }
        Set<Node> both = new LinkedHashSet<>(one);
        both.addAll(other);
        return both;
    }
}
