package dev.weft.spi;

import dev.weft.LogicalThread;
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

    long fencingToken(Object shared);

    String nodeName();
}
