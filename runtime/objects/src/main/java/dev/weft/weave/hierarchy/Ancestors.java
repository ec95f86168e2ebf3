package dev.weft.weave.hierarchy;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The ordinary classes and interfaces that shared classes inherit from. Each name is decided once, because woven code
 * relies on the answer.
 */
public final class Ancestors {
    private static final ScopedValue<Map<String, Boolean>> ANSWERS = ScopedValue.newInstance();

    private final Map<String, Boolean> decided = new ConcurrentHashMap<>();

    /** False if code has already been woven in the belief that no shared class inherits from this one. */
    boolean add(String name) {
        return decide(name, true);
    }

    boolean contains(String name) {
        boolean answer = decide(name, false);
        if (ANSWERS.isBound()) {
            ANSWERS.get().put(name, answer);
        }
        return answer;
    }

    /** Notes the answers that the work has relied on. */
    public static byte[] recording(Map<String, Boolean> answers, Supplier<byte[]> work) {
        return ScopedValue.where(ANSWERS, answers).call(work::get);
    }

    private boolean decide(String name, boolean ancestor) {
        Boolean earlier = decided.putIfAbsent(name, ancestor);
        return earlier == null ? ancestor : earlier;
    }
}
