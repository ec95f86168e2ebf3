package dev.weft;

import org.jspecify.annotations.Nullable;

/**
 * One object's saved state, or its deletion, as a {@link Feed} gives it.
 *
 * @param version is higher for each later state of that key, also across a deletion. Versions of different keys cannot be compared
 * @param value what the view has made of the state. It is null for a deletion
 */
public record Change<R extends @Nullable Object>(String key, long version, boolean deleted, R value) {}
