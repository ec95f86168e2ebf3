package dev.weft.values.object;

import dev.weft.values.format.ValueException;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * A library's own set or map is copied as it lies, with the hashes and the order of the classes that saved it. This finds one that
 * a change of its keys' classes has broken. A key that was lost under the same classes is no reason to refuse anything.
 */
public final class StaleTables {
    private static final ClassValue<Boolean> KEEPS_ORDER = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return isTable(type)
                    && SerialHooks.writesItself(type)
                    && Fields.of(type).stream()
                            .anyMatch(field -> !Classes.isJdk(field.getDeclaringClass())
                                    && (field.getType().isArray() || List.class.isAssignableFrom(field.getType())));
        }
    };

    private StaleTables() {}

    /** Whether it is a set or a map, and does not leave its keys to the JDK. */
    public static boolean isTable(Class<?> type) {
        return !Classes.isJdk(type) && Classes.isAny(type, Map.class, Set.class) && !ContentsCheck.isShared(type);
    }

    /** Whether its order may be that of an enum's constants, which no saved layout has. */
    public static boolean mayKeepOrder(Object value) {
        return value instanceof SortedSet && KEEPS_ORDER.get(value.getClass());
    }

    /** Null if the table finds each key that depends on one of the changed classes, or on the order of an enum. */
    public static @Nullable ValueException maybeBroken(Object table, Set<Class<?>> changed) {
        try {
            boolean byOrdinal = mayKeepOrder(table) && hasFixedOrder((SortedSet<?>) table);
            Collection<?> keys = table instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) table;
            for (Object key : keys) {
                if (((byOrdinal && key instanceof Enum) || dependsOn(key, changed, StoredHashCheck.DEPTH))
                        && !keys.contains(key)) {
                    return new ValueException("a " + table.getClass().getName() + " does not find its key, a "
                            + key.getClass().getName()
                            + ", since that hashes or sorts otherwise than when it was saved. Put the"
                            + " class back as it was, and first move the keys to one of the JDK's collections");
                }
            }
        } catch (RuntimeException _) {
            // A collection need not let itself be listed or searched.
        }
        return null;
    }

    private static boolean hasFixedOrder(SortedSet<?> set) {
        return set.comparator() == null
                || Fields.of(set.comparator().getClass()).stream()
                        .allMatch(field -> Modifier.isTransient(field.getModifiers()));
    }

    private static boolean dependsOn(@Nullable Object key, Set<Class<?>> changed, int depth) {
        return key != null
                && depth > 0
                && !changed.isEmpty()
                && (changed.contains(key.getClass())
                        || StoredHashCheck.partsOf(key).stream().anyMatch(part -> dependsOn(part, changed, depth - 1)));
    }
}
