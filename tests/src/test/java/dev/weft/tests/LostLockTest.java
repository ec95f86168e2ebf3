package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A JDK lock in a shared object is held between calls, and its node or its holder is lost. */
@OnCluster
class LostLockTest {
    @Shared
    @SuppressWarnings("LockNotBeforeTry")
    static class Gate {
        private final ReentrantLock lock = new ReentrantLock();
        private final Condition opened = lock.newCondition();
        private final ReentrantReadWriteLock table = new ReentrantReadWriteLock();
        private final Condition filled = table.writeLock().newCondition();
        private int waiters;

        void hold() {
            lock.lock();
            lock.lock();
        }

        void read() {
            table.readLock().lock();
        }

        void await(boolean onTable) throws InterruptedException {
            (onTable ? table.writeLock() : lock).lock();
            try {
                waiters++;
                while (true) {
                    (onTable ? filled : opened).await();
                }
            } finally {
                (onTable ? table.writeLock() : lock).unlock();
            }
        }

        boolean isFree() {
            return !lock.isLocked() && table.getReadLockCount() == 0;
        }

        String node() {
            return Weft.nodeName();
        }
    }

    private static Gate fresh() {
        return Weft.get(Gate.class, UUID.randomUUID().toString());
    }

    private static Gate gateOn(String node) {
        return Stream.generate(LostLockTest::fresh)
                .filter(gate -> gate.node().equals(node))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aBlockedHolderFailsAndIsNotInterruptedAndAStuckOneKeepsItsObjectClosed() throws Exception {
        LogicalThread<?> idler = Weft.start(() -> new Semaphore(0).tryAcquire(1, TimeUnit.HOURS));
        List<Callable<?>> ways = List.of(
                () -> {
                    Thread.sleep(EVENTUALLY);
                    return null;
                },
                () -> new Semaphore(0).tryAcquire(1, TimeUnit.HOURS),
                () -> new FutureTask<>(() -> 0).get(),
                () -> idler.join());
        String node = fresh().node();
        CountDownLatch holding = new CountDownLatch(ways.size());
        List<FutureTask<?>> holders = ways.stream()
                .<FutureTask<?>>map(way -> new FutureTask<>(() -> {
                    gateOn(node).hold();
                    holding.countDown();
                    return way.call();
                }))
                .toList();
        holders.forEach(Thread.ofPlatform().daemon()::start);
        holding.await();
        Gate kept = gateOn(node);
        Semaphore library = new Semaphore(0);
        LogicalThread<?> stuck = Weft.start(() -> {
            kept.hold();
            library.acquireUninterruptibly();
            return null;
        });
        while (!library.hasQueuedThreads()) {
            Thread.sleep(5);
        }
        Gate other = gateOn(node);

        Faults.kill(node);

        for (FutureTask<?> holder : holders) {
            assertThatThrownBy(() -> holder.get(EVENTUALLY.toSeconds(), TimeUnit.SECONDS))
                    .hasCauseInstanceOf(ThreadFailedError.class);
        }
        assertThatThrownBy(() -> stuck.join(EVENTUALLY)).hasCauseInstanceOf(ThreadFailedError.class);
        assertThat(retrying(other::isFree)).isTrue();
        assertThatThrownBy(kept::isFree).isInstanceOf(ThreadFailedError.class).hasMessageContaining("stays closed");
        library.release();
        assertThat(retrying(kept::isFree)).isTrue();
        idler.interrupt();
        Faults.start(node);
        Faults.awaitReady();
    }

    @Test
    void waitersOnAConditionFailWithTheHolderAndTheObjectServesAgain() throws Exception {
        for (boolean onTable : List.of(false, true)) {
            Gate gate = fresh();
            List<LogicalThread<Object>> waiters = Stream.generate(() -> Weft.start(() -> {
                        gate.await(onTable);
                        return null;
                    }))
                    .limit(3)
                    .toList();
            while (gate.waiters < waiters.size()) {
                Thread.sleep(5);
            }

            Weft.start(() -> {
                        if (onTable) {
                            gate.read();
                        } else {
                            gate.hold();
                        }
                        return null;
                    })
                    .join();

            for (LogicalThread<?> waiter : waiters) {
                assertThatThrownBy(() -> waiter.join(EVENTUALLY)).hasCauseInstanceOf(ThreadFailedError.class);
            }
            assertThat(retrying(gate::isFree)).isTrue();
        }
    }
}
