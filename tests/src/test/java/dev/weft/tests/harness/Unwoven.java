package dev.weft.tests.harness;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;

/** Makes calls that no hook sees. They stand for whatever is missing from one of the weaver's lists. */
public final class Unwoven {
    private Unwoven() {}

    /** The proxy is asked for by reflection, so the weaver does not get to watch it. */
    public static <T> T proxy(Class<T> type, MethodHandle target) {
        try {
            return type.cast(MethodHandleProxies.class
                    .getMethod("asInterfaceInstance", Class.class, MethodHandle.class)
                    .invoke(null, type, target));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
