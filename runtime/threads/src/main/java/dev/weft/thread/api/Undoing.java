package dev.weft.thread.api;

import dev.weft.model.PatchedState;
import dev.weft.model.Replaced;

/** Puts a body back to a saved state. A part of the {@link Application}. */
public interface Undoing {
    /** Whether the body or a part has a field that is not saved and can hold data, which {@link #restore} would leave stale. */
    default boolean hasCaches(Object body) {
        return false;
    }

    /**
     * Whether a large plain body is as its stored state has it, which takes a look only at what was touched. If it {@code mayChange},
     * it first tries to put that back in place. No thread may then hold a part.
     */
    default boolean tryToUndoTouched(Object body, PatchedState stored, boolean mayChange) {
        return false;
    }

    /** Puts the saved state back into the body, in place where it can, leaving the fields in {@code keep} alone. */
    Replaced restore(Object body, byte[] state, long keep);

    /** Comes before {@link #restore} if a thread may go on in the body with values that nobody has seen. It may not change what gets replaced. */
    default void outliving(Object body, byte[] state) {}
}
