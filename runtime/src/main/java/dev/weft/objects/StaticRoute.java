package dev.weft.objects;

import dev.weft.values.WeakIdentityMap;

/** What is known of one static. Its users check its parts without a walk, which would miss one that they took out. */
final class StaticRoute {
    final WalkBudget budget = new WalkBudget();

    /** The noted parts that it has led to, but for those found under one key of a map. */
    final WeakIdentityMap<Boolean> reached = new WeakIdentityMap<>();

    /** The noted parts that were put in a queue or a field below it. Even a user of one key may come by these. */
    final WeakIdentityMap<Boolean> handed = new WeakIdentityMap<>();
}
