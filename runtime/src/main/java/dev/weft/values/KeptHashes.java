package dev.weft.values;

import dev.weft.Shared;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A library's own hash table, or an object that stores its hash, is copied as it lies. That is right only if the keys
 * hash alike in the copy, which {@link IdentityHashes} sees to for nearly all. This refuses the rest.
 */
final class KeptHashes implements Quirk {
    /** How far into a key a hash is taken to reach. */
    private static final int DEPTH = 5;

    private static final ClassValue<List<Slot>> HASHED_FIELDS = new ClassValue<>() {
        @Override
        protected List<Slot> computeValue(Class<?> type) {
            return HashUse.of(type).byIdentity() || type.isAnnotationPresent(Shared.class)
                    ? List.of()
                    : Internals.fields(type).stream()
                            .filter(field -> !field.getType().isPrimitive()
                                    && !Modifier.isTransient(field.getModifiers())
                                    && !Internals.isJdk(field.getDeclaringClass()))
                            .map(Slot::new)
                            .toList();
        }
    };

    /** The hashCode that javac gives a record is final, and hashes an array by its identity. */
    private static final ClassValue<Boolean> HAS_DERIVED_HASH = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return Arrays.stream(type.getDeclaredMethods())
                    .anyMatch(method -> method.getName().equals("hashCode") && Modifier.isFinal(method.getModifiers()));
        }
    };

    private final Function<Object, Collection<?>> keys;
    private final boolean byIdentity;

    private KeptHashes(Function<Object, Collection<?>> keys, boolean byIdentity) {
        this.keys = keys;
        this.byIdentity = byIdentity;
    }

    static @Nullable Quirk maybeOf(Class<?> type, Slot[] references) {
        HashUse use = HashUse.of(type);
        if (!use.keepsHashes() || Refusals.isAny(type, List.class, Queue.class, SortedMap.class, SortedSet.class)) {
            return null;
        }
        boolean hasTable =
                SerialHooks.writesItself(type) && Arrays.stream(references).anyMatch(KeptHashes::isArray);
        if ((hasTable && Refusals.isAny(type, Map.class, Collection.class)) || hashesKeysItself(type)) {
            return new KeptHashes(
                    table -> table instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) table,
                    use.keepsIdentityHashes());
        }
        for (Slot slot : Iterable.class.isAssignableFrom(type) ? references : new Slot[0]) {
            if (slot.field.getName().matches("keys?")) {
                return new KeptHashes(node -> elementsOf(slot, node), false);
            }
        }
        boolean storesOwnHash = !use.byIdentity()
                && !Refusals.isAny(type, Map.class, Iterable.class)
                && Internals.fields(type).stream().anyMatch(field -> field.getType() == int.class);
        return storesOwnHash
                ? new KeptHashes(
                        value -> HASHED_FIELDS.get(type).stream()
                                .flatMap(slot -> elementsOf(slot, value).stream())
                                .toList(),
                        false)
                : null;
    }

    /** Whether it is a map that asks for a key's hash in a lookup, as one does that keeps a tree of hashes. */
    private static boolean hashesKeysItself(Class<?> type) {
        return Map.class.isAssignableFrom(type)
                && ClassFiles.chain(type).stream()
                        .flatMap(model -> model.methods().stream())
                        .filter(method -> method.methodName().equalsString("get"))
                        .flatMap(method -> ClassFiles.code(method).stream())
                        .anyMatch(element -> element instanceof InvokeInstruction call
                                && call.name().equalsString("hashCode"));
    }

    private static boolean isArray(Slot slot) {
        return slot.field.getType().isArray();
    }

    /** A field that is declared as an array is taken to be hashed by its elements. */
    private static Collection<?> elementsOf(Slot slot, Object owner) {
        Object value = slot.get(owner);
        return !isArray(slot)
                ? Arrays.asList(new Object[] {value})
                : value instanceof Object[] elements ? Arrays.asList(elements) : List.of();
    }

    @Override
    public void beforeWrite(Object value, @Nullable Object[] parts) {
        for (Object key : keys.apply(value)) {
            Object local =
                    byIdentity && key != null && !HashUse.of(key.getClass()).byIdentity() && !(key instanceof Enum)
                            ? key
                            : maybeLocal(key, DEPTH);
            if (local != null) {
                throw new Unfit(value.getClass().getName() + " keeps the identity hash code of a "
                        + local.getClass().getTypeName() + ", which may hash differently in another process. Use a"
                        + " HashMap or HashSet, and work out hash codes when they are asked for");
            }
        }
    }

    /** What the value's hash may depend on, and would hash otherwise in a copy. */
    private static @Nullable Object maybeLocal(@Nullable Object value, int depth) {
        if (value == null || depth == 0 || value instanceof String || value instanceof Number) {
            return null;
        }
        Class<?> type = value.getClass();
        if (type.isArray()
                || value instanceof Pattern
                || IdentityHashes.differsByProcess(value)
                || (HashUse.of(type).byIdentity()
                        && SerialHooks.of(type).resolves()
                        && Constants.maybeOwner(value) == null)) {
            return value;
        }
        for (Object part : partsOf(value)) {
            Object local = maybeLocal(part, depth - 1);
            if (local != null) {
                return local;
            }
        }
        return null;
    }

    private static Collection<?> partsOf(Object value) {
        return switch (value) {
            case Enum<?> _ -> List.of();
            case Collection<?> elements when Internals.isJdk(value.getClass()) -> elements;
            case Map<?, ?> map when Internals.isJdk(value.getClass()) -> map.entrySet();
            case Map.Entry<?, ?> entry
            when Internals.isJdk(value.getClass()) -> Arrays.asList(entry.getKey(), entry.getValue());
            case Optional<?> optional -> optional.stream().toList();
            case Record _ when hasDerivedHash(value) -> fieldsOf(value);
            default ->
                HASHED_FIELDS.get(value.getClass()).stream()
                        .flatMap(slot -> elementsOf(slot, value).stream())
                        .toList();
        };
    }

    static boolean hasDerivedHash(Object value) {
        return value instanceof Record && HAS_DERIVED_HASH.get(value.getClass());
    }

    /** The objects that a record holds. */
    static List<@Nullable Object> fieldsOf(Object record) {
        return HASHED_FIELDS.get(record.getClass()).stream()
                .<@Nullable Object>map(slot -> slot.get(record))
                .toList();
    }
}
