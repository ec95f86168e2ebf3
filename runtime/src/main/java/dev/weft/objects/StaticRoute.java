package dev.weft.objects;

import dev.weft.values.WeakIdentityMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** What is known of one static. Its users check its parts without a walk, which would miss one that they took out. */
final class StaticRoute {
    private static final int MOST_SHAPES = 256;

    final WalkBudget budget = new WalkBudget();

    /** The noted parts that it has led to, but for those found under one key of a map. */
    final WeakIdentityMap<Boolean> reached = new WeakIdentityMap<>();

    /** The noted parts that were put in a queue or a field below it. Even a user of one key may come by these. */
    final WeakIdentityMap<Boolean> handed = new WeakIdentityMap<>();

    /** A class of shared object, and the fields that a call has used in it. */
    private record Shape(Class<?> type, long fields) {}

    private final Set<Shape> shapes = ConcurrentHashMap.newKeySet();

    /** Whether no call like this one has used the static yet. Code that lets a part escape mostly does so each time. */
    boolean isFirstUse(Class<?> type, long fields) {
        Shape shape = new Shape(type, fields);
        return !shapes.contains(shape) && shapes.size() < MOST_SHAPES && shapes.add(shape);
    }
}
