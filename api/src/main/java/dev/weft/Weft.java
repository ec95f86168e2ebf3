package dev.weft;

import dev.weft.spi.Attempts;
import dev.weft.spi.Backends;
import dev.weft.spi.Cancellation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds shared objects and starts logical threads. Everything else is plain Java. */
public final class Weft {
    private Weft() {}

    /**
     * Joins a cluster as a client, from a JVM that was started with Weft's {@code -javaagent}.
     *
     * @param clusterDir the folder that holds the cluster's {@code cluster.properties} and credentials
     */
    public static Session connect(Path clusterDir) {
        return Backends.connect(clusterDir);
    }

    /**
     * Runs shared objects in this JVM, for unit tests. Each session starts with none. With Weft's {@code -javaagent} they
     * are copied, saved and refused as on a cluster; without it they are plain objects.
     */
    public static TestSession runInProcess() {
        return Backends.runInProcess();
    }

    /**
     * The one object of that class and key, made at first use. Keys that contain the same {@code {tag}} live on one
     * node.
     */
    public static <T> T get(Class<T> type, String key) {
        return Backends.current().get(type, key);
    }

    /** The key of a shared object. */
    public static String keyOf(Object shared) {
        return Backends.current().keyOf(shared);
    }

    /** Whether the object has been made, and not deleted since. */
    public static boolean exists(Class<?> type, String key) {
        return Backends.current().exists(type, key);
    }

    /**
     * Takes the object's monitor and deletes its state; its next use makes it anew. If the caller holds the monitor already, the
     * deletion is saved or undone with that hold. Returns whether the object existed.
     */
    public static boolean delete(Class<?> type, String key) {
        return Backends.current().delete(type, key);
    }

    /** The keys of all objects of exactly this class, sorted. Objects made or deleted meanwhile may be listed. */
    public static List<String> keys(Class<?> type) {
        return Backends.current().keys(type);
    }

    /**
     * What the view makes of each object of exactly this class that passes the filter, in no order. Both run on the nodes, on a private copy of the
     * object's saved state, after its load hook. They cannot use another shared object. It takes no monitor, and is no snapshot: it gives each object
     * that exists throughout, none twice, with at least the writes that were acknowledged before it began. The results are fetched as they are taken.
     */
    public static <T, R extends @Nullable Object> Stream<R> scan(
            Class<T> type, Predicate<? super T> filter, Function<? super T, R> view) {
        return Backends.current()
                .scan(type, Objects.requireNonNull(filter, "filter"), Objects.requireNonNull(view, "view"));
    }

    /**
     * A feed of what the view makes of each object of exactly this class: of its saved state, and again after each change. It may skip states, but
     * never an object's last. The view runs on the nodes, as a {@linkplain #scan scan's} does. No writer waits for a reader.
     *
     * @param cursor null to begin with every object, or the {@link Feed#cursor} of any feed of this class to go on from there
     * @throws RefusedError if the cursor is malformed, or another class's or cluster's. So does a poll if it is too old
     */
    public static <T, R extends @Nullable Object> Feed<R> changes(
            Class<T> type, Function<? super T, R> view, @Nullable String cursor) {
        return Backends.current().changes(type, Objects.requireNonNull(view, "view"), cursor);
    }

    /** Starts a new logical thread in this process. Under overload it waits. */
    public static <V> LogicalThread<V> start(Callable<V> task) {
        return Backends.current().start(null, task);
    }

    /** As {@link #start(Callable)}, with a name that operators see. */
    public static <V> LogicalThread<V> start(String name, Callable<V> task) {
        return Backends.current().start(name, task);
    }

    /**
     * As {@link #start(Callable)}, but runs the task again, on a new thread, each time that it ends with {@link
     * ThreadFailedError}, or with the exception from joining a thread or a future that did. The handle stands for all
     * the attempts: an interrupt reaches the present one and prevents any more, and a join gives the last one's
     * outcome. A failed attempt's releases may stay, so make the task repeatable.
     */
    public static <V> LogicalThread<V> start(Retry retry, Callable<V> task) {
        return Attempts.start(Backends.current(), null, retry, task);
    }

    /** As {@link #start(Retry, Callable)}, with a name that operators see. */
    public static <V> LogicalThread<V> start(String name, Retry retry, Callable<V> task) {
        return Attempts.start(Backends.current(), name, retry, task);
    }

