package dev.weft.tests;

import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.OnCluster;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** What holds a start back, and what does not. */
@OnCluster(nodes = 3)
class OverloadTest {
    /** More than a process may ever have in flight. */
    private static final int CROWD = 11_000;

    /** lock-queues-hold-starts */
    @Test
    void neitherWaitersNorAQueueAtOneLockHoldBackAStart() throws Exception {
        Box gate = Box.fresh();
        Box lane = Box.fresh();
        List<LogicalThread<Long>> waiters = startMany(CROWD, () -> gate.awaitCount(1));
        List<LogicalThread<Long>> queued =
                startMany(CROWD, () -> lane.locked(() -> lane.count() > 0 ? 1L : lane.add(gate.awaitCount(1))));
        Weft.start(() -> gate.add(1)).join();
        assertThat(joinAll(waiters)).containsOnly(1L);
        assertThat(joinAll(queued)).containsOnly(1L);
    }

    @Test
    void workInFlightIsBoundedAndTheExcessIsRefused() throws Exception {
        AtomicInteger begun = new AtomicInteger();
        CompletableFuture<String> refusal = new CompletableFuture<>();
        Callable<Boolean> work = () -> {
            if (!refusal.isDone()) {
                begun.incrementAndGet();
            }
            while (!refusal.isDone()) {
                Thread.yield();
            }
            return true;
        };
        try (ExecutorService starters = Executors.newVirtualThreadPerTaskExecutor()) {
            while (!refusal.isDone()) {
                starters.execute(() -> {
                    try {
                        Weft.start(work);
                    } catch (RefusedError e) {
                        refusal.complete(e.getMessage());
                    }
                });
                if (begun.get() > CROWD) {
                    refusal.complete("none");
                }
                LockSupport.parkNanos(100_000);
            }
        }
        assertThat(refusal.join()).contains("threads are being started faster than they end");
        assertThat(Weft.start(() -> Box.fresh().add(1)).join()).isOne();
    }
}
