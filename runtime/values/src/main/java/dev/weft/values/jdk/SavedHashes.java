package dev.weft.values.jdk;

import dev.weft.Shared;
import dev.weft.jdk.JdkClass;
import dev.weft.jdk.JdkField;
import dev.weft.values.bytecode.HashUse;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.WeakIdentityMap;
import dev.weft.wire.Out;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The hash codes under which one of the JDK's collections has its keys. A state has them if hashing a key may call a shared
 * object, so that a load can place a key that has been deleted without making it anew. They are read from the collection's
 * nodes, since a save makes no call.
 */
final class SavedHashes {
    /** How far inside a key a shared object is looked for. A key that has more than that is taken to have one. */
    private static final int DEPTH = 4;

    private static final int MOST_ELEMENTS = 4;

    private static final Class<?> LEGACY_NODE = JdkClass.HASHTABLE_NODE.get();
    private static final Class<?> IMMUTABLE_LIST = JdkClass.IMMUTABLE_LIST.get();

    private record Node(Class<?> type, FieldSlot key, FieldSlot hash) {
        Node(JdkClass type, JdkField key, JdkField hash) {
            this(type.get(), FieldSlot.of(key), FieldSlot.of(hash));
        }
    }

    private static final List<Node> NODES = List.of(
            new Node(JdkClass.HASH_NODE, JdkField.HASH_NODE_KEY, JdkField.HASH_NODE_HASH),
            new Node(JdkClass.CONCURRENT_NODE, JdkField.CONCURRENT_NODE_KEY, JdkField.CONCURRENT_NODE_HASH),
            new Node(JdkClass.HASHTABLE_NODE, JdkField.HASHTABLE_NODE_KEY, JdkField.HASHTABLE_NODE_HASH));

    /** Whether a class's {@code hashCode} may be a call, and else the fields that it may read. */
    private record Plan(boolean isCall, List<FieldSlot> parts) {}

    private static final ClassValue<Plan> PLANS = new ClassValue<>() {
        @Override
        protected Plan computeValue(Class<?> type) {
            if (type.isAnnotationPresent(Shared.class)) {
                return new Plan(HashUse.declaresHashCode(type), List.of());
            }
            if (Object[].class.isAssignableFrom(type) || Classes.isAny(type, List.class, Set.class, Map.class)) {
                return new Plan(true, List.of());
            }
            boolean hasParts = Classes.isJdk(type)
                    ? type == Optional.class || Map.Entry.class.isAssignableFrom(type)
                    : !type.isArray() && !type.isHidden() && !HashUse.of(type).byIdentity();
            return new Plan(
                    hasParts && Fields.of(type).stream().anyMatch(SavedHashes::isTransientMap),
                    !hasParts
                            ? List.of()
                            : Fields.of(type).stream()
                                    .filter(field -> !field.getType().isPrimitive()
                                            && field.getType() != String.class
                                            && !Modifier.isTransient(field.getModifiers()))
                                    .map(FieldSlot::new)
                                    .toList());
        }
    };

    /** The keys that a load has placed without a hash. Their nodes have a made-up one, which must not be saved. */
    private static final WeakIdentityMap<Boolean> UNKNOWN = new WeakIdentityMap<>();

    private SavedHashes() {}

    /** A library's multimap or table keeps its data in one. */
    private static boolean isTransientMap(Field field) {
        return Modifier.isTransient(field.getModifiers()) && Map.class.isAssignableFrom(field.getType());
    }

    static void markUnknown(Object key) {
        UNKNOWN.put(key, true);
    }

    /** Whether hashing any of the keys, which are every {@code stride}th part from {@code first} on, may call a shared object. */
    static boolean areNeeded(@Nullable Object[] parts, int first, int stride) {
        for (int i = first; i < parts.length; i += stride) {
            if (mayCall(parts[i], DEPTH)) {
                return true;
            }
        }
        return false;
    }

    private static boolean mayCall(@Nullable Object key, int depth) {
        if (key == null || key instanceof String || key instanceof Number) {
            return false;
        }
        if (depth == 0) {
            return true;
        }
        if (IMMUTABLE_LIST.isInstance(key) || key.getClass() == ArrayList.class) {
            List<?> list = (List<?>) key;
            return list.size() > MOST_ELEMENTS || list.stream().anyMatch(one -> mayCall(one, depth - 1));
        }
        Plan plan = PLANS.get(key.getClass());
        for (FieldSlot slot : plan.parts) {
            if (mayCall(slot.get(key), depth - 1)) {
                return true;
            }
        }
        return plan.isCall;
    }

    /** Writes one for each key, or none if any is unknown, as in a {@code Set.of}. */
    static void write(Object collection, List<@Nullable Object> keys, Out out) {
        IdentityHashMap<@Nullable Object, Integer> hashes = new IdentityHashMap<>();
        StandIn.forEachInside(collection, inside -> {
            for (Node node : NODES) {
                if (node.type.isInstance(inside)) {
                    int hash = (int) node.hash.bits(inside);
                    // The newer maps fold a hash's upper half into its lower, and doing so again undoes that.
                    hashes.put(node.key.get(inside), node.type == LEGACY_NODE ? hash : hash ^ (hash >>> 16));
                }
            }
        });
        if (hashes.keySet().containsAll(keys)
                && (UNKNOWN.isEmpty() || keys.stream().allMatch(key -> key == null || UNKNOWN.get(key) == null))) {
            keys.forEach(key -> out.i32(hashes.getOrDefault(key, 0)));
        }
    }
}
