package dev.weft.values.graph;

import org.jspecify.annotations.Nullable;

/** Keeps with each live body the {@link ObjectTable} of the state that it was last written as or read from. */
public interface ObjectTables {
    /** A null table says that the objects are not known. */
    void putTable(Object body, byte[] state, @Nullable ObjectTable table);

    /** The table that was put last, if that was for this state. */
    @Nullable
    ObjectTable maybeTable(Object body, byte[] state);
}
