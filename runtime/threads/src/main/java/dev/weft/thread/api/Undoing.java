package dev.weft.thread.api;

import dev.weft.model.Replaced;

/** Puts a body back to a saved state. A part of the {@link Application}. */
public interface Undoing {
    /** Whether the body or a part has a field that is not saved and can hold data, which {@link #restore} would leave stale. */
    default boolean hasCaches(Object body) {
        return false;
    }

    /**
     * Puts the saved state back into the body, in place where it can, leaving the fields in {@code keep} alone.
     *
     * @param walked fields whose collections are replaced instead, since a thread that goes on may be in a loop over them
     */
    Replaced restore(Object body, byte[] state, long keep, long walked);

    /** Comes before {@link #restore} if a thread will go on in the body. It may not change what gets replaced. */
    default void outliving(Object body, byte[] state) {}

    /** Whether the body has a map, whose entries {@link #restore} may leave behind. */
    default boolean hasEntries(Object body) {
        return false;
    }
}
