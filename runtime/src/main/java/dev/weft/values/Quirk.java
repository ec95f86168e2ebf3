package dev.weft.values;

import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Map;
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
        return KeptHashes.maybeOf(type, references);
    }

    /** Whether {@code transient} marks data here. A library's collection passes the habit on to its entries and inner views. */
    static boolean savesTransients(Class<?> type) {
        boolean inner = type.isMemberClass() && !Modifier.isStatic(type.getModifiers());
        return SerialHooks.writesItself(type)
                || Map.Entry.class.isAssignableFrom(type)
                || (inner && Refusals.isAny(type, Map.class, Collection.class));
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
}
