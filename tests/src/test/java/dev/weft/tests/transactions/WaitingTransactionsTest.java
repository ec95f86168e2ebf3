package dev.weft.tests.transactions;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Watch.assertHeldUp;
import static dev.weft.tests.harness.Watch.endsWithin;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Transactions that wait for each other. */
@Tag("long")
@OnCluster(nodes = 3)
class WaitingTransactionsTest {
    @Test
    void oneThatRunsAgainKeepsItsInterrupt() throws Exception {
        assertRunsAgainInterrupted((plan, _) -> plan.interrupt());
    }

    @Test
    void andOneThatTheJdkHasSent() throws Exception {
        assertRunsAgainInterrupted((_, task) -> task.cancel(true));
    }

    private static void assertRunsAgainInterrupted(BiConsumer<LogicalThread<?>, Future<?>> interrupt) throws Exception {
        Box journal = Box.fresh();
        Box dock = Box.fresh();
        CountDownLatch hasJournal = new CountDownLatch(1);
        CountDownLatch hasDock = new CountDownLatch(1);
        LogicalThread<Long> older = Weft.start(() -> Weft.atomically(() -> {
            journal.add(1);
            hasJournal.countDown();
            hasDock.await();
            return dock.count();
        }));
        hasJournal.await();
        assertHeldUp(older);
        FutureTask<Boolean> task = new FutureTask<>(() -> Weft.atomically(() -> {
            dock.add(1);
            hasDock.countDown();
            try {
                Thread.sleep(3_000);
                return true;
            } finally {
                journal.add(1);
            }
        }));
        LogicalThread<?> plan = Weft.start(Executors.callable(task));
        hasDock.await();
        interrupt.accept(plan, task);
        older.join();
        plan.join();
        assertThat(dock.count()).as("the interrupted plan's bookings").isZero();
    }

    @Test
    @KnownBug(value = "long-chain-of-transactions", failsWith = "whether the chain has ended", racy = true)
    void aLongChainWithNoCycleEnds() throws Exception {
        int length = 3_000;
        CountDownLatch linedUp = new CountDownLatch(length);
        List<LogicalThread<Long>> chain = IntStream.range(0, length)
                .mapToObj(i -> Weft.start(() -> Weft.atomically(() -> {
                    Weft.get(Box.class, "link-" + i).add(1);
                    linedUp.countDown();
                    linedUp.await();
                    return Weft.get(Box.class, "link-" + (i + 1)).add(1);
                })))
                .toList();
        assertThat(endsWithin(EVENTUALLY, chain.getFirst()))
                .as("whether the chain has ended")
                .isTrue();
    }
}
