package dev.weft.values.undo;

import dev.weft.values.graph.GraphCodec;
import dev.weft.values.reflect.RawMemory;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A second body, read from a live body's last state so that the two can be compared. It is read when first needed. */
final class SavedCopy {
    private final GraphCodec graphs;

    private final Object liveBody;
    private final byte[] state;

    private @Nullable Object body;
    private List<Object> objects = List.of();
    private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();

    SavedCopy(GraphCodec graphs, Object liveBody, byte[] state) {
        this.graphs = graphs;

        this.liveBody = liveBody;
        this.state = state;
    }

    Object body() {
        if (body == null) {
            Object blank = RawMemory.blank(liveBody.getClass());
            objects = graphs.readCopy(state, blank, liveBody, null).objects();
            body = blank;
        }
        return body;
    }

    /** The copy's objects, by their numbers in the state. */
    List<Object> objects() {
        body();
        return objects;
    }

    /** Null unless it is one of the copy's objects. */
    @Nullable
    Integer maybeNumber(Object object) {
        if (numbers.isEmpty()) {
            List<Object> all = objects();
            for (int i = 0; i < all.size(); i++) {
                numbers.put(all.get(i), i);
            }
        }
        return numbers.get(object);
    }
}
