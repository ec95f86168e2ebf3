package dev.weft.inprocess;

import dev.weft.TestSession;
import dev.weft.context.Contexts;
import dev.weft.loop.CarrierLoop;
import dev.weft.spi.ContextCarrier;
import dev.weft.thread.Closing;
import dev.weft.warmup.MemoryCluster;
import dev.weft.weave.AppCode;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;

/** What {@link dev.weft.Weft#runInProcess} gives in a JVM whose classes are woven. */
public final class InProcessSession implements TestSession {
    private final CarrierLoop loop;
    private final PlannedFailures failures = new PlannedFailures();
    private final MemoryCluster cluster;
    private final AtomicBoolean closed = new AtomicBoolean();

    private InProcessSession(AppCode code) {
        ContextCarrier carrier = Contexts.findCarrier(code.loader());
        loop = CarrierLoop.start(_ -> {}); // it has logged the bug, and a test's JVM is not Weft's to end
        cluster = new MemoryCluster(loop, code, failures::inject, carrier);
        cluster.node().belongTo(UUID.randomUUID());
        cluster.space().install();
    }

    /** Makes this the process's backend. */
    public static TestSession start(AppCode code) {
        return new InProcessSession(code);
    }

    @Override
    public void failBefore(Class<?> type, String method) {
        failures.plan(type, method, PlannedFailures.Moment.BEFORE);
    }

    @Override
    public void failAfter(Class<?> type, String method) {
        failures.plan(type, method, PlannedFailures.Moment.AFTER);
    }

    @Override
    public void advanceTimers(Duration time) throws InterruptedException {
        cluster.node().controls().advanceTimers(time);
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            Closing closing = cluster.node().closing();
            closing.failThreads();
            closing.awaitOut();
            cluster.close();
            cluster.space().close();
            closing.whenEnded(loop::close);
            failures.requireNoneLeft();
        }
    }
}
