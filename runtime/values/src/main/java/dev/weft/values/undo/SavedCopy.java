package dev.weft.values.undo;

import dev.weft.values.graph.GraphCodec;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.RawMemory;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A second body, read from a live body's last state so that the two can be compared. It is read when first needed. */
final class SavedCopy {
    private static final ClassValue<List<FieldSlot>> REFERENCES = new ClassValue<>() {
        @Override
        protected List<FieldSlot> computeValue(Class<?> type) {
            return Fields.of(type).stream()
                    .filter(field -> !field.getType().isPrimitive())
                    .map(FieldSlot::new)
                    .toList();
        }
    };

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

    /** All the fields of the class that can hold an object. */
    static List<FieldSlot> referencesOf(Class<?> type) {
        return REFERENCES.get(type);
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

    /** Has the copy refer to other objects in the place of these of its own. */
    void replace(IdentityHashMap<Object, Object> others, Predicate<Object> isForeign) {
        Object root = body();
        Reachable.walk(root, holder -> {
            if (holder != root && (holder == liveBody || isForeign.test(holder))) {
                return false;
            }
            if (holder instanceof Object[] array) {
                for (int i = 0; i < array.length; i++) {
                    if (others.containsKey(array[i])) {
                        array[i] = others.get(array[i]);
                    }
                }
            }
            for (FieldSlot slot : REFERENCES.get(holder.getClass())) {
                if (others.containsKey(slot.get(holder))) {
                    slot.set(holder, others.get(slot.get(holder)));
                }
            }
            return true;
        });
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
