package dev.weft.values.codec;

import dev.weft.values.format.TypeLayout;
import java.util.Set;

/** What a {@link TypeCodec} may ask of the reader that calls it. */
public interface ReadContext {
    /** Whether the graph is a shared object's state. */
    boolean isState();

    /** The blank body, if the graph is a state and its first object is being read. */
    Object body(Class<?> type);

    /** The number that the object being created gets: how many with identity came before it. */
    int nextNumber();

    /** Puts another object in the place of the value that is being filled. */
    void replace(GraphNode node, Object constant);

    /** The size to give a hash table. Past an allowance it gets what its entries need, and may change its order. */
    int tableSize(int saved, int entries);

    /** The largest table that so many entries get without that allowance. */
    static int tableSizeFor(int entries) {
        return (int) Math.min(1 << 30, 4L * entries + 16);
    }

    /** Returns the saved capacity of an ArrayBlockingQueue, unless the graph's queues would be too large. */
    int queueCapacity(int saved);

    /** The saved types of all that only this value of a removed field leads to, as far as that has been read. */
    default Set<TypeLayout> layoutsIn(Object carried) {
        return Set.of();
    }

    /** Keeps the values of removed fields alive for as long as the body whose state is being read. */
    void hold(Object values);
}
