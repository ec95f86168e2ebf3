package dev.weft.cli.admin;

import dev.weft.RefusedError;
import dev.weft.thread.api.Threads;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/** Keeps code that is only being checked from reaching the cluster. Loading an object runs such code, as initialisers. */
final class Quarantine {
    /** The methods of {@link Threads} that stay within this process. Every other is refused. */
    private static final Set<String> LOCAL = Set.of(
            "aside",
            "checkpoint",
            "current",
            "expose",
            "frame",
            "groupsForTask",
            "holds",
            "holdsAny",
            "isOutside",
            "leave",
            "locking",
            "pin",
            "poll",
            "pollInHandler",
            "timerMillis",
            "visit");

    private final AtomicBoolean refused = new AtomicBoolean();

    Threads around(Threads runtime) {
        return (Threads) Proxy.newProxyInstance(
                Threads.class.getClassLoader(), new Class<?>[] {Threads.class}, (_, method, arguments) -> {
                    if (!LOCAL.contains(method.getName())) {
                        refused.set(true);
                        throw new RefusedError("code that is only being checked cannot use the cluster");
                    }
                    try {
                        return method.invoke(runtime, arguments);
                    } catch (InvocationTargetException e) {
                        throw Objects.requireNonNull(e.getCause());
                    }
                });
    }

    /** Whether anything was refused since this was last asked. The code may have caught the error. */
    boolean takeRefusal() {
        return refused.getAndSet(false);
    }
}
