package dev.weft;

import org.jspecify.annotations.Nullable;

/**
 * Code that gives a result, and may throw one kind of checked exception.
 *
 * @param <V> the result
 * @param <X> what it may throw
 */
@FunctionalInterface
public interface Action<V extends @Nullable Object, X extends Exception> {
    /** Runs the code. */
    V run() throws X;
}
