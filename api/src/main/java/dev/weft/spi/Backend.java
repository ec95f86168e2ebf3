package dev.weft.spi;

import dev.weft.LogicalThread;
import dev.weft.Timers;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** What {@link dev.weft.Weft} delegates to. The runtime implements it; applications never do. */
public interface Backend {
    <T> T get(Class<T> type, String key);

    String keyOf(Object shared);

    boolean exists(Class<?> type, String key);

    boolean delete(Class<?> type, String key);

    List<String> keys(Class<?> type);

    <V> LogicalThread<V> start(@Nullable String name, Callable<V> task);

    LogicalThread<?> currentThread();

    LogicalThread<?> thread(String id);

    /**
     * From now on each interrupt of that thread, which this process started, is also raised in the calling thread before
     * it returns. If that thread fails, so does this one. Returns false if it has been interrupted already.
     */
    boolean standInFor(LogicalThread<?> thread);

    /** Throws unless the calling code may change these timers. */
    TimerOwner ownerOf(Timers timers);

    long fencingToken(Object shared);

    String nodeName();
}
