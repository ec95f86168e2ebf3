package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.spi.SharedClasses;
import dev.weft.thread.Frame;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TimerTask;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes code that is handed to another thread run as an {@link Errand}. A lambda is wrapped for that. An object of a class
 * keeps its identity, and its method checks in.
 */
final class Tasks {
    private static final WeakIdentityMap<Errand> GIVEN = new WeakIdentityMap<>();
    private static final Set<Class<?>> GIVEN_CLASSES = ConcurrentHashMap.newKeySet();

    /** Spares a process without tasks the look-ups. Whoever runs a task has seen it set. */
    private static boolean any;

    /** Whether code has ever come to a method that may start a parallel stream. */
    static boolean anyForks;

    private Tasks() {}

    /** Returns what to run in place of the task, which is the task itself unless it {@code mayWrap} a lambda. */
    static @Nullable Object give(@Nullable Object task, boolean mayWrap) {
        ObjectSpace space = ObjectSpace.installed();
        if (space == null
                || task == null
                || (task.getClass().getClassLoader() == null && !isFunction(task))
                || task instanceof Wrapper
                || task instanceof SharedObject) {
            return task;
        }
        any = true;
        Frame frame = space.threads.frame();
        List<Object> held = frame == null ? List.of() : held(task);
        boolean holdsParts = !held.stream().allMatch(Immutables::isAtom);
        if (frame != null
                && (holdsParts || held.stream().map(Identity::of).anyMatch(it -> it != null && it.mayBeLive()))) {
            tie(Bodies.identityIn(frame));
        }
        // One that works for nobody says so, since the thread that runs it may be a worker that a holder started.
        Errand errand = Objects.requireNonNullElse(Errand.ofTask(space, holdsParts), Errand.FOR_NOBODY);
        if (isFunction(task) || isCallback(task)) {
            return mayWrap ? wrap(task, errand) : task;
        }
        GIVEN.put(task, errand);
        GIVEN_CLASSES.add(task.getClass());
        return task;
    }

    /** As {@link #give}, for a task that gets a new thread. No holder's worker can run it, so it need not disown one. */
    static @Nullable Object giveToNewThread(@Nullable Object task) {
        ObjectSpace space = ObjectSpace.installed();
        boolean forNobody = space == null || (space.threads.frame() == null && Errand.ofTask(space, false) == null);
        return forNobody && (task == null || !awaits(task)) ? task : give(task, true);
    }

    /** A lambda, also one that the JDK has composed, or a proxy. It has no woven method that could check in. */
    private static boolean isFunction(Object task) {
        return task.getClass().isHidden() || Proxy.isProxyClass(task.getClass());
    }

    /** The body gives code to another thread. */
    static void tie(Identity giver) {
        giver.spawned = true;
        Outsiders.any = true;
        Parts.watch(giver);
    }

    /** Returns what to give a stream in place of the function, which has that interface. */
    static Object step(Class<?> type, Object function) {
        ObjectSpace space = ObjectSpace.installed();
        Errand errand = space == null ? null : Errand.ofStep(space);
        if (errand == null) {
            return function;
        }
        return Proxy.newProxyInstance(
                Tasks.class.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> errand.run(function, () -> {
                    try {
                        return method.invoke(function, arguments);
                    } catch (InvocationTargetException e) {
                        throw Objects.requireNonNull(e.getCause());
                    }
                }));
    }

    /** An object that can only be a stage of a future, which has no method that checks in, nor a use for identity. */
    private static boolean isCallback(Object task) {
        return !(task instanceof Runnable || task instanceof Callable || task instanceof Supplier)
                && Stream.of(Function.class, BiFunction.class, Consumer.class, BiConsumer.class)
                                .filter(type -> type.isInstance(task))
                                .count()
                        == 1;
    }

    private static List<Object> held(Object task) {
        return Fields.of(task.getClass()).stream()
                .filter(field -> field.getDeclaringClass().getClassLoader() != null)
                .<Object>map(field -> Fields.read(field, task))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Whether the task's method must run through {@link #perform}. */
    static boolean awaits(Object task) {
        return any && GIVEN_CLASSES.contains(task.getClass()) && !Errand.isRunning(task) && GIVEN.get(task) != null;
    }

    static @Nullable Object perform(Object task, MethodHandle method) throws Throwable {
        Errand errand = GIVEN.get(task);
        if (errand == null) {
            return method.invoke(task);
        }
        try {
            return errand.run(task, () -> method.invoke(task));
        } catch (RefusedError | ThreadFailedError e) {
            // A timer reports no outcome, and an error would end it for everyone. So only this task stops.
            if (task instanceof TimerTask timed
                    && errand.isUndone()
                    && Thread.currentThread().getClass().getName().equals("java.util.TimerThread")) {
                timed.cancel();
                return null;
            }
            throw e;
        }
    }

    /** What a JDK executor has in its queue for the task, or else the task. */
    static Runnable queued(Runnable task, Collection<Runnable> queue) {
        return !any
                ? task
                : queue.stream()
                        .filter(entry -> unwrap(entry) == task)
                        .findFirst()
                        .orElse(task);
    }

    static Runnable unwrap(Runnable entry) {
        return entry instanceof Wrapper wrapper ? (Runnable) wrapper.task : entry;
    }

    /** One class cannot be all of these interfaces, since their default methods clash. */
    @SuppressWarnings("unchecked")
    private static Object wrap(Object task, Errand errand) {
        Wrapper wrapper = new Wrapper(task, errand);
        return switch (task) {
            case Function<?, ?> _ ->
                (Function<Object, @Nullable Object>) a -> wrapper.run(() -> ((Function<Object, ?>) task).apply(a));
            case BiFunction<?, ?, ?> _ ->
                (BiFunction<Object, Object, @Nullable Object>)
                        (a, b) -> wrapper.run(() -> ((BiFunction<Object, Object, ?>) task).apply(a, b));
            case Consumer<?> _ -> (Consumer<Object>) a -> wrapper.execute(() -> ((Consumer<Object>) task).accept(a));
            case BiConsumer<?, ?> _ ->
                (BiConsumer<Object, Object>)
                        (a, b) -> wrapper.execute(() -> ((BiConsumer<Object, Object>) task).accept(a, b));
            default -> wrapper;
        };
    }

    /** Whoever takes it calls only the method of the interface that the lambda itself has. */
    private record Wrapper(Object task, Errand errand) implements Runnable, Callable<Object>, Supplier<Object> {
        @Override
        public void run() {
            execute((Runnable) task);
        }

        private void execute(Runnable work) {
            run(() -> {
                work.run();
                return null;
            });
        }

        @Override
        public @Nullable Object call() {
            return run(((Callable<?>) task)::call);
        }

        @Override
        public @Nullable Object get() {
            return run(((Supplier<?>) task)::get);
        }

        private @Nullable Object run(Errand.Work work) {
            try {
                return errand.run(task, work);
            } catch (Throwable e) {
                throw SharedClasses.rethrow(e);
            }
        }
    }
}
