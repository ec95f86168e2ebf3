package dev.weft.values.undo;

import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.Classes;
import java.lang.ref.Reference;
import java.util.Queue;
import java.util.stream.Stream;

/** Tells the nodes inside the JDK's linked concurrent queues. */
public final class QueueNodes {
    private QueueNodes() {}

    /** A linked queue clears the node of an element that is taken, so that it leads only to other nodes. */
    public static boolean isEmptyNode(Object value) {
        return isOfAQueue(value)
                && !(value instanceof Queue || value instanceof Reference)
                && Stream.of(Reachable.linksOf(value))
                        .allMatch(link -> link == null || link.getClass() == value.getClass());
    }

    /** Whether it is one of the JDK's queues, or one's node or iterator. */
    public static boolean isOfAQueue(Object value) {
        return Classes.isJdk(value.getClass())
                && Queue.class.isAssignableFrom(value.getClass().getNestHost());
    }
}
