package dev.weft.objects.lines;

import dev.weft.spi.SharedClasses;
import dev.weft.thread.api.Threads;
import dev.weft.thread.jvm.ThreadLocals;
import dev.weft.thread.state.Frame;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a logger would have read of the thread that put a line off.
 *
 * @param thread its name, or its logical thread's ID if it has none yet
 * @param values those of the loader's {@link Kind}s, or none if the thread has used no thread-local
 */
record LogContext(Object thread, Class<?> caller, List<@Nullable Object> values) {
    /** In pieces, or the agent's build would rename it along with the runtime's own. */
    private static final String MDC = String.join(".", "org", "slf4j", "MDC");

    /** A library's context, which it keeps in a thread-local. */
    private interface Kind {
        @Nullable
        Object get() throws Throwable;

        /** Closing the result leaves the thread with no such context. */
        AutoCloseable set(Object value) throws Throwable;
    }

    private static final ClassValue<List<Kind>> KINDS = new ClassValue<>() {
        @Override
        protected List<Kind> computeValue(Class<?> caller) {
            ClassLoader loader = caller.getClassLoader();
            List<Kind> kinds = new ArrayList<>();
            addMap(kinds, loader, MDC, "getCopyOfContextMap", "setContextMap", "clear");
            addMap(kinds, loader, "org.apache.logging.log4j.ThreadContext", "getContext", "putAll", "clearMap");
            addTrace(kinds, loader);
            return kinds;
        }
    };

    static LogContext capture(Threads threads, Frame frame, Class<?> caller) {
        String name = Thread.currentThread().getName();
        return new LogContext(
                name.isEmpty() ? frame.segment.id : name,
                caller,
                ThreadLocals.areInUse() ? threads.aside(() -> current(caller)) : List.of());
    }

    private static List<@Nullable Object> current(Class<?> caller) {
        List<@Nullable Object> values = new ArrayList<>();
        try {
            for (Kind kind : KINDS.get(caller)) {
                values.add(kind.get());
            }
        } catch (Throwable thrown) {
            throw SharedClasses.rethrow(thrown);
        }
        return values;
    }

    /** Runs the line on the calling thread, which has no context of its own. */
    void run(Runnable line) {
        Thread runner = Thread.currentThread();
        String ownName = runner.getName();
        runner.setName(thread instanceof String name ? name : "weft-" + thread);
        runner.setContextClassLoader(caller.getClassLoader());
        try {
            runFrom(0, line);
        } catch (Throwable thrown) {
            throw SharedClasses.rethrow(thrown);
        } finally {
            runner.setName(ownName);
        }
    }

    private void runFrom(int kind, Runnable line) throws Throwable {
        if (kind == values.size()) {
            line.run();
            return;
        }
        Object value = values.get(kind);
        try (var _ = value == null ? null : KINDS.get(caller).get(kind).set(value)) {
            runFrom(kind + 1, line);
        }
    }

    private static void addMap(
            List<Kind> kinds, ClassLoader loader, String name, String getter, String setter, String clearer) {
        try {
            Class<?> type = Class.forName(name, false, loader);
            MethodHandles.Lookup lookup = MethodHandles.publicLookup().in(type);
            MethodHandle get = lookup.findStatic(type, getter, MethodType.methodType(Map.class));
            MethodHandle set = lookup.findStatic(type, setter, MethodType.methodType(void.class, Map.class));
            MethodHandle clear = lookup.findStatic(type, clearer, MethodType.methodType(void.class));
            kinds.add(new Kind() {
                @Override
                public @Nullable Object get() throws Throwable {
                    return get.invoke();
                }

                @Override
                public AutoCloseable set(Object value) throws Throwable {
                    set.invoke(value);
                    return () -> {
                        try {
                            clear.invoke();
                        } catch (Throwable thrown) {
                            throw SharedClasses.rethrow(thrown);
                        }
                    };
                }
            });
        } catch (ReflectiveOperationException _) {
            // The application does not have that library.
        }
    }

    private static void addTrace(List<Kind> kinds, ClassLoader loader) {
        try {
            Class<?> type = Class.forName("io.opentelemetry.context.Context", false, loader);
            MethodHandles.Lookup lookup = MethodHandles.publicLookup().in(type);
            MethodHandle current = lookup.unreflect(type.getMethod("current"));
            MethodHandle makeCurrent = lookup.unreflect(type.getMethod("makeCurrent"));
            kinds.add(new Kind() {
                @Override
                public @Nullable Object get() throws Throwable {
                    return current.invoke();
                }

                @Override
                public AutoCloseable set(Object value) throws Throwable {
                    return (AutoCloseable) makeCurrent.invoke(value);
                }
            });
        } catch (ReflectiveOperationException _) {
            // The application does not have that library.
        }
    }
}
