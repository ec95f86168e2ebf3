package dev.weft.values;

import java.io.Serializable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a few classes need besides a copy of their fields. */
interface Quirk {
    /** May replace the values of the reference fields, or refuse the object. */
    default void beforeWrite(Object value, @Nullable Object[] parts) {}

    default void afterFill(Object value) {}

    static @Nullable Quirk maybeOf(Class<?> type, Slot[] references) {
        if (Throwable.class.isAssignableFrom(type)) {
            return new Thrown(indexOf(references, "stackTrace"), indexOf(references, "detailMessage"));
        }
        if (type.getName().startsWith("java.util.Collections$")
                && type.getName().endsWith("SetFromMap")) {
            return new SetFromMap(Slot.of(type, "m"), Slot.of(type, "s"));
        }
        boolean hashes = Refusals.isAny(type, Map.class, Collection.class)
                && !Refusals.isAny(type, List.class, Queue.class, SortedMap.class, SortedSet.class)
                && Arrays.stream(references)
                        .anyMatch(slot -> slot.field.getType().isArray());
        return hashes && serialisesItself(type) ? new OwnHashTable() : null;
    }

    /** Whether {@code transient} marks data here. A library's collection passes the habit on to its inner views. */
    static boolean savesTransients(Class<?> type) {
        boolean inner = type.isMemberClass() && !Modifier.isStatic(type.getModifiers());
        return serialisesItself(type) || (inner && Refusals.isAny(type, Map.class, Collection.class));
    }

    /**
     * Whether a library's class has serialisation code of its own. In such a class {@code transient} marks the data
     * that this code writes, not data to leave out, so skipping those fields would empty the object.
     */
    private static boolean serialisesItself(Class<?> type) {
        if (!Serializable.class.isAssignableFrom(type) || Throwable.class.isAssignableFrom(type)) {
            return false;
        }
        for (Class<?> level = type; !Internals.isJdk(level); level = level.getSuperclass()) {
            for (Method method : level.getDeclaredMethods()) {
                if (List.of("writeObject", "writeReplace", "writeExternal").contains(method.getName())) {
                    return true;
                }
            }
        }
        return false;
    }

    private static int indexOf(Slot[] references, String name) {
        int index = 0;
        while (references[index].field.getDeclaringClass() != Throwable.class
                || !references[index].field.getName().equals(name)) {
            index++;
        }
        return index;
    }

    /** The JVM works out a stack trace, and a NullPointerException's message, only when they are asked for. */
    record Thrown(int stackTrace, int message) implements Quirk {
        @Override
        public void beforeWrite(Object value, @Nullable Object[] parts) {
            parts[stackTrace] = ((Throwable) value).getStackTrace();
            if (value.getClass() == NullPointerException.class) {
                parts[message] = ((Throwable) value).getMessage();
            }
        }
    }

    /** It keeps its map's key set in a transient field. */
    record SetFromMap(Slot map, Slot keys) implements Quirk {
        @Override
        public void afterFill(Object value) {
            keys.set(value, ((Map<?, ?>) map.require(value)).keySet());
        }
    }

    /** A library's own table is copied as it lies, which is right only if its keys hash alike in every process. */
    record OwnHashTable() implements Quirk {
        @Override
        public void beforeWrite(Object value, @Nullable Object[] parts) {
            for (Object key : value instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) value) {
                if (key != null
                        && !(key instanceof String || key instanceof UUID)
                        && Primitive.ofBox(key.getClass()) == Primitive.NONE) {
                    throw new Unfit(value.getClass().getName() + " is a hash table of its own make, and its "
                            + key.getClass().getName() + " keys may hash differently in another process. Use a"
                            + " HashMap or HashSet");
                }
            }
        }
    }
}
