package dev.weft.model;

import org.jspecify.annotations.Nullable;

/** The difference between a body's last state and its present one. It counts as saved only once it is applied. */
public interface StateEdit {
    boolean isEmpty();

    /**
     * A patch for the store, from a value that begins with the last state to the new state and this trailer. Null if so
     * much has changed that the store had better compare them.
     */
    byte @Nullable [] patch(byte[] trailer);

    /** Gives the new state. With {@code inPlace}, it may overwrite the last one's array for that. */
    byte[] apply(boolean inPlace);
}
