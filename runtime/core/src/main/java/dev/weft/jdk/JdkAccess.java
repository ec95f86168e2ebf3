package dev.weft.jdk;

import dev.weft.RefusedError;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;

/** The JDK's trusted lookup, which may call any method and set any field, a record's or a lambda's too. */
public final class JdkAccess {
    public static final MethodHandles.Lookup LOOKUP = trustedLookup();

    private JdkAccess() {}

    private static MethodHandles.Lookup trustedLookup() {
        try {
            Field field = JdkField.TRUSTED_LOOKUP.get();
            if (!field.trySetAccessible()) {
                throw new RefusedError("Weft cannot copy values in this JVM. Start it with Weft's -javaagent, or with"
                        + " --add-opens java.base/java.lang.invoke=ALL-UNNAMED");
            }
            return (MethodHandles.Lookup) field.get(null);
        } catch (ReflectiveOperationException e) {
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
