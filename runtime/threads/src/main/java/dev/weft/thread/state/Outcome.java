package dev.weft.thread.state;

import dev.weft.model.ThreadId;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** How a thread ended, once it has. It has a value, a throwable, or (from another process) the encoder's bytes. */
public interface Outcome {
    ThreadId thread();

    boolean isDone();

    /** The application has learnt the thread's ID, so its origin must keep the result for joins by that. */
    void markNamed();

    /** Waits until it is done. Unlike {@code Threads.join}, works however long ago the thread ended. */
    void await(long nanos) throws InterruptedException, TimeoutException;

    @Nullable
    Object value();

    @Nullable
    Throwable thrown();

    byte @Nullable [] encoded();
}
