package dev.weft.objects.task;

import dev.weft.Action;
import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.jdk.JdkClass;
import dev.weft.loop.SpinLock;
import dev.weft.objects.barrier.KeptCopies;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Constructions;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Immutables;
import dev.weft.thread.api.Threads;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.jvm.ThreadLocals;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Lineage;
import dev.weft.thread.state.TaskGroup.Ties;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.WeakIdentityMap;
import java.io.Serializable;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TimerTask;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Makes code that is handed to another thread run in a {@link TaskScope}. It is wrapped for that, unless whoever takes it may
 * look into it. Such a task keeps its identity, and its method checks in.
 */
public final class Tasks {
    private static final WeakIdentityMap<GivenTask> GIVEN = new WeakIdentityMap<>();
    private static final SpinLock LOCK = new SpinLock();
    private static final StackWalker STACK = StackWalker.getInstance(
            Set.of(StackWalker.Option.SHOW_HIDDEN_FRAMES, StackWalker.Option.RETAIN_CLASS_REFERENCE));
    private static final Set<Class<?>> GIVEN_CLASSES = ConcurrentHashMap.newKeySet();

    /** Spares a process without tasks the look-ups. Whoever runs a task has seen it set. */
    private static boolean any;

    /** Whether code has ever come to a method that may start a parallel stream. */
    private static boolean anyForks;

    /** Where a task goes. */
    public enum Way {
        /** To something that gives a future, which takes the task's error. */
        FUTURE,
        /** The same, and the giver keeps that future. */
        AWAITED,
        /** Into an executor's own queue, which may order the very object or give it back. */
        QUEUE,
        /** To a new Java thread. */
        THREAD
    }

    private Tasks() {}

    public static boolean anyForks() {
        return anyForks;
    }

    /**
     * Returns what to hand over in place of the task, as a parameter of that type.
     *
     * @param runner whoever takes it, or null for a static method or a constructor
     */
    public static @Nullable Object give(@Nullable Object runner, Class<?> type, @Nullable Object task, Way way) {
        return give(runner, type, task, way, new Ties[2]);
    }

    /** As {@link #give}, for each of an executor's tasks. */
    public static List<@Nullable Object> giveAll(@Nullable Object runner, Collection<?> tasks) {
        @Nullable Ties[] ties = new Ties[2];
        List<@Nullable Object> given = new ArrayList<>(tasks);
        given.replaceAll(task -> give(runner, Callable.class, task, Way.AWAITED, ties));
        return given;
    }

    /** To find ties takes the loop lock, so tasks that are given together share them: those that hold nothing changeable, and the others. */
    private static @Nullable Object give(
            @Nullable Object runner, Class<?> type, @Nullable Object task, Way way, @Nullable Ties[] known) {
        Threads threads = CurrentThreads.maybe();
        if (threads == null || task == null || task instanceof TaskWrapper) {
            return task;
        }
        if (runner instanceof ThreadFactory
                && way == Way.THREAD
                && runner.getClass().getClassLoader() != null) {
            return task; // the factory's own code hands it over
        }
        boolean isLambda = task.getClass().isHidden() || Proxy.isProxyClass(task.getClass());
        if (!isLambda && task.getClass().getClassLoader() == null) {
            return task; // what it holds was handed over when it was made
        }
        if (!any) {
            any = true;
        }
        Frame frame = threads.frame();
        List<Object> changeable = new ArrayList<>();
        boolean holdsBody = false;
        for (Object value : frame == null ? List.of() : held(task)) {
            Identity identity = Identity.of(value);
            holdsBody |= identity != null && identity.mayBeLive();
            if (!Immutables.isAtom(value)) {
                changeable.add(value);
            }
        }
        if (frame != null && (holdsBody || !changeable.isEmpty())) {
            tie(Constructions.identityIn(frame));
        }
        int kind = changeable.isEmpty() ? 0 : 1;
        Ties ties = known[kind];
        if (ties == null) {
            ties = Ties.ofTask(threads.groupsForTask(!changeable.isEmpty()));
            known[kind] = ties;
        }
        // A task that works for nobody is wrapped too, since the JDK may run it in the middle of a holder's task.
        TaskScope scope = TaskScope.ofTask(frame, ties, changeable)
                .givenBy(
                        frame,
                        (way != Way.FUTURE && way != Way.AWAITED && !(task instanceof Future))
                                || task instanceof Thread
                                || task instanceof TimerTask);
        if (way == Way.AWAITED && !ClassInits.isRunning(Thread.currentThread())) {
            scope = scope.awaitedBy(frame);
        }
        if (KeptCopies.any()) {
            scope = scope.with(KeptCopies.handedOnAmong(frame == null ? held(task) : changeable));
        }
        if ((!scope.ties.startedBy().isEmpty() || scope.isOfTransaction())
                && way == Way.THREAD
                && isMakingAWorker(runner)) {
            scope = scope.outsideHolds();
        }
        TaskScope ofScratch = TaskScope.maybeOfScratch();
        if (ofScratch != null && !(way == Way.THREAD && isMakingAWorker(runner)) && !LazySingletons.isMakingOne()) {
            scope = ofScratch;
        }
        boolean mayWrap = type.isInterface()
                && (runner == null
                        || runner instanceof CompletableFuture
                        || runner.getClass().getClassLoader() == null);
        if (isLambda || Identity.of(task) != null) {
            return mayWrap
                            || ((runner instanceof ExecutorService || runner instanceof CompletionStage)
                                    && hasOnly(task, type))
                    ? TaskWrapper.of(type, task, scope)
                    : task;
        }
        if (mayWrap && way != Way.QUEUE && !(task instanceof ForkJoinTask)) {
            return TaskWrapper.of(type, task, scope);
        }
        try (var _ = LOCK.lock()) {
            GivenTask given = GIVEN.get(task);
            if (given == null) {
                given = new GivenTask();
                GIVEN.put(task, given);
            }
            given.add(scope);
        }
        GIVEN_CLASSES.add(task.getClass());
        return task;
    }

