package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.spi.SharedClasses;
import dev.weft.thread.Frame;
import dev.weft.values.Fields;
import dev.weft.values.WeakIdentityMap;
import java.lang.invoke.MethodHandle;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
 * The code that bodies hand to other threads, and that may lead into their state without using {@code this}.
 *
 * <p>A task runs outside any frame, so that it neither holds the object in place nor saves a monitor holder's unreleased
 * writes. Once it has outlasted the call that gave it, the body is saved when the task ends, and whenever {@link
 * Outsiders} says. A lambda is wrapped for that. An object of a class keeps its identity, and its method checks in.
 */
final class Tasks {
    private static final ThreadLocal<@Nullable Run> CURRENT = new ThreadLocal<>();
    private static final WeakIdentityMap<Optional<Errand>> GIVEN = new WeakIdentityMap<>();
    private static final Set<Class<?>> GIVEN_CLASSES = ConcurrentHashMap.newKeySet();

    /** Spares a process without tasks the look-ups. Whoever runs a task has seen it set. */
    private static boolean any;

    /** {@code holdsParts} is false if the task can reach state only through statics and a body's methods. */
    private record Errand(Identity giver, Frame call, long fields, boolean holdsParts, int replacements) {}

    private static final class Run {
        final Object task;
        final @Nullable Errand errand;
        final Reach reach = new Reach();

        /** It has been told that its parts were replaced. Its handlers must be able to say so. */
        boolean refused;

        /** The giver's parts when they were first asked for. */
        @Nullable
        Set<Object> parts;

        Run(Object task, @Nullable Errand errand) {
            this.task = task;
            this.errand = errand;
        }
    }

    private interface Work {
        @Nullable
        Object run() throws Throwable;
    }

    private Tasks() {}

    /** Returns what to run in place of the task, which is the task itself unless it {@code mayWrap} a lambda. */
    static @Nullable Object give(@Nullable Object task, boolean mayWrap) {
        if (!Outsiders.any && ObjectSpace.frame() == null) {
            return task;
        }
        if (task == null
                || task.getClass().getClassLoader() == null
                || task instanceof Wrapper
                || task instanceof SharedObject) {
            return task;
        }
        any = true;
        Errand errand = errand(task);
        if (task.getClass().isHidden() || isCallback(task)) {
            return mayWrap ? wrap(task, errand) : task;
        }
        GIVEN.put(task, Optional.ofNullable(errand));
        GIVEN_CLASSES.add(task.getClass());
        return task;
    }

    /** Null if the task can have nothing of a body but what has escaped. */
    private static @Nullable Errand errand(Object task) {
        List<Object> held = held(task);
        boolean holdsParts = !held.stream().allMatch(Immutables::isAtom);
        Frame frame = ObjectSpace.frame();
        if (frame == null) {
            Run run = CURRENT.get();
            return run == null || !holdsParts ? null : run.errand;
        }
        if (!holdsParts
                && held.stream().map(Identity::of).noneMatch(shared -> shared != null && shared.mayBeLive())
                && frame.reach == null) {
            return null;
        }
        Identity giver = Bodies.identityIn(frame);
        ObjectSpace.current().escapes.tie(giver);
        return new Errand(
                giver,
                frame,
                frame.lend(),
                holdsParts,
                giver.loosen().replacements.get());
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
        if (!any || !GIVEN_CLASSES.contains(task.getClass())) {
            return false;
        }
        Run run = CURRENT.get();
        return (run == null || run.task != task) && GIVEN.get(task) != null;
    }

    static @Nullable Object perform(Object task, MethodHandle method) throws Throwable {
        return perform(task, Objects.requireNonNull(GIVEN.get(task)).orElse(null), () -> method.invoke(task));
    }

    private static @Nullable Object perform(Object task, @Nullable Errand errand, Work work) throws Throwable {
        Run outer = CURRENT.get();
        Run run = new Run(task, errand);
        CURRENT.set(run);
        count(errand, 1);
        try (AutoCloseable _ = () -> end(run, outer)) {
            return work.run();
        }
    }

    private static void count(@Nullable Errand errand, int change) {
        if (errand != null) {
            errand.giver.loosen().running.addAndGet(change);
            errand.giver.loosen().holding.addAndGet(errand.holdsParts ? change : 0);
        }
    }

    private static void end(Run run, @Nullable Run outer) {
        CURRENT.set(outer);
        count(run.errand, -1);
        Outsiders.guarded(() -> save(run, 0));
        Outsiders.checkNoted();
    }

    static @Nullable Reach reach() {
        Run run = any ? CURRENT.get() : null;
        return run == null || run.errand == null ? null : run.reach;
    }

    /** Whether the value is a part of the body whose task the thread runs. */
    static boolean isGivers(Object value) {
        Run run = any ? CURRENT.get() : null;
        if (run == null || run.errand == null || !run.errand.holdsParts || run.errand.giver.body == null) {
            return false;
        }
        if (run.parts == null) {
            run.parts = ObjectSpace.current().escapes.partsOf(run.errand.giver);
        }
        return run.parts.contains(value);
    }

    /** Saves what the calling thread's task has changed so far, if it is in one. */
    static void checkpoint() {
        Run run = any ? CURRENT.get() : null;
        if (run != null) {
            CURRENT.set(null); // what saving reaches is not the task's
            try {
                save(run, 1);
            } finally {
                CURRENT.set(run);
            }
        }
    }

    /** {@code own} is how many of the giver's running tasks are this one. */
    private static void save(Run run, int own) {
        ObjectSpace space = ObjectSpace.installed();
        Errand errand = run.errand;
        if (space == null || errand == null) {
            return;
        }
        if (!errand.call.hasTakenBack()) {
            // The call's own last save covers the body, and a constructor may be waiting for its task.
            run.reach.roots.forEach((root, route) -> space.escapes.suspects.add(errand.giver, root, route));
            return;
        }
        boolean alone = errand.giver.loosen().running.get() == own;
        space.escapes.settle(errand.giver, null, run.reach, errand.holdsParts);
        run.reach.forgetEntries();
        if (errand.holdsParts) {
            if (!run.refused
                    && errand.replacements != errand.giver.loosen().replacements.get()) {
                run.refused = true;
                throw new RefusedError("A task of " + errand.giver.ref + " may hold a part of its state that was"
                        + " replaced when another thread's writes were undone, so a change to it cannot be saved. Let the"
                        + " task call the object's methods, or keep the part in a final field.");
            }
            try {
                space.escapes.save(
                        errand.giver, alone ? errand.fields : 0, run.task, null, "a task that it had started");
            } catch (RefusedError | RuntimeException e) {
                // Other tasks may have upset the encoding, and the last of them saves for all.
                if (alone || !errand.giver.mayBeLive()) {
                    throw e;
                }
            }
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
    private static Object wrap(Object task, @Nullable Errand errand) {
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
    private record Wrapper(Object task, @Nullable Errand errand)
            implements Runnable, Callable<Object>, Supplier<Object> {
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

        private @Nullable Object run(Work work) {
            try {
                return perform(task, errand, work);
            } catch (Throwable e) {
                throw SharedClasses.rethrow(e);
            }
        }
    }
}