    /**
     * Hands the task to the cluster, and returns once it is saved. It then runs on a node, and needs nothing of this process. After a fault
     * a fresh copy runs again from the top, and its finished {@linkplain #step steps} give their saved results.
     *
     * <p>The ID names this submission while it runs and for 24 hours after. A repeat runs nothing and returns the same handle, so repeat
     * a call that has failed. The handle's {@code cancel} and {@code interrupt} are saved, and prevent any further attempt.
     *
     * @param task is saved as state is. Use a record: a lambda or an anonymous class is refused
     */
    public static <V> LogicalThread<V> submit(String id, Callable<V> task) {
        return Backends.current().submit(id, task);
    }

    /** The submission with this ID, unless there is none or it ended over 24 hours ago. */
    public static Optional<LogicalThread<?>> submitted(String id) {
        return Backends.current().submitted(Objects.requireNonNull(id, "id"));
    }

    /**
     * In a {@linkplain #submit submitted} task: runs the body, and saves its result or exception. Later attempts get a copy of that, and
     * run nothing. A step that a fault cuts short runs again, so put a change that must count once in {@link #atomically(String, Action)}.
     *
     * @param name differs from those of the task's other steps
     */
    public static <V extends @Nullable Object, X extends Exception> V step(String name, Action<V, X> body) throws X {
        return Backends.current().step(name, Objects.requireNonNull(body, "body"));
    }

    /**
     * Runs the body as a transaction. It takes the monitor of each shared object that it uses, and keeps it to the end. If the body
     * returns, all its writes are saved together. If it throws, all are undone. After {@link ThreadFailedError} it may be either.
     *
     * <p>The body runs again if that is needed to end a deadlock, so it should change nothing but shared objects. A transaction must begin outside
     * all shared calls and monitors, or inside another, of which it is then a part.
     */
    public static <V extends @Nullable Object, X extends Exception> V atomically(Action<V, X> body) throws X {
        return Backends.current().atomically(null, Objects.requireNonNull(body, "body"));
    }

    /**
     * As {@link #atomically(Action)}, but it takes effect once. For 24 hours after it has committed, a call with the same ID from any process returns a copy of its
     * result, and runs nothing.
     */
    public static <V extends @Nullable Object, X extends Exception> V atomically(String id, Action<V, X> body)
            throws X {
        return Backends.current().atomically(Objects.requireNonNull(id, "id"), Objects.requireNonNull(body, "body"));
    }

    /**
     * Runs the body on this thread, and cancels it at the limit, wherever it is by then. A body that returns gives its result, however late.
     *
     * @throws TimeoutException if the body throws an exception, which is the cause, after it has met that cancel
     */
    public static <V extends @Nullable Object, X extends Exception> V within(Duration limit, Action<V, X> body)
            throws X, TimeoutException {
        return Cancellation.within(Backends.current().signals(), limit, Objects.requireNonNull(body, "body"));
    }

    /** Runs the body while cancels, and the deadlines around it, stay pending. Interrupts arrive as ever. */
    public static <V extends @Nullable Object, X extends Exception> V uncancellable(Action<V, X> body) throws X {
        return Cancellation.uncancellable(Backends.current().signals(), body);
    }

    /**
     * Runs the body under the object's monitor and returns true, or returns false at the limit with nothing run and nothing held.
     *
     * @throws InterruptedException if the thread is interrupted or cancelled before it has the monitor
     */
    public static boolean tryLock(Object shared, Duration limit, Runnable body) throws InterruptedException {
        return Backends.current().tryLock(shared, limit, Objects.requireNonNull(body, "body"));
    }

    /**
     * Starts a child of this thread. It is cancelled once: when this thread is cancelled, ends or fails, or the enclosing {@link #within} ends.
     * A thread that Weft did not start may fork only inside {@code within}.
     */
    public static <V> LogicalThread<V> fork(Callable<V> task) {
        return Backends.current().fork(task);
    }

    /**
     * Forks the tasks, and returns the first {@code count} results in order of arrival, or those that it has at the limit or when all have ended.
     * It skips tasks that fail, but passes a {@link RefusedError} on. It cancels the rest, and does not wait for them.
     */
    public static <V> List<V> firstOf(int count, Duration limit, Collection<? extends Callable<V>> tasks)
            throws InterruptedException {
        return Cancellation.firstOf(Backends.current(), count, limit, tasks);
    }

    /** The calling logical thread, which is the same on every node of a chain. */
    public static LogicalThread<?> currentThread() {
        return Backends.current().currentThread();
    }

    /** The thread or the submission with this ID, from any process of the cluster. */
    public static LogicalThread<?> thread(String id) {
        return Backends.current().thread(id);
    }

    /** A number that is larger for each later hold of the object's monitor, which the caller must hold. */
    public static long fencingToken(Object shared) {
        return Backends.current().fencingToken(shared);
    }

    /** The name of the process that runs this line. */
    public static String nodeName() {
        return Backends.current().nodeName();
    }
}
