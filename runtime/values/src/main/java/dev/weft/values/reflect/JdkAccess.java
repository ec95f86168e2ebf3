package dev.weft.values.reflect;

import dev.weft.RefusedError;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;

/**
 * The one door into the JDK: a lookup that may set any field, and allocation without a constructor. With these every
 * object, a record or lambda too, can exist before its contents do, which is what makes all cycles readable.
 */
public final class JdkAccess {
    public static final MethodHandles.Lookup LOOKUP = trustedLookup();

    private JdkAccess() {}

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

    /** A method of the JDK's internal Unsafe, bound to its instance. */
    static MethodHandle unsafe(String name, MethodType type) {
        try {
            Class<?> unsafe = Class.forName("jdk.internal.misc.Unsafe");
            Object instance = LOOKUP.findStatic(unsafe, "getUnsafe", MethodType.methodType(unsafe))
                    .invoke();
            return LOOKUP.findVirtual(unsafe, name, type).bindTo(instance);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    /** Throws an error as it is; gives anything else a form that can be thrown. */
    public static RuntimeException unchecked(Throwable thrown) {
        if (thrown instanceof Error error) {
            throw error;
        }
        return thrown instanceof RuntimeException e ? e : new IllegalStateException(thrown);
    }
}
