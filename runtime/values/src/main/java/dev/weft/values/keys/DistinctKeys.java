package dev.weft.values.keys;

import dev.weft.Shared;
import dev.weft.values.bytecode.HashUse;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.WeakIdentityMap;
import dev.weft.values.registry.CodecRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the keys of a hash collection that have become equal since they were added. */
public final class DistinctKeys {
    /** How many objects inside a key are looked at before it is taken to be changeable. */
    private static final int MOST_PARTS = 64;

    /** The keys of collections that were loaded with equal ones. To refuse those would refuse every later release. */
    private static final WeakIdentityMap<Boolean> EXCUSED = new WeakIdentityMap<>();

    private DistinctKeys() {}

    public static void excuse(List<@Nullable Object> keys) {
        keys.stream().filter(Objects::nonNull).forEach(key -> EXCUSED.put(key, true));
    }

    public static boolean isExcused(Collection<?> keys) {
        return !EXCUSED.isEmpty() && keys.stream().anyMatch(key -> key != null && EXCUSED.get(key) != null);
    }

    /** The keys are every {@code stride}th part from {@code first} on. */
    public static void require(@Nullable Object[] parts, int first, int stride) {
        Set<@Nullable Object> keys = HashSet.newHashSet(parts.length / stride);
        for (int i = first; i < parts.length; i += stride) {
            Object key = parts[i];
            if ((key == null || EXCUSED.isEmpty() || EXCUSED.get(key) == null) && isDuplicate(key, keys)) {
                throw KeyErrors.keysCollapsed();
            }
        }
    }

    /** A key that cannot be hashed any more loads all the same. */
    private static boolean isDuplicate(@Nullable Object key, Set<@Nullable Object> keys) {
        try {
            return !keys.add(key);
        } catch (ConcurrentModificationException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError _) {
            return false;
        }
    }

    /**
     * Whether a save must look at this key. Final fields may lead to something that changes. But one that they lead to a
     * shared object's own {@code hashCode} is passed over, since that changes with no save here, and a save should make no call.
     */
    public static boolean mayChange(@Nullable Object key, CodecRegistry codecs) {
        if (key == null || key instanceof String || key instanceof Integer || key instanceof Long) {
            return false;
        }
        TypeCodec ofKey = codecs.of(key.getClass());
        if (!ofKey.hasIdentity() || HashUse.of(key.getClass()).byIdentity()) {
            return false;
        }
        if (!ofKey.is(TypeCodec.IMMUTABLE)) {
            return true;
        }
        boolean changes = false;
        ArrayDeque<Object> due = new ArrayDeque<>(List.of(key));
        for (int seen = 0; seen < MOST_PARTS && !due.isEmpty(); seen++) {
            Object value = due.poll();
            TypeCodec codec = codecs.of(value.getClass());
            if (codec.hasIdentity()) {
                changes |= !codec.is(TypeCodec.IMMUTABLE);
                addParts(value, codec, due);
            } else if (value.getClass().isAnnotationPresent(Shared.class)
                    && HashUse.declaresHashCode(value.getClass())) {
                return false;
            }
        }
        return changes || !due.isEmpty();
    }

    private static void addParts(Object value, TypeCodec codec, ArrayDeque<Object> due) {
        if (codec instanceof ObjectCodec object) {
            for (FieldSlot slot : object.references()) {
                Object part = slot.get(value);
                if (part != null) {
                    due.add(part);
                }
            }
        } else if (Classes.isJdk(value.getClass()) && codec.is(TypeCodec.IMMUTABLE)) {
            if (value instanceof Map<?, ?> map) {
                addSome(map.keySet(), due);
                addSome(map.values(), due);
            } else if (value instanceof Collection<?> elements) {
                addSome(elements, due);
            }
        } else if (value instanceof ArrayList<?> || value instanceof HashSet<?>) {
            addSome((Collection<?>) value, due);
        }
    }

    private static void addSome(Collection<?> elements, ArrayDeque<Object> due) {
        elements.stream().filter(Objects::nonNull).limit(MOST_PARTS).forEach(due::add);
    }
}
