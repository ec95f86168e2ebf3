package dev.weft.weave;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which classes to load before a member serves. A thread that loads one keeps its carrier, and so does each that needs
 * the same class meanwhile, so the first calls would hold up everything else.
 */
final class LikelyClasses {
    /** Each adds a few milliseconds to every start. */
    static final int MOST_NEIGHBOURS = 100;

    private LikelyClasses() {}

    /** The shared classes, and the rest of as many of their packages as fit. All names are internal ones. */
    static Set<String> of(List<String> shared, Collection<String> all) {
        Set<String> likely = new LinkedHashSet<>(shared);
        Map<String, List<String>> neighbours = new HashMap<>();
        shared.forEach(name -> neighbours.put(packageOf(name), new ArrayList<>()));
        for (String name : all) {
            List<String> others = neighbours.get(packageOf(name));
            if (others != null && !likely.contains(name)) {
                others.add(name);
            }
        }
        neighbours.values().stream().sorted(Comparator.comparingInt(List::size)).forEachOrdered(others -> {
            if (likely.size() - shared.size() + others.size() <= MOST_NEIGHBOURS) {
                likely.addAll(others);
            }
        });
        return likely;
    }

    private static String packageOf(String name) {
        return name.substring(0, name.lastIndexOf('/') + 1);
    }
}
