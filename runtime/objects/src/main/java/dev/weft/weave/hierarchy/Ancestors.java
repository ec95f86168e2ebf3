package dev.weft.weave.hierarchy;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The ordinary classes and interfaces that shared classes inherit from. Each name is decided once, because woven code
 * relies on the answer.
 */
public final class Ancestors {
    private final Map<String, Boolean> decided = new ConcurrentHashMap<>();

    /** False if code has already been woven in the belief that no shared class inherits from this one. */
    boolean add(String name) {
        return decide(name, true);
    }

    boolean contains(String name) {
        return decide(name, false);
    }

    private boolean decide(String name, boolean ancestor) {
        Boolean earlier = decided.putIfAbsent(name, ancestor);
        return earlier == null ? ancestor : earlier;
    }
}
