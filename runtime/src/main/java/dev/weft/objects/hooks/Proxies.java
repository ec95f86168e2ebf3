package dev.weft.objects.hooks;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.objects.shared.CurrentThreads;

/**
 * Subclasses of shared classes that a framework such as Spring makes at run time. Their objects are plain, and pass each
 * call on to a shared object.
 */
final class Proxies {
    private static final ClassValue<Boolean> GENERATED = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return type.isAnnotationPresent(Shared.class)
                    && type.getDeclaredAnnotation(Shared.class) == null
                    && type.getResource("/" + type.getName().replace('.', '/') + ".class") == null;
        }
    };

    private Proxies() {}

    static void refuseAsLock(Object lock) {
        if (CurrentThreads.maybe() != null && GENERATED.get(lock.getClass())) {
            throw new RefusedError(lock.getClass().getName() + " is a proxy for a shared object, and locking it would"
                    + " exclude no other process. Lock the object from Weft.get, or call a synchronized method.");
        }
    }
}
