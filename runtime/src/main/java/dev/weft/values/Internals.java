package dev.weft.values;

import dev.weft.RefusedError;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The one door into the JDK: a lookup that may set any field, and allocation without a constructor. With these every
 * object, a record or lambda too, can exist before its contents do, which is what makes all cycles readable.
 */
final class Internals {
    static final MethodHandles.Lookup LOOKUP = trustedLookup();

    private Internals() {}

    private static MethodHandles.Lookup trustedLookup() {
        try {
            Field field = MethodHandles.Lookup.class.getDeclaredField("IMPL_LOOKUP");
            if (!field.trySetAccessible()) {
                throw new RefusedError("Weft cannot copy values in this JVM. Start it with Weft's -javaagent, or with"
                        + " --add-opens java.base/java.lang.invoke=ALL-UNNAMED");
            }
            return (MethodHandles.Lookup) field.get(null);
        } catch (ReflectiveOperationException e) {
            throw unchecked(e);
        }
    }

    /** Makes objects of a class with every field at its default. */
    static Supplier<Object> blanks(Class<?> type) {
        return () -> Memory.blank(type);
    }

    /** A method of the JDK's internal Unsafe, bound to its instance. */
    static MethodHandle unsafe(String name, MethodType type) {
        try {
            Class<?> unsafe = jdkClass("jdk.internal.misc.Unsafe");
            Object instance = LOOKUP.findStatic(unsafe, "getUnsafe", MethodType.methodType(unsafe))
                    .invoke();
            return LOOKUP.findVirtual(unsafe, name, type).bindTo(instance);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    static Class<?> jdkClass(String name) {
        try {
            return Class.forName(name, false, ClassLoader.getPlatformClassLoader());
        } catch (ClassNotFoundException e) {
            throw unchecked(e);
        }
    }

    /** False if the class cannot be used in this process, as a client's own may not on a node. */
    static boolean initialise(Class<?> type) {
        try {
            Class.forName(type.getName(), true, type.getClassLoader());
            return true;
        } catch (ClassNotFoundException | LinkageError e) {
            return false;
        }
    }

    static boolean isJdk(Class<?> type) {
        ClassLoader loader = type.getClassLoader();
        return loader == null
                || loader == ClassLoader.getPlatformClassLoader()
                || (type.getModule().isNamed() && type.getModule().getName().startsWith("jdk."));
    }

    /** The instance fields of a class and its superclasses, those of superclasses first. */
    static List<Field> fields(Class<?> type) {
        List<Field> fields = type.getSuperclass() == null ? new ArrayList<>() : fields(type.getSuperclass());
        for (Field field : type.getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers())) {
                fields.add(field);
            }
        }
        return fields;
    }

    /** Throws an error as it is; gives anything else a form that can be thrown. */
    static RuntimeException unchecked(Throwable thrown) {
        if (thrown instanceof Error error) {
            throw error;
        }
        return thrown instanceof RuntimeException e ? e : new IllegalStateException(thrown);
    }
}
