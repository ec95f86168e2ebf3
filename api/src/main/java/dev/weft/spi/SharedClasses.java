package dev.weft.spi;

import dev.weft.RefusedError;
import dev.weft.Shared;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;

/** What every backend demands of a shared class, and says when it is missing. */
public final class SharedClasses {
    private SharedClasses() {}

    /** The accessible no-argument constructor of a class that {@link dev.weft.Weft#get} may be given. */
    public static <T> Constructor<T> constructor(Class<T> type) {
        String name = type.getName();
        if (!type.isAnnotationPresent(Shared.class)) {
            throw new RefusedError(name + " is not a shared class. Annotate it with @Shared.");
        }
        if (Modifier.isAbstract(type.getModifiers()) || type.isRecord() || type.isEnum()) {
            throw new RefusedError(name + " is abstract, an interface, a record or an enum, so Weft cannot make its"
                    + " objects. Use a concrete class that has @Shared.");
        }
        try {
            Constructor<T> constructor = type.getDeclaredConstructor();
            constructor.setAccessible(true);
            var _ = Callbacks.of(type);
            return constructor;
        } catch (NoSuchMethodException e) {
            throw new RefusedError(name + " has no no-argument constructor, which Weft.get needs. Add one (and make a"
                    + " nested class static), and pass initial values to a method.");
        }
    }

    /** The error for an object that did not come from {@link dev.weft.Weft#get}. */
    public static IllegalArgumentException notShared(Object value) {
        return new IllegalArgumentException(
                "this " + value.getClass().getName() + " is not a shared object; those come from Weft.get");
    }

    /** Throws what application code threw, checked or not. Declared to return so that callers can end with it. */
    @SuppressWarnings("unchecked")
    public static <T extends Throwable> RuntimeException rethrow(Throwable thrown) throws T {
        throw (T) thrown;
    }
}
