package dev.weft.objects.task;

import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Constructions;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Homes;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.TaskGroup;
import dev.weft.values.jdk.JdkTypes;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.WeakIdentityMap;
import java.io.Closeable;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps other threads' work out of a hold when one of the hold's tasks is a worker that does it for them. The argument is in
 * {@code docs/internals/unlocked-writes.md}.
 *
 * <p>Invariant: a task calls no closure as part of a hold unless it is the task's {@link OwnCode}, and takes nothing from a
 * queue as part of a hold unless only that hold has filled the queue.
 */
public final class Workers {
    /** The concurrent objects that a holder has made, and that no other thread has changed or waited for, with {@link TaskScope#holder}. */
    private static final WeakIdentityMap<Long> OWN = new WeakIdentityMap<>();

    /** Set before the first such object can reach another thread. */
    private static boolean anyOwn;

    private static final Pattern CONNECTION = Pattern.compile("Socket|Piped|SourceChannel");
    private static final Pattern WRAPPER = Pattern.compile("java\\.(io|util)\\.|sun\\.nio\\.");
    private static final int MOST_WRAPPERS = 6;

    private Workers() {}

    /** Returns what to call in place of the function, which has that interface. */
    public static Object calling(Class<?> type, Object function) {
        if (!OwnCode.isClosure(function)) {
            return function;
        }
        TaskRun run = TaskRun.current();
        return run.mayServe() && !run.ownCode().has(function)
                ? TaskWrapper.of(type, function, run.scope.outsideHolds())
                : function;
    }

    /** Whether the calling thread is a worker that hands another thread's closure on. */
    static boolean forwards(Object task) {
        TaskRun run = TaskRun.current();
        return run.mayServe()
                && !((!OwnCode.isClosure(task) || run.ownCode().has(task))
                        && run.ownCode().hasAllIn(task));
    }

    /** Whether it is a library's worker, and not just a wrapper around a task of the application's. */
    static boolean isLibrarys(Object task) {
        return Homes.isLibrarys(task.getClass()) && !OwnCode.wrapsApplications(task);
    }

    /**
     * A thread that waits for a fork/join task may run any other meanwhile, so it waits outside its holds. Their own tasks say
     * so when they run.
     */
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

    public static void made(Object closure) {
        TaskRun run = TaskRun.current();
        if (run.mayServe()) {
            run.ownCode().add(closure);
        }
    }

    /** A call's arguments are copies, which the caller has chosen. */
    public static @Nullable Object[] received(@Nullable Object[] arguments) {
        if (TaskGroup.anyOpen()) {
            Arrays.stream(arguments).filter(OwnCode::isClosure).forEach(Workers::made);
        }
        return arguments;
    }

    public static void locking() {
        if (TaskGroup.anyOpen() && TaskRun.current().mayServe()) {
            TaskRun.current().ownCode().locking();
        }
    }

    public static void madeConcurrent(Object made) {
        Threads threads = CurrentThreads.maybe();
        if (threads != null && (threads.holdsAny() || TaskRun.current().mayServe())) {
            anyOwn = true;
            OWN.put(made, TaskRun.current().holder());
        }
    }

    /** Comes before a call that changes the target, or waits for it. */
    public static void changing(@Nullable Object target) {
        if (anyOwn
                && target != null
                && (target instanceof StringBuffer
                        || target.getClass().getName().startsWith("java.util.concurrent."))) {
            Long holder = OWN.get(target);
            if (holder != null && holder != TaskRun.current().holder()) {
                OWN.remove(target);
            }
        }
    }

    /** Whether only the calling task's hold has used the object, so that a signal through it reaches nobody else. */
    static boolean isHoldsOwn(Object signal) {
        Long holder = anyOwn ? OWN.get(signal) : null;
        return holder != null && holder == TaskRun.current().holder();
    }

    /** A job in a part is no loss, since an undoing puts it back. */
    public static void took(Object job, Object source, boolean isShared) {
        TaskRun run = TaskRun.current();
        if (!run.mayServe() || !(isShared || isConcurrent(source) || isConnection(source, MOST_WRAPPERS))) {
            return;
        }
        Long holder = OWN.get(source);
        if (holder != null && holder == run.holder()) {
            run.ownCode().add(job);
        } else if (!isPart(source)) {
            run.leaveHolds();
        }
    }

    private static boolean isConcurrent(Object source) {
        return JdkTypes.isConcurrent(source.getClass())
                || (source instanceof Queue
                        && Fields.of(source.getClass()).stream()
                                .anyMatch(field -> Modifier.isVolatile(field.getModifiers())));
    }

    /** Whether it reads from a socket or a pipe, under the JDK's plain wrappers. An HTTP response is no such stream. */
    private static boolean isConnection(@Nullable Object source, int wrappers) {
        if (!(source instanceof Closeable) || wrappers < 0) {
            return false;
        }
        String name = source.getClass().getName();
        return CONNECTION.matcher(name).find()
                || (WRAPPER.matcher(name).lookingAt()
                        && Fields.of(source.getClass()).stream()
                                .filter(field -> !field.getType().isPrimitive())
                                .anyMatch(field -> isConnection(Fields.read(field, source), wrappers - 1)));
    }

    /** A body's parts have no claims until its code has reached something outside it. */
    private static boolean isPart(Object source) {
        Frame frame = CurrentThreads.frame();
        Identity body = frame == null ? null : Constructions.identityIn(frame);
        return Parts.isClaimed(source) || (body != null && body.type.hasParts && body.owner() == null);
    }
}
