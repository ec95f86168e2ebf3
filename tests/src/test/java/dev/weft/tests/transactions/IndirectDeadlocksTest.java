package dev.weft.tests.transactions;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Watch.assertHeldUp;
import static dev.weft.tests.harness.Watch.endsWithin;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A transaction's deadlock ends also if one wait of the cycle is not for a shared monitor. */
@OnCluster(nodes = 1)
class IndirectDeadlocksTest {
    /** A deadlock ends within a second, and the transaction gets another to commit. */
    private static final Duration LIMIT = Duration.ofSeconds(2);

    enum Guard {
        REENTRANT_LOCK,
        PLAIN_MONITOR,
        SHARED_MONITOR
    }

    /** How a thread that has the till's lock reads an account. */
    enum Read {
        DIRECTLY,
        BY_A_FUTURE,
        BY_FIRST_OF,
        BY_A_TIMED_JOIN;

        Object from(Box account) throws Exception {
            return switch (this) {
                case DIRECTLY -> account.count();
                case BY_A_FUTURE ->
                    CompletableFuture.supplyAsync(account::count).join();
                case BY_FIRST_OF -> Weft.firstOf(1, EVENTUALLY, List.<Callable<Long>>of(account::count));
                case BY_A_TIMED_JOIN -> Weft.start(account::count).join(EVENTUALLY);
            };
        }
    }

    @Shared
    static class Till {
        private final ReentrantLock lock = new ReentrantLock();
        private final Object monitor = new Object();

        Object under(Guard guard, Box.Code<?> work) throws Exception {
            if (guard != Guard.REENTRANT_LOCK) {
                synchronized (guard == Guard.PLAIN_MONITOR ? monitor : this) {
                    return work.run();
                }
            }
            lock.lock();
            try {
                return work.run();
            } finally {
                lock.unlock();
            }
        }
    }

    /** A transaction has an account and waits for the till, whose holder then reads that account. */
    private static void assertTheDeadlockEnds(Guard guard, Read read) throws Exception {
        Till till = Weft.get(Till.class, guard + " " + read);
        Box account = Box.fresh();
        Box sales = Box.fresh();
        Box gate = Box.fresh();
        var _ = Weft.atomically(() -> account.add(1) + sales.add(1));
        LogicalThread<Object> holder = Weft.start(() -> till.under(guard, () -> {
            gate.add(1);
            gate.awaitCount(2);
            return read.from(account);
        }));
        gate.awaitCount(1);
        CountDownLatch hasAccount = new CountDownLatch(1);
        LogicalThread<Object> transaction = Weft.start(() -> Weft.atomically(() -> {
            account.add(1);
            hasAccount.countDown();
            return till.under(guard, () -> sales.add(1));
        }));
        hasAccount.await();
        assertHeldUp(transaction);
        gate.add(1);
        assertThat(endsWithin(LIMIT, transaction))
                .as("whether the deadlock has ended")
                .isTrue();
        transaction.join();
        holder.join(EVENTUALLY);
        assertThat(List.of(account.count(), sales.count())).containsOnly(2L);
    }

    @Test
    @KnownBug(value = "deadlock-at-a-private-lock", failsWith = "whether the deadlock has ended")
    void theTransactionMayWaitForAReentrantLock() throws Exception {
        assertTheDeadlockEnds(Guard.REENTRANT_LOCK, Read.DIRECTLY);
    }

    @Test
    @Tag("long")
    @KnownBug(value = "deadlock-at-a-private-lock", failsWith = "whether the deadlock has ended")
    void theTransactionMayWaitForAPlainObjectsMonitor() throws Exception {
        assertTheDeadlockEnds(Guard.PLAIN_MONITOR, Read.DIRECTLY);
    }

    @Test
    @KnownBug(value = "deadlock-through-a-child", failsWith = "whether the deadlock has ended")
    void theHolderMayWaitForAFuture() throws Exception {
        assertTheDeadlockEnds(Guard.SHARED_MONITOR, Read.BY_A_FUTURE);
    }

    @Test
    @Tag("long")
    @KnownBug(value = "deadlock-through-a-child", failsWith = "whether the deadlock has ended")
    void theHolderMayWaitInFirstOf() throws Exception {
        assertTheDeadlockEnds(Guard.SHARED_MONITOR, Read.BY_FIRST_OF);
    }

    @Test
    @Tag("long")
    @KnownBug(value = "deadlock-through-a-child", failsWith = "whether the deadlock has ended")
    void theHolderMayWaitInATimedJoin() throws Exception {
        assertTheDeadlockEnds(Guard.SHARED_MONITOR, Read.BY_A_TIMED_JOIN);
    }

    @Test
    @Tag("long")
    @KnownBug(value = "deadlock-through-a-waiter", failsWith = "whether the deadlock has ended")
    void theHolderMayWaitForANotificationThatTheTransactionKeepsOut() throws Exception {
        Till till = Weft.get(Till.class, "waiter's");
        Box dock = Box.fresh();
        Box gate = Box.fresh();
        LogicalThread<Object> waiter = Weft.start(() -> till.under(Guard.SHARED_MONITOR, () -> {
            gate.add(1);
            dock.awaitCount(1);
            return true;
        }));
        gate.awaitCount(1);
        assertHeldUp(waiter);
        CountDownLatch hasDock = new CountDownLatch(1);
        LogicalThread<Object> transaction = Weft.start(() -> Weft.atomically(() -> {
            long free = dock.count();
            hasDock.countDown();
            return till.under(Guard.SHARED_MONITOR, () -> free);
        }));
        hasDock.await();
        assertHeldUp(transaction);
        var _ = Weft.start(() -> dock.add(1));
        assertThat(endsWithin(LIMIT, transaction))
                .as("whether the deadlock has ended")
                .isTrue();
    }
}
