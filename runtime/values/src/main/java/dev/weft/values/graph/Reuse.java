package dev.weft.values.graph;

import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.ReadContext;
import java.util.BitSet;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Live objects that a reader uses in the place of saved ones, by their numbers in the state. */
public final class Reuse {
    private final @Nullable Object[] objects;
    private final BitSet refilled = new BitSet();
    private final BiPredicate<GraphNode, ReadContext> patcher;

    public Reuse(int objectCount) {
        this(objectCount, (_, _) -> false);
    }

    /** The patcher is offered each object that is to be refilled, and returns whether it has done that itself. */
    public Reuse(int objectCount, BiPredicate<GraphNode, ReadContext> patcher) {
        this.objects = new Object[objectCount];
        this.patcher = patcher;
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

    boolean patches(WalkNode node, ReadContext reader) {
        return refills(node.number) && patcher.test(node, reader);
    }
}
