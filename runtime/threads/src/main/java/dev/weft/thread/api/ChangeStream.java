package dev.weft.thread.api;

import dev.weft.Change;
import java.util.List;
import java.util.function.Function;

/** A {@link dev.weft.Feed} whose values are what the nodes' {@link Viewer} has given. Each method may throw {@link RefusedCursorException}. */
public interface ChangeStream extends AutoCloseable {
    /** The cursor moves only if the decoder takes every change. */
    <R> List<R> poll(long nanos, Function<Change<byte[]>, R> decoder) throws InterruptedException;

    /** As {@link #poll}, for a stream that is used once. However short the limit, it gives each node a moment to answer. */
    <R> List<R> pollEveryNode(long nanos, Function<Change<byte[]>, R> decoder) throws InterruptedException;

    String cursor();

    @Override
    void close();
}