    /** A pool calls its factory on whichever thread submits, and the new thread then serves everybody. */
    private static boolean isMakingAWorker(@Nullable Object runner) {
        List<StackWalker.StackFrame> stack = STACK.walk(
                methods -> methods.dropWhile(method -> method.getClassName().startsWith("dev.weft.objects."))
                        .toList());
        int asker = runner instanceof ThreadFactory ? 0 : -1;
        for (int i = 0; i < stack.size() - 1; i++) {
            if (stack.get(i).getMethodName().equals("newThread")) {
                asker = i + 1;
            }
        }
        return asker >= 0 && isPool(stack.get(asker).getDeclaringClass());
    }

    private static boolean isPool(Class<?> type) {
        return type.getClassLoader() == null
                || Executor.class.isAssignableFrom(type)
                || Executor.class.isAssignableFrom(type.getNestHost());
    }

    /** An executor that is not the JDK's may cast a lambda to another of its interfaces. */
    private static boolean hasOnly(Object lambda, Class<?> type) {
        return lambda.getClass().isHidden()
                && Arrays.stream(lambda.getClass().getInterfaces())
                        .allMatch(face -> face == type || face == Serializable.class);
    }

    /** As {@link #give}, for a task that gets a new thread. No holder's task can run it, so it need not disown one. */
    public static @Nullable Object giveToNewThread(Class<?> type, @Nullable Object task) {
        Threads threads = CurrentThreads.maybe();
        return threads == null
                        || (threads.frame() == null
                                && TaskRun.current().scope.owner == null
                                && Lineage.here().transaction() == null
                                && threads.groupsForTask(false).isEmpty())
                ? task
                : give(null, type, task, Way.FUTURE);
    }

    /** The body gives code to another thread. */
    public static void tie(Identity owner) {
        owner.markSpawned();
        TaskSignals.enable();
        Parts.watch(owner);
    }

    /** Returns what to give a stream in place of the function, which has that interface. */
    public static Object step(Class<?> type, Object function) {
        Threads threads = CurrentThreads.maybe();
        TaskScope scope = threads == null ? null : TaskScope.ofStep(threads);
        return scope == null ? function : TaskWrapper.of(type, function, scope);
    }

    private static List<Object> held(Object task) {
        if (Identity.of(task) != null) {
            return List.of(task);
        }
        List<Object> values = new ArrayList<>();
        for (FieldSlot slot : Fields.references(task.getClass())) {
            Object value = slot.field().getDeclaringClass().getClassLoader() == null ? null : slot.get(task);
            if (value != null) {
                values.add(value);
            }
        }
        return values;
    }

    /** Whether the task's method must run through {@link #perform}. */
    public static boolean awaits(Object task) {
        return any
                && GIVEN_CLASSES.contains(task.getClass())
                && TaskRun.current().task != task
                && GIVEN.get(task) != null;
    }

    public static @Nullable Object perform(Object task, MethodHandle method) throws Throwable {
        TaskScope scope;
        try (var _ = LOCK.lock()) {
            scope = Objects.requireNonNull(GIVEN.get(task))
                    .take(task instanceof TimerTask); // a timer may repeat its task
        }
        try {
            TaskRun run = TaskRun.current().begin(scope, task);
            boolean threw = true;
            try {
                Object result = method.invoke(task);
                threw = false;
                return result;
            } finally {
                run.end(threw);
            }
        } catch (RefusedError | ThreadFailedError e) {
            // A timer reports no outcome, and an error would end it for everyone. So only this task stops.
            if (task instanceof TimerTask timed
                    && scope.isUndone()
                    && JdkClass.TIMER_THREAD.includes(Thread.currentThread().getClass())) {
                timed.cancel();
                return null;
            }
            throw e;
        }
    }

    /** What a JDK executor has in its queue for the task, or else the task. */
    public static Runnable queued(Runnable task, Collection<Runnable> queue) {
        return !any
                ? task
                : queue.stream()
                        .filter(entry -> unwrap(entry) == task)
                        .findFirst()
                        .orElse(task);
    }

    public static Runnable unwrap(Runnable entry) {
        return (Runnable) TaskWrapper.unwrap(entry);
    }

    /** A step that waits for a fork/join task may run any other meanwhile, so it waits outside its holds. */
    public static @Nullable Object helping(@Nullable Object awaited) {
        if (awaited != null && !(awaited instanceof ForkJoinTask || awaited instanceof ForkJoinPool)) {
            return null;
        }
        TaskRun run = TaskRun.current();
        return run.isInOpenHold() ? run.begin(run.scope.outsideHolds(), run) : null;
    }

    public static void helped(@Nullable Object run) {
        TaskWrapper.weft$end(run);
    }

    /** Returns what a transaction is to run in place of its body. */
    public static <V extends @Nullable Object, X extends Exception> Action<V, X> leavingItsFrames(Action<V, X> body) {
        return any && ThreadLocals.areInUse() ? () -> TaskRun.current().runBody(body) : body;
    }

    /** Whether the task's pending hand-overs all have this lineage. */
    static boolean stemsFrom(Object task, Lineage lineage) {
        try (var _ = LOCK.lock()) {
            GivenTask given = GIVEN.get(task);
            return given != null && given.stemsFrom(lineage);
        }
    }

    /** The calling code may start a parallel stream or the like. */
    public static void fork() {
        anyForks = true;
        TaskRun.fork();
    }
}
