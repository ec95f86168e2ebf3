package dev.weft.objects.task;

import dev.weft.jdk.JdkField;
import java.lang.invoke.VarHandle;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Finds the thread that a future waits for. Of the JDK's futures only an executor's knows it. */
public final class Runners {
    private static final VarHandle RUNNER = JdkField.FUTURE_TASK_RUNNER.handle();
    private static final VarHandle STATE = JdkField.FUTURE_TASK_STATE.handle();

    /** {@code FutureTask.NEW}, which lasts until it has an outcome. A subclass may override {@code isDone}. */
    private static final int UNFINISHED = 0;

    private Runners() {}

    /** Null unless it is such a future, and is being worked out. */
    public static @Nullable Thread of(Object future) {
        if (!(future instanceof FutureTask<?> task)) {
            return null;
        }
        Thread runner = (Thread) RUNNER.getVolatile(task);
        return (int) STATE.getVolatile(task) == UNFINISHED ? runner : null;
    }
}
