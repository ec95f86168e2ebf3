package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.OnCluster;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The JDK's waits that ignore interrupts, in an object. A refused release is what discards it here. */
@OnCluster(nodes = 1)
class UninterruptibleWaitsTest {
    enum Way {
        JOIN,
        PERMIT,
        PERMITS,
        WRITE,
        READ,
        ARRIVE,
        ADVANCE
    }

    static final class OneRound extends Phaser {
        OneRound() {
            super(2);
        }

        @Override
        protected boolean onAdvance(int phase, int parties) {
            return true;
        }
    }

    @Shared
    @SuppressWarnings({"UnusedVariable", "serial"})
    static class Desk {
        private transient CompletableFuture<String> answer = new CompletableFuture<>();
        private transient Semaphore permits = new Semaphore(0, true);
        private transient StampedLock lock = new StampedLock();
        private transient Phaser phaser = new Phaser(2);
        private transient long stamp;
        private transient volatile @Nullable Thread waiter;
        private @Nullable Object unsavable;

        void useSubclasses() {
            answer = new CompletableFuture<>() {};
            permits = new Semaphore(0, true) {};
            lock = new StampedLock() {};
            phaser = new OneRound();
        }

        /** A reader can never get the write lock. */
        @SuppressWarnings("LockNotBeforeTry")
        boolean upgrade() {
            ReentrantReadWriteLock both = new ReentrantReadWriteLock();
            Lock write = new ReentrantReadWriteLock.WriteLock(both) {};
            both.readLock().lock();
            waiter = Thread.currentThread();
            write.lock();
            return true;
        }

        void useAnOverride() {
            permits = new Semaphore(0) {
                @Override
                public void acquireUninterruptibly() {
                    super.acquireUninterruptibly(2);
                }
            };
        }

        int arrive() {
            waiter = Thread.currentThread();
            return phaser.arriveAndAwaitAdvance();
        }

        /** Returns whether the thread is interrupted afterwards. */
        boolean await(Way way) {
            stamp = lock.writeLock();
            waiter = Thread.currentThread();
            switch (way) {
                case JOIN -> answer.join();
                case PERMIT -> permits.acquireUninterruptibly();
                case PERMITS -> permits.acquireUninterruptibly(2);
                case WRITE -> lock.unlockWrite(lock.writeLock());
                case READ -> lock.unlockRead(lock.readLock());
                case ARRIVE -> phaser.arriveAndAwaitAdvance();
                case ADVANCE -> phaser.awaitAdvance(phaser.arrive());
            }
            return Thread.interrupted();
        }

        boolean isAwaited() {
            Thread thread = waiter;
            return thread != null && thread.getState() == Thread.State.WAITING;
        }

        void endWaits() {
            lock.unlockWrite(stamp);
            answer.complete("done");
            permits.release(2);
            phaser.arrive();
        }

        void fail() {
            answer.completeExceptionally(new IllegalStateException("no quote"));
        }

        synchronized void spoil() {
            unsavable = Thread.currentThread();
        }
    }

    private static Desk fresh() {
        return Weft.get(Desk.class, UUID.randomUUID().toString());
    }

    private static LogicalThread<Boolean> waitAt(Desk desk, Way way) throws InterruptedException {
        return whenWaiting(desk, Weft.start(() -> desk.await(way)));
    }

    private static LogicalThread<Boolean> whenWaiting(Desk desk, LogicalThread<Boolean> waiter)
            throws InterruptedException {
        while (!desk.isAwaited()) {
            Thread.sleep(10);
        }
        return waiter;
    }

    @Test
    void suchAWaitDoesNotKeepADiscardedObjectOutOfService() throws Exception {
        for (Way way : Way.values()) {
            Desk desk = fresh();
            assertThat(isServedAfterADiscard(desk, waitAt(desk, way)))
                    .as("%s", way)
                    .isTrue();
        }
    }

    private static boolean isServedAfterADiscard(Desk desk, LogicalThread<?> waiter) {
        assertThatThrownBy(desk::spoil).isInstanceOf(RefusedError.class);
        assertThatThrownBy(() -> waiter.join(FAILURE_LIMIT)).hasCauseInstanceOf(ThreadFailedError.class);
        return !desk.isAwaited();
    }

    @Test
    void norDoesOneOnASubclass() throws Exception {
        for (Way way : Way.values()) {
            Desk desk = fresh();
            desk.useSubclasses();
            assertThat(isServedAfterADiscard(desk, waitAt(desk, way)))
                    .as("%s", way)
                    .isTrue();
        }
    }

    @Test
    void norDoesOneOnASubclassOfALock() throws Exception {
        Desk desk = fresh();
        assertThat(isServedAfterADiscard(desk, whenWaiting(desk, Weft.start(desk::upgrade))))
                .isTrue();
    }

    @Test
    void norDoesOneInAnOverride() throws Exception {
        Desk desk = fresh();
        desk.useAnOverride();
        assertThat(isServedAfterADiscard(desk, waitAt(desk, Way.PERMIT))).isTrue();
    }

    @Test
    void aPhaserThatEndsGivesItsPartiesTheJdksResults() throws Exception {
        Desk desk = fresh();
        desk.useSubclasses();
        LogicalThread<Integer> other = Weft.start(desk::arrive);
        assertThat(List.of(desk.arrive(), other.join(EVENTUALLY))).containsExactlyInAnyOrder(1, Integer.MIN_VALUE + 1);
    }

    @Test
    void anInterruptEndsNoSuchWaitAndIsKept() throws Exception {
        for (Way way : Way.values()) {
            Desk desk = fresh();
            LogicalThread<Boolean> waiter = waitAt(desk, way);
            waiter.interrupt();
            // It has had its interrupt, and must come to rest in the wait again.
            while (!desk.isAwaited()) {
                assertThat(waiter.isAlive()).as("%s", way).isTrue();
                Thread.sleep(10);
            }
            desk.endWaits();
            assertThat(waiter.join(EVENTUALLY)).as("%s", way).isTrue();
        }
    }

    @Test
    void aJoinReportsAFailureAsTheJdksDoes() throws Exception {
        Desk desk = fresh();
        LogicalThread<Boolean> waiter = waitAt(desk, Way.JOIN);
        desk.fail();
        assertThatThrownBy(() -> waiter.join(EVENTUALLY))
                .cause()
                .isInstanceOf(CompletionException.class)
                .hasRootCauseMessage("no quote");
    }
}
