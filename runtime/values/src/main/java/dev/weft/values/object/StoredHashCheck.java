package dev.weft.values.object;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.HashUse;
import dev.weft.values.format.ValueException;
import dev.weft.values.identity.Constants;
import dev.weft.values.identity.HashedFields;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A library's own hash table, or an object that stores its hash, is copied as it lies. That is right only if the keys
 * hash alike in the copy, which {@link IdentityHashes} sees to for nearly all. This refuses the rest.
 */
public final class StoredHashCheck implements SpecialCase {
    /** How far into a key a hash is taken to reach. */
    public static final int DEPTH = 5;

    private final Function<Object, Collection<?>> keys;
    private final boolean byIdentity;

    /** Whether a load can lay it out anew. */
    private final boolean isMendable;

    private StoredHashCheck(Function<Object, Collection<?>> keys, boolean byIdentity, boolean isMendable) {
        this.isMendable = isMendable;
        this.keys = keys;
        this.byIdentity = byIdentity;
    }

    static @Nullable SpecialCase maybeOf(Class<?> type, FieldSlot[] references) {
        HashUse use = HashUse.of(type);
        if (!use.keepsHashes() || Classes.isAny(type, List.class, Queue.class, SortedMap.class, SortedSet.class)) {
            return null;
        }
        boolean hasTable =
                SerialHooks.writesItself(type) && Arrays.stream(references).anyMatch(StoredHashCheck::isArray);
        if ((hasTable && Classes.isAny(type, Map.class, Collection.class)) || hashesKeysItself(type)) {
            return new StoredHashCheck(
                    table -> table instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) table,
                    use.keepsIdentityHashes(),
                    hasTable);
        }
        for (FieldSlot slot : Iterable.class.isAssignableFrom(type) ? references : new FieldSlot[0]) {
            if (slot.field().getName().matches("keys?")) {
                return new StoredHashCheck(node -> elementsOf(slot, node), false, false);
            }
        }
        boolean storesOwnHash = !use.byIdentity()
                && !Classes.isAny(type, Map.class, Iterable.class)
                && Fields.of(type).stream().anyMatch(field -> field.getType() == int.class);
        return storesOwnHash
                ? new StoredHashCheck(
                        value -> HashedFields.of(type).stream()
                                .flatMap(slot -> elementsOf(slot, value).stream())
                                .toList(),
                        false,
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

    private static boolean isArray(FieldSlot slot) {
        return slot.field().getType().isArray();
    }

    /** A field that is declared as an array is taken to be hashed by its elements. */
    private static Collection<?> elementsOf(FieldSlot slot, Object owner) {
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
                            : maybeLocal(key, DEPTH, false);
            if (local != null) {
                throw new ValueException(value.getClass().getName() + " keeps the identity hash code of a "
                        + local.getClass().getTypeName() + ", which may hash differently in another process. Use a"
                        + " HashMap or HashSet, and work out hash codes when they are asked for");
            }
        }
    }

    /** What the value's hash may depend on, and would hash otherwise in a copy. */
    private @Nullable Object maybeLocal(@Nullable Object value, int depth, boolean inConstant) {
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
        if (inConstant && type.isHidden() && Constants.maybeOwner(value) == null) {
            return value;
        }
        boolean isConstant = !isMendable && value instanceof Record && Constants.maybeOwner(value) != null;
        for (Object part : partsOf(value)) {
            Object local = maybeLocal(part, depth - 1, inConstant || isConstant);
            if (local != null) {
                return local;
            }
        }
        return null;
    }

    /**
     * Whether a value that has just been read hashes by an identity hash code that is not the writer's. A constant can: this process
     * may have hashed it before it was assigned, or have put it in another static field first.
     *
     * @param written the writer's identity hash code, or zero if the graph lacks that
     */
    public static boolean hashesOtherwise(Object value, int written) {
        return written == 0
                ? IdentityHashes.differsByProcess(value)
                : System.identityHashCode(value) != written
                        && HashUse.of(value.getClass()).byIdentity();
    }

    @Nullable
    Object maybeHashedAmong(Object holder, Set<Object> among) {
        return maybeAnyAmong(keys.apply(holder), among, DEPTH);
    }

    /** One of those objects that the value's hash may depend on. */
    public static @Nullable Object maybeAmong(@Nullable Object value, Set<Object> among, int depth) {
        if (value == null || depth == 0) {
            return null;
        }
        return among.contains(value) ? value : maybeAnyAmong(partsOf(value), among, depth - 1);
    }

    private static @Nullable Object maybeAnyAmong(Collection<?> values, Set<Object> among, int depth) {
        for (Object value : values) {
            Object found = maybeAmong(value, among, depth);
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    /** What the value's hash is made from. */
    public static Collection<?> partsOf(Object value) {
        return switch (value) {
            case Enum<?> _ -> List.of();
            case Collection<?> elements when Classes.isJdk(value.getClass()) -> elements;
            case Map<?, ?> map when Classes.isJdk(value.getClass()) -> map.entrySet();
            case Map.Entry<?, ?> entry
            when Classes.isJdk(value.getClass()) -> Arrays.asList(entry.getKey(), entry.getValue());
            case Optional<?> optional -> optional.stream().toList();
            case Record _ when HashedFields.hasDerivedHash(value) -> HashedFields.valuesOf(value);
            default ->
                HashedFields.of(value.getClass()).stream()
                        .flatMap(slot -> elementsOf(slot, value).stream())
                        .toList();
        };
    }
}
