package dev.weft.objects.hooks;

import dev.weft.objects.shared.Constructions;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.task.Tasks;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.TaskGroup;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinTask;
import org.jspecify.annotations.Nullable;

/** The hooks that woven code calls where it hands code to another thread, or may help a pool with other threads' code. */
public final class TaskHooks {
    private TaskHooks() {}

    /** Before code is handed to another thread, which may use the body's objects after the frame has ended. */
    public static void spawning() {
        Frame frame = CurrentThreads.frame();
        if (frame != null) {
            Tasks.tie(Constructions.identityIn(frame));
        }
    }

    /** At the start of a method that may start a parallel stream or the like. */
    public static void forking() {
        Tasks.fork();
    }

    // Each of the next hooks returns what to use in place of a function, which has that type.

    /** For a stream. */
    public static @Nullable Object step(Class<?> type, @Nullable Object function) {
        return Tasks.anyForks() && function != null ? Tasks.step(type, function) : function;
    }

    /** For another thread. */
    public static @Nullable Object task(@Nullable Object runner, Class<?> type, @Nullable Object task) {
        return Tasks.give(runner, type, task, Tasks.Way.FUTURE);
    }

    /** The same, if the calling code keeps the task's future. */
    public static @Nullable Object awaited(@Nullable Object runner, Class<?> type, @Nullable Object task) {
        return Tasks.give(runner, type, task, Tasks.Way.AWAITED);
    }

    /** For an executor's own queue. */
    public static @Nullable Object queued(@Nullable Object runner, Class<?> type, @Nullable Object task) {
        return Tasks.give(runner, type, task, Tasks.Way.QUEUE);
    }

    /** For a new Java thread. */
    public static @Nullable Object threaded(@Nullable Object runner, Class<?> type, @Nullable Object task) {
        return Tasks.give(runner, type, task, Tasks.Way.THREAD);
    }

    /** For a new logical thread. */
    public static @Nullable Object starting(Class<?> type, @Nullable Object task) {
        return Tasks.giveToNewThread(type, task);
    }

    /** As {@link #starting}, for a collection of them. */
    public static @Nullable Object startingAll(Class<?> type, @Nullable Object tasks) {
        return tasks instanceof Collection<?> all
                ? all.stream().map(task -> starting(Callable.class, task)).toList()
                : tasks;
    }

    /** As {@link #awaited}, for a collection or an array of them. */
    public static @Nullable Object tasks(@Nullable Object runner, Class<?> type, @Nullable Object tasks) {
        Collection<?> all = tasks instanceof Object[] array ? Arrays.asList(array) : (Collection<?>) tasks;
        if (all != null && !type.isArray() && !all.stream().allMatch(ForkJoinTask.class::isInstance)) {
            return Tasks.giveAll(runner, all);
        } else if (all != null) {
            all.forEach(task -> awaited(runner, ForkJoinTask.class, task));
        }
        return tasks;
    }

    /** Before a wait for this task or pool, or for one that is not known. Gives what to pass to {@link #helped}. */
    public static @Nullable Object helping(@Nullable Object awaited) {
        return TaskGroup.anyOpen() ? Tasks.helping(awaited) : null;
    }

    public static void helped(@Nullable Object run) {
        Tasks.helped(run);
    }

    /** Whether a body has given this task to another thread, so that its method must go through {@link #perform}. */
    public static boolean isGiven(Object task) {
        return Tasks.awaits(task);
    }

    public static @Nullable Object perform(Object task, MethodHandle method) throws Throwable {
        return Tasks.perform(task, method);
    }
}
