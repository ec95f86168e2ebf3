package dev.weft.inprocess;

import dev.weft.model.Ref;
import dev.weft.objects.shared.SharedType;
import dev.weft.thread.ThreadRuntime;
import dev.weft.thread.api.Threads;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The failures that a test has asked for. They are put between woven code and the runtime, so a cluster pays nothing. */
final class PlannedFailures {
    enum Moment {
        BEFORE,
        AFTER
    }

    private record Failure(Class<?> type, String call, BiPredicate<Ref, byte[]> isCall, Moment moment) {
        @Override
        public String toString() {
            return moment.name().toLowerCase(Locale.ROOT) + " " + call;
        }
    }

    /** The methods of {@link Threads} by which a thread comes into an object. */
    private static final Set<String> ENTRIES = Set.of("call", "callLast", "enter", "delete");

    /** One run of {@link Threads#atomically}. */
    private static final class Atomically {
        final boolean isOutermost;

        /** What is to follow its commit. */
        @Nullable
        Failure failure;

        Atomically(boolean isOutermost) {
            this.isOutermost = isOutermost;
        }
    }

    private static final ScopedValue<Atomically> INNERMOST = ScopedValue.newInstance();

    private final List<Failure> planned = new ArrayList<>();
    private volatile boolean anyCame;

    void plan(Class<?> type, String method, Moment moment) {
        Failure failure = new Failure(type, type.getName() + "." + method, SharedType.callsOf(type, method), moment);
        synchronized (this) {
            planned.add(failure);
        }
    }

    /** A test whose failure never came has not tested what it says. */
    synchronized void requireNoneLeft() {
        if (!planned.isEmpty()) {
            throw new IllegalStateException("The test asked for failures that never came: " + planned + ". Only a call"
                    + " from outside the object can fail.");
        }
    }

    /** The runtime, with the failures in its calls. */
    Threads inject(ThreadRuntime runtime) {
        return (Threads) Proxy.newProxyInstance(
                Threads.class.getClassLoader(), new Class<?>[] {Threads.class}, (_, method, arguments) -> {
                    if (anyCame && ENTRIES.contains(method.getName())) {
                        runtime.controls().awaitUndoing();
                    }
                    if (method.getName().equals("atomically")) {
                        return atomically(runtime, method, arguments);
                    }
                    Failure failure =
                            method.getName().equals("call") || method.getName().equals("callLast")
                                    ? take((Ref) arguments[0], (byte[]) arguments[1])
                                    : null;
                    if (failure == null) {
                        return forward(runtime, method, arguments);
                    }
                    if (failure.moment == Moment.AFTER) {
                        // An atomic method's release is its commit, unless it is part of a larger transaction.
                        if (SharedType.isAtomicCall(failure.type, (byte[]) arguments[1])
                                && INNERMOST.isBound()
                                && INNERMOST.get().isOutermost) {
                            INNERMOST.get().failure = failure;
                            return forward(runtime, method, arguments);
                        }
                        // Never as a last call, which would commit the larger transaction.
                        var _ = runtime.call((Ref) arguments[0], (byte[]) arguments[1]);
                    }
                    throw fail(runtime, failure);
                });
    }

    private static @Nullable Object atomically(ThreadRuntime runtime, Method method, Object[] arguments)
            throws Throwable {
        Atomically run = new Atomically(runtime.transaction() == null);
        Object result;
        try {
            result = ScopedValue.where(INNERMOST, run).call(() -> forward(runtime, method, arguments));
        } catch (Throwable thrown) {
            throw run.failure == null ? thrown : fail(runtime, run.failure);
        }
        if (run.failure != null) {
            throw fail(runtime, run.failure);
        }
        return result;
    }

    private static Throwable fail(ThreadRuntime runtime, Failure failure) {
        if (failure.moment == Moment.AFTER) {
            runtime.expose(); // its release is saved first
        }
        return runtime.controls().fail("the test failed it " + failure);
    }

    private static @Nullable Object forward(Threads runtime, Method method, Object @Nullable [] arguments)
            throws Throwable {
        try {
            return method.invoke(runtime, arguments);
        } catch (InvocationTargetException e) {
            throw Objects.requireNonNull(e.getCause());
        }
    }

    private synchronized @Nullable Failure take(Ref target, byte[] request) {
        for (int i = 0; i < planned.size(); i++) {
            if (planned.get(i).isCall.test(target, request)) {
                anyCame = true;
                return planned.remove(i);
            }
        }
        return null;
    }
}
