package dev.weft.thread.api;

import dev.weft.model.ThreadId;
import dev.weft.spi.Signals;
import dev.weft.thread.state.Outcome;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Starts, interrupts and joins logical threads. A part of {@link Threads}. */
public interface Threading {
    /** The calling logical thread. */
    ThreadId current();

    /** Starts a logical thread here. The encoder turns its outcome into bytes if another process joins it. */
    Outcome start(@Nullable String name, Callable<?> task, Function<Outcome, byte[]> encoder);

    /** See {@link dev.weft.spi.Backend#startStandIn}. */
    Outcome startStandIn(String name, Callable<?> task, Function<Outcome, byte[]> encoder);

    /** As {@link #start}, for a child of the calling thread. */
    Outcome fork(Callable<?> task, Function<Outcome, byte[]> encoder);

    void interrupt(ThreadId thread);

    /** Does not wait for the thread's head. */
    void cancel(ThreadId thread);

    /** Those of the calling thread. They last until its next call, and beyond that while it is in a scope. */
    Signals signals();

    boolean isAlive(ThreadId thread);

    default Submitting submissions() {
        throw new IllegalStateException("this runtime keeps no submissions");
    }

    /** Whether this process has left its cluster for good. */
    boolean isClosed();

    /** The outcome of any thread; a limit of {@code Long.MAX_VALUE} is none. */
    Outcome join(ThreadId thread, long nanos) throws InterruptedException, TimeoutException;
}
