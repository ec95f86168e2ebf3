package dev.weft.values.graph;

import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.object.ObjectCodec;
import org.jspecify.annotations.Nullable;

/** Tells a writer which values are the application's constants, and so are written with the name of their field. */
public interface ConstantFinder {
    /**
     * Asked of every value. Null unless it is a constant that the application compares with {@code ==}, and that
     * {@link #codecOf} does not cover.
     *
     * @param mayRefuse whether to give a codec that refuses such a constant if it can change
     */
    @Nullable
    TypeCodec maybeCompared(Object value, boolean mayRefuse);

    /** False only if {@link #maybeCompared} gives null for every value. */
    default boolean mayHaveCompared() {
        return true;
    }

    /** Asked of an object that is not {@linkplain ObjectCodec#isOrdinary ordinary}. Gives {@code plain} unless it is a constant. */
    TypeCodec codecOf(Object value, ObjectCodec plain, @Nullable GraphNode holder);
}
