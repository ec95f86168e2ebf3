package dev.weft.spi;

import dev.weft.Action;
import dev.weft.Feed;
import dev.weft.LogicalThread;
import dev.weft.Timers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@link dev.weft.Weft} delegates to. The runtime implements it; applications never do. */
public interface Backend {
    <T> T get(Class<T> type, String key);

    String keyOf(Object shared);

    boolean exists(Class<?> type, String key);

    boolean delete(Class<?> type, String key);

    List<String> keys(Class<?> type);

    <T, R extends @Nullable Object> Stream<R> scan(
            Class<T> type, Predicate<? super T> filter, Function<? super T, R> view);

    <T, R extends @Nullable Object> Feed<R> changes(
            Class<T> type, Function<? super T, R> view, @Nullable String cursor);

    <V> LogicalThread<V> start(@Nullable String name, Callable<V> task);

    <V extends @Nullable Object, X extends Exception> V atomically(@Nullable String id, Action<V, X> body) throws X;

    <V> LogicalThread<V> submit(String id, Callable<V> task);

    Optional<LogicalThread<?>> submitted(String id);

    <V extends @Nullable Object, X extends Exception> V step(String name, Action<V, X> body) throws X;

    <V> LogicalThread<V> fork(Callable<V> task);

    /** Those of the calling thread. */
    Signals signals();

    boolean tryLock(Object shared, Duration limit, Runnable body) throws InterruptedException;

    LogicalThread<?> currentThread();

    /** The calling thread's ID, as text for people. Unlike {@link #currentThread}, it keeps no result for later joins. */
    String describeCurrentThread();

    LogicalThread<?> thread(String id);

    /**
     * As {@link #start}, for a caller that was itself started, and that only waits for the new thread. Each interrupt of
     * the caller is also raised in the new thread before it returns, and if the caller fails, so does the new thread. If the
     * caller has ever been interrupted, the new thread ends with {@link InterruptedException}, with no wait and no task.
     */
    <V> LogicalThread<V> startStandIn(String name, Callable<V> task);

    /** Throws unless the calling code may change these timers. */
    TimerOwner ownerOf(Timers timers);

    long fencingToken(Object shared);

    String nodeName();
}
