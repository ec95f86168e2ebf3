package dev.weft.thread;

import dev.weft.model.ThreadId;
import dev.weft.spi.Signals;
import dev.weft.thread.api.Submitting;
import dev.weft.thread.api.Threading;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.SegmentSignals;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How {@link ThreadRuntime} implements {@link Threading}. */
interface ThreadingFacade extends Threading, Facade {
    @Override
    default ThreadId current() {
        return process().segment().id;
    }

    @Override
    default Outcome start(@Nullable String name, Callable<?> task, Function<Outcome, byte[]> encoder) {
        return process().others().start(name, task, encoder);
    }

    @Override
    default Outcome startStandIn(String name, Callable<?> task, Function<Outcome, byte[]> encoder) {
        return process().others().startStandIn(name, task, encoder);
    }

    @Override
    default void interrupt(ThreadId thread) {
        process().others().interrupt(thread);
    }

    @Override
    default boolean isAlive(ThreadId thread) {
        return process().others().isAlive(thread);
    }

    @Override
    default Submitting submissions() {
        return process().submissions();
    }

    @Override
    default boolean isClosed() {
        return process().others().isClosed();
    }

    @Override
    default Outcome join(ThreadId thread, long nanos) throws InterruptedException, TimeoutException {
        return process().others().join(thread, nanos);
    }

    @Override
    default Outcome fork(Callable<?> task, Function<Outcome, byte[]> encoder) {
        return process().others().fork(task, encoder);
    }

    @Override
    default void cancel(ThreadId thread) {
        process().others().cancel(thread);
    }

    @Override
    default Signals signals() {
        return SegmentSignals.of(process().segment());
    }
}
