package dev.weft.objects;

import dev.weft.thread.Application;
import dev.weft.thread.Threads;

/** Joins an application's woven classes to the thread runtime of one process. */
public final class ObjectSpace implements AutoCloseable {
    /** Calls nothing on {@code threads}, which may still be under construction. */
    public ObjectSpace(AppCode code, Threads threads, String nodeName) {}

    /** What the thread runtime calls. */
    @SuppressWarnings("DoNotCallSuggester")
    public Application application() {
        throw new UnsupportedOperationException();
    }

    /** Makes this the process's backend, for the public API and for woven code. */
    public void install() {}

    /** Undoes {@link #install}. */
    @Override
    public void close() {}
}
