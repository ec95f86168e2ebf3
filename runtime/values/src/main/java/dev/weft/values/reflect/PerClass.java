package dev.weft.values.reflect;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A {@link ClassValue} that goes with its owner. A class keeps the values of a real one, so those that lead back to a session would
 * keep it in the heap for good. This keeps the classes instead.
 */
public abstract class PerClass<T> {
    private final Map<Class<?>, T> values = new ConcurrentHashMap<>();

    /** It runs under no lock, and may ask for other classes. Of threads that race, all get the first one's value. */
    protected abstract T computeValue(Class<?> type);

    public final T get(Class<?> type) {
        T known = values.get(type);
        if (known != null) {
            return known;
        }
        T computed = computeValue(type);
        return Objects.requireNonNullElse(values.putIfAbsent(type, computed), computed);
    }
}
