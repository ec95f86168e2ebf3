package dev.weft.values.jdk;

import dev.weft.Shared;
import dev.weft.values.bytecode.HashUse;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.wire.Out;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The hash codes under which one of the JDK's collections has its keys. A state has them if hashing a key may call a shared
 * object, so that a load can place a key that has been deleted without making it anew. They are read from the collection's
 * nodes, since a save makes no call.
 */
final class SavedHashes {
    /** How far inside a key a shared object is looked for. */
    private static final int DEPTH = 4;

    private static final int MOST_ELEMENTS = 4;

    private static final Class<?> LEGACY_NODE = Classes.jdkClass("java.util.Hashtable$Entry");
    private static final Class<?> IMMUTABLE_LIST =
            Classes.jdkClass("java.util.ImmutableCollections$AbstractImmutableList");

    private record Node(Class<?> type, FieldSlot key, FieldSlot hash) {
        Node(Class<?> type) {
            this(type, FieldSlot.of(type, "key"), FieldSlot.of(type, "hash"));
        }
    }

    private static final List<Node> NODES = List.of(
            new Node(Classes.jdkClass("java.util.HashMap$Node")),
            new Node(Classes.jdkClass("java.util.concurrent.ConcurrentHashMap$Node")),
            new Node(LEGACY_NODE));

    /** Whether a class's {@code hashCode} is a call, and else the fields that it may read. */
    private record Plan(boolean isCall, List<FieldSlot> parts) {}

    private static final ClassValue<Plan> PLANS = new ClassValue<>() {
        @Override
        protected Plan computeValue(Class<?> type) {
            if (type.isAnnotationPresent(Shared.class)) {
                return new Plan(HashUse.declaresHashCode(type), List.of());
            }
            boolean hasParts = Classes.isJdk(type)
                    ? type == Optional.class || Map.Entry.class.isAssignableFrom(type)
                    : !type.isArray() && !type.isHidden() && !HashUse.of(type).byIdentity();
            return new Plan(
                    false,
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

    private SavedHashes() {}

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
        if (key == null || key instanceof String || key instanceof Number || depth == 0) {
            return false;
        }
        if (IMMUTABLE_LIST.isInstance(key) || key.getClass() == ArrayList.class) {
            return ((List<?>) key).stream().limit(MOST_ELEMENTS).anyMatch(one -> mayCall(one, depth - 1));
        }
        Plan plan = PLANS.get(key.getClass());
        for (FieldSlot slot : plan.parts) {
            if (mayCall(slot.get(key), depth - 1)) {
                return true;
            }
        }
        return plan.isCall;
    }

    /** Writes one for each key, or none if the collection keeps none, as {@code Set.of} does not. */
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
        if (hashes.keySet().containsAll(keys)) {
            keys.forEach(key -> out.i32(hashes.getOrDefault(key, 0)));
        }
    }
}
