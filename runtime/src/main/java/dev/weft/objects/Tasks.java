package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.spi.SharedClasses;
import dev.weft.thread.Frame;
import dev.weft.values.Fields;
import dev.weft.values.WeakIdentityMap;
import java.lang.invoke.MethodHandle;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinWorkerThread;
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

    /** The calls that have started a parallel stream, by their bodies. */
    private static final Map<Frame, Identity> FORKS = Collections.synchronizedMap(new WeakHashMap<>());

    /** For each body, how many of its tasks are running. */
    private static final Map<Identity, Integer> RUNNING = new ConcurrentHashMap<>();

    private record Errand(Identity giver, Frame call) {}

    private static final class Run {
        final Object task;
        final @Nullable Errand errand;

        /** The giver's fields that it has changed since its last save. */
        long changed;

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
        if (!holdsParts && held.stream().map(Identity::of).noneMatch(shared -> shared != null && shared.mayBeLive())) {
            return null;
        }
        Identity giver = Bodies.identityIn(frame);
        tie(giver);
        frame.lend();
        return new Errand(giver, frame);
    }

    /** The body gives code to another thread. */
    static void tie(Identity giver) {
        giver.spawned = true;
        Outsiders.any = true;
        Parts.watch(giver);
    }

    static void fork(Frame frame) {
        Identity giver = Bodies.identityIn(frame);
        Parts.watch(giver);
        frame.lend();
        FORKS.put(frame, giver);
    }

    /** Whether the calling thread works for the body, and so sees to it that its change to these fields is saved. */
    static boolean changing(Identity body, long fields) {
        Run run = any ? CURRENT.get() : null;
        if (run != null && run.errand != null && run.errand.giver == body) {
            run.changed |= fields;
            return true;
        }
        synchronized (FORKS) {
            FORKS.keySet().removeIf(Frame::hasTakenBack);
            return Thread.currentThread() instanceof ForkJoinWorkerThread
                    && FORKS.values().stream().anyMatch(giver -> giver == body);
        }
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
            RUNNING.merge(errand.giver, change, (count, more) -> count + more == 0 ? null : count + more);
        }
    }

    private static void end(Run run, @Nullable Run outer) {
        CURRENT.set(outer);
        count(run.errand, -1);
        save(run, 0);
    }

    /** Saves what the calling thread's task has changed so far, if it is in one. */
    static void checkpoint() {
        Run run = any ? CURRENT.get() : null;
        if (run != null) {
            save(run, 1);
        }
    }

    /** While the giving call runs, its own last save covers the task, and a constructor may be waiting for it. */
    private static void save(Run run, int own) {
        ObjectSpace space = ObjectSpace.installed();
        Errand errand = run.errand;
        long fields = run.changed;
        if (space == null || errand == null || fields == 0) {
            return;
        }
        run.changed = 0;
        boolean alone = RUNNING.getOrDefault(errand.giver, 0) == own;
        try {
            if (!errand.call.hasTakenBack()
                    || space.calls.save(errand.giver, alone ? fields : 0, run.task)
                    || errand.giver.deleted) {
                return;
            }
        } catch (RefusedError | RuntimeException e) {
            if (alone) {
                throw e;
            }
            return; // other tasks have upset the encoding, and the last of them saves for all
        }
        throw new RefusedError("A task changed the state of " + errand.giver.ref + " after the object had moved or been"
                + " loaded afresh, so the change cannot be saved. Let the task call the object's methods.");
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
