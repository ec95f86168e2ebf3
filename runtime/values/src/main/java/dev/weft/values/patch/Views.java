package dev.weft.values.patch;

import dev.weft.jdk.JdkClass;
import dev.weft.jdk.JdkField;
import dev.weft.values.reflect.FieldSlot;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** What lies inside the JDK's wrappers, sets and iterators. */
final class Views {
    private static final FieldSlot LOCKED_COLLECTION = FieldSlot.of(JdkField.SYNCHRONIZED_COLLECTION_INSIDE);
    private static final FieldSlot LOCKED_MAP = FieldSlot.of(JdkField.SYNCHRONIZED_MAP_INSIDE);
    private static final Class<?> ARRAY_AS_LIST = JdkClass.ARRAY_AS_LIST.get();

    private static final List<FieldSlot> INNER_MAPS =
            slots(JdkField.HASH_SET_MAP, JdkField.TREE_SET_MAP, JdkField.SKIP_LIST_SET_MAP, JdkField.PROPERTIES_MAP);

    private static final List<FieldSlot> LAST_NODES = slots(
            JdkField.HASH_ITERATOR_LAST,
            JdkField.LINKED_HASH_ITERATOR_LAST,
            JdkField.TREE_ITERATOR_LAST,
            JdkField.SUBTREE_ITERATOR_LAST,
            JdkField.LINKED_LIST_ITERATOR_LAST,
            JdkField.CONCURRENT_ITERATOR_LAST,
            JdkField.SKIP_LIST_ITERATOR_LAST,
            JdkField.SKIP_SUBLIST_ITERATOR_LAST,
            JdkField.CONCURRENT_QUEUE_ITERATOR_LAST);

    private Views() {}

    private static List<FieldSlot> slots(JdkField... fields) {
        return Arrays.stream(fields).map(FieldSlot::of).toList();
    }

    /** A synchronized wrapper passes each call on as it is. */
    static Object withoutLocks(Object receiver) {
        FieldSlot inside = LOCKED_COLLECTION.isOf(receiver) ? LOCKED_COLLECTION : LOCKED_MAP;
        return inside.isOf(receiver) ? withoutLocks(inside.require(receiver)) : receiver;
    }

    /** Whether its indexes are those of the array behind it. */
    static boolean isArrayAsList(Object receiver) {
        return receiver.getClass() == ARRAY_AS_LIST || receiver instanceof AtomicReferenceArray;
    }

    /** The map that has the collection's elements, or else the collection. A set's iterators lead to that map, and not to the set. */
    static Object inside(Object collection) {
        return Objects.requireNonNullElse(first(INNER_MAPS, collection), collection);
    }

    /** The node of what the iterator gave last. Null if it has none, or is of another kind. */
    static @Nullable Object lastNode(Object iterator) {
        return first(LAST_NODES, iterator);
    }

    private static @Nullable Object first(List<FieldSlot> slots, Object owner) {
        for (int i = 0; i < slots.size(); i++) {
            if (slots.get(i).isOf(owner)) {
                return slots.get(i).get(owner);
            }
        }
        return null;
    }
}
