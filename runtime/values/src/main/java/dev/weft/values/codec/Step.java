package dev.weft.values.codec;

import dev.weft.values.format.ValueException;
import java.util.Set;

/** A piece of the application's code that completes a copy: a field's initialiser, or {@code readObject}. */
public interface Step {
    /** What it is there for. */
    enum Kind {
        ADDED_FIELD,
        TRANSIENT_FIELD,
        HOOK,
        /** It only looks, and runs none of the application's code. */
        CHECK
    }

    Kind kind();

    /** The name of the field that it assigns; empty for none. */
    default String field() {
        return "";
    }

    /** Whether it is given the object, and so may read and change what was saved. */
    default boolean seesState() {
        return true;
    }

    /** The names of the fields, of any class, that its code is seen to read. */
    default Set<String> reads() {
        return Set.of();
    }

    /** Throws a ValueException if the code does. */
    void run(GraphNode node);

    /** Does what can be done after {@link #run} has thrown on a saved state. False if the load must fail. */
    default boolean recover(GraphNode node, ValueException failure) {
        return false;
    }
}
