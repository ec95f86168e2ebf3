package dev.weft;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes of one shared class; see {@link Weft#changes}. One thread at a time may poll it. */
public interface Feed<R extends @Nullable Object> extends AutoCloseable {
    /**
     * The next changes, as soon as there are any. It is empty at the limit, which does not mean that the reader has caught up. It throws
     * what a view, a load hook or a load has thrown, and then moves no cursor.
     *
     * @throws RefusedError if the cursor is no longer valid. Discard all that the feed has given, and begin from null
     */
    List<Change<R>> poll(Duration limit) throws InterruptedException;

    /** The place just after all that {@link #poll} has returned, as text that any process can go on from. Empty polls keep it fresh. */
    String cursor();

    /** Drops what was fetched ahead, and ends a poll that is waiting. A feed that is only dropped does no harm. */
    @Override
    void close();
}
