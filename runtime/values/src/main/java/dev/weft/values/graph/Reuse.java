package dev.weft.values.graph;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Live objects that a reader uses in the place of saved ones, by their numbers in the state. */
public final class Reuse {
    private final @Nullable Object[] objects;
    private final BitSet refilled = new BitSet();

    public Reuse(int objectCount) {
        objects = new Object[objectCount];
    }

    /** If {@code refill} is set, the object gets the saved contents. Otherwise it is left as it is. */
    public void put(int number, Object live, boolean refill) {
        objects[number] = live;
        refilled.set(number, refill);
    }

    @Nullable
    Object maybeObject(int number) {
        return objects[number];
    }

    boolean refills(int number) {
        return refilled.get(number);
    }
}
