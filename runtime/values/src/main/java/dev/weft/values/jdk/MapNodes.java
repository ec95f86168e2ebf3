package dev.weft.values.jdk;

import dev.weft.jdk.JdkField;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.ShallowCopier;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Swaps the nodes of a HashMap or a TreeMap. Those are the entries that the application gets, so its {@code setValue} counts only
 * while the map has that very node. It calls no key.
 */
public final class MapNodes {
    private static final ClassValue<ShallowCopier> COPIERS = new ClassValue<>() {
        @Override
        protected ShallowCopier computeValue(Class<?> type) {
            return new ShallowCopier(type);
        }
    };

    private MapNodes() {}

    /**
     * Comes before a collection is filled afresh. The result is run afterwards, and gives each key that has stayed its old node.
     *
     * @param token equal for two keys only if one can stand for the other
     */
    public static Runnable keeping(Object collection, Function<@Nullable Object, Object> token) {
        if (!(collection instanceof HashMap || collection instanceof TreeMap)) {
            return () -> {};
        }
        Map<?, ?> map = (Map<?, ?>) collection;
        Map<Object, Map.Entry<?, ?>> earlier = new HashMap<>();
        map.entrySet().forEach(node -> earlier.put(token.apply(node.getKey()), node));
        return () -> swap(map, node -> {
            Map.Entry<?, ?> old = earlier.remove(token.apply(node.getKey()));
            return old != null && old.getClass() == node.getClass() ? old : node;
        });
    }

    /** Gives each key of a TreeMap a new node. No entry from before is the map's then, and its iterators throw as after any change. */
    public static void renew(Map<?, ?> map) {
        swap(map, node -> (Map.Entry<?, ?>) COPIERS.get(node.getClass()).blank());
        FieldSlot changes = FieldSlot.of(JdkField.TREE_MAP_MOD_COUNT);
        changes.setBits(map, changes.bits(map) + 1);
    }

    private static void swap(Map<?, ?> map, UnaryOperator<Map.Entry<?, ?>> choice) {
        IdentityHashMap<Object, Object> successors = new IdentityHashMap<>();
        List<Object> holders = new ArrayList<>();
        for (Map.Entry<?, ?> node : map.entrySet()) {
            Object successor = choice.apply(node);
            if (successor != node) {
                COPIERS.get(node.getClass()).copy(node, successor);
                successors.put(node, successor);
            }
            holders.add(successor);
        }
        holders.add(map); // it comes last, so that a reader meets only finished nodes
        holders.forEach(holder -> redirect(holder, successors));
    }

    private static void redirect(Object holder, IdentityHashMap<Object, Object> successors) {
        for (FieldSlot slot : Fields.references(holder.getClass())) {
            Object link = slot.get(holder);
            if (link instanceof Object[] table && slot.field().getType().isArray()) {
                for (int i = 0; i < table.length; i++) {
                    table[i] = successors.getOrDefault(table[i], table[i]);
                }
            } else if (successors.containsKey(link)) {
                slot.set(holder, successors.get(link));
            }
        }
    }

    /** Whether it is a place in one of the JDK's maps. A pair stands alone, and a concurrent map's entry writes by its key. */
    public static boolean isNode(Object value) {
        Class<?> type = value.getClass();
        return value instanceof Map.Entry
                && Classes.isJdk(type)
                && Map.class.isAssignableFrom(type.getNestHost())
                && type.getNestHost() != AbstractMap.class
                && type.getNestHost() != ConcurrentHashMap.class;
    }
}
