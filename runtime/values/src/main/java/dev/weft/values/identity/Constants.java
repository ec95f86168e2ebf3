package dev.weft.values.identity;

import dev.weft.values.reflect.Classes;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Knows which class holds an object in a static final field. Woven class initialisers report each such object, since
 * there is no other way to get from an object to a field that refers to it.
 */
public final class Constants {
    private static final ClassValue<Constants> BY_CLASS = new ClassValue<>() {
        @Override
        protected Constants computeValue(Class<?> type) {
            return new Constants();
        }
    };

    /** The class that declares each constant. Replaced, never changed. */
    private volatile IdentityHashMap<Object, Class<?>> owners = new IdentityHashMap<>();

    private Constants() {}

    /** The constants that are of exactly this class. */
    public static Constants of(Class<?> type) {
        return BY_CLASS.get(type);
    }

    /** A class's initialiser is putting the value in one of its static final fields. */
    public static void announce(@Nullable Object value, Class<?> owner) {
        if (value != null && mayBeConstant(value)) {
            of(value.getClass()).add(value, owner);
        }
    }

    static boolean mayBeConstant(Object value) {
        return !value.getClass().isArray() && (value.getClass() == Object.class || !Classes.isJdk(value.getClass()));
    }

    /** The class that first announced the value. */
    public static @Nullable Class<?> maybeOwner(Object value) {
        IdentityHashMap<Object, Class<?>> known = of(value.getClass()).owners;
        return known.isEmpty() ? null : known.get(value);
    }

    public boolean isEmpty() {
        return owners.isEmpty();
    }

    private synchronized void add(Object value, Class<?> owner) {
        IdentityHashMap<Object, Class<?>> more = new IdentityHashMap<>(owners);
        more.putIfAbsent(value, owner);
        owners = more;
    }
}
