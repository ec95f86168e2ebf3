package dev.weft.objects.hooks;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.SharedInterfaces;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.Classes;
import java.lang.reflect.Proxy;
import java.util.stream.Stream;

/**
 * Stand-ins that a framework such as Spring makes at run time, as subclasses of shared classes or from their interfaces.
 * They are plain objects, and pass each call on to a shared one.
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
        if (CurrentThreads.maybe() != null
                && (lock instanceof Proxy ? standsForShared(lock) : GENERATED.get(lock.getClass()))) {
            throw new RefusedError(lock.getClass().getName() + " is a proxy for a shared object, and locking it would"
                    + " exclude no other process. Lock the object from Weft.get, or call a synchronized method.");
        }
    }

    /** A handler may find its object only when it is called, so one of the application's interfaces is reason enough. */
    private static boolean standsForShared(Object proxy) {
        return Stream.of(proxy.getClass().getInterfaces())
                .anyMatch(face -> SharedInterfaces.includes(face)
                        && (!Classes.isJdk(face) || leadsToShared(Proxy.getInvocationHandler(proxy), face)));
    }

    private static boolean leadsToShared(Object handler, Class<?> face) {
        boolean[] found = {false};
        Reachable.walk(handler, value -> {
            boolean isShared = Identity.of(value) != null;
            found[0] |= isShared && face.isInstance(value);
            return !found[0] && !isShared;
        });
        return found[0];
    }
}
