package dev.weft.objects.hooks;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.SharedInterfaces;
import dev.weft.thread.jvm.ThreadLocals;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.Classes;
import java.lang.reflect.Proxy;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /** The proxies that the thread has locked, and that were not known to stand for a shared object. */
    private static final ThreadLocal<@Nullable Locked> LOCKED = new ThreadLocal<>();

    /** Only a thread that has set it needs to see that. */
    private static boolean anyLocked;

    private record Locked(Class<?> proxy, @Nullable Locked outer) {}

    private Proxies() {}

    /** Refuses the lock of a proxy that is known to stand for a shared object. */
    static void locking(Object lock) {
        if (CurrentThreads.maybe() != null
                && (lock instanceof Proxy ? standsForShared(lock) : GENERATED.get(lock.getClass()))) {
            throw refusal(lock.getClass());
        }
    }

    static void locked(Proxy proxy) {
        anyLocked = true;
        LOCKED.set(new Locked(proxy.getClass(), LOCKED.get()));
    }

    static void unlocked() {
        Locked innermost = LOCKED.get();
        if (innermost == null || innermost.outer == null) {
            LOCKED.remove();
        } else {
            LOCKED.set(innermost.outer);
        }
    }

    /** A locked proxy may find its object only when it is called. It shows itself by a call on one that has its interface. */
    static void calling(Object shared) {
        if (anyLocked && ThreadLocals.areInUse()) {
            for (Locked locked = LOCKED.get(); locked != null; locked = locked.outer) {
                if (Stream.of(locked.proxy.getInterfaces())
                                .anyMatch(face -> face.isInstance(shared) && SharedInterfaces.includes(face))
                        && !Substitutes.holdsLock(shared)) {
                    throw refusal(locked.proxy);
                }
            }
        }
    }

    private static RefusedError refusal(Class<?> proxy) {
        return new RefusedError(proxy.getName() + " is a proxy for a shared object, and locking it would"
                + " exclude no other process. Lock the object from Weft.get, or call a synchronized method.");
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
