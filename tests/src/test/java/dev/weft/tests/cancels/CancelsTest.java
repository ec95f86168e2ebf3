package dev.weft.tests.cancels;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.since;
import static dev.weft.tests.harness.Watch.assertHeldUp;
import static dev.weft.tests.harness.Watch.outcomeOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Retry;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Timed;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@OnCluster(nodes = 3)
class CancelsTest {
    private static final Duration SHORT = Duration.ofMillis(100);

    interface Code<T> {
        T run() throws Exception;
    }

    @Shared
    static class Dock {
        private int bookings;
        private int notes;

        static Dock fresh() {
            return Weft.get(Dock.class, UUID.randomUUID().toString());
        }

        static Dock apartFrom(Dock other) {
            String node = other.node();
            return Stream.generate(Dock::fresh)
                    .filter(dock -> !dock.node().equals(node))
                    .findFirst()
                    .orElseThrow();
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized int book() {
            return ++bookings;
        }

        int bookInBlock() {
            synchronized (this) {
                return ++bookings;
            }
        }

        synchronized int park() throws InterruptedException {
            while (true) {
                wait();
            }
        }

        List<Integer> noteInChildren() throws InterruptedException {
            return Weft.firstOf(1, EVENTUALLY, List.<Callable<Integer>>of(() -> ++notes));
        }

        int notes() {
            return notes;
        }

        int pass(Dock next) {
            return next.book();
        }

        <T> T call(Code<T> code) throws Exception {
            return code.run();
        }
    }

    @Shared
    static class Unmade {
        Unmade() {
            Weft.currentThread().cancel();
            Weft.get(Dock.class, "for a constructor").book();
        }
    }

    private static int sleep() throws InterruptedException {
        Thread.sleep(EVENTUALLY);
        return 0;
    }

    private static void assertRuns(LogicalThread<?> thread) {
        assertThatThrownBy(() -> thread.join(SHORT)).isInstanceOf(TimeoutException.class);
    }

    private static void assertEndsWith(Class<? extends Throwable> type, LogicalThread<?> thread) {
        assertThatThrownBy(() -> thread.join(FAILURE_LIMIT)).hasCauseInstanceOf(type);
    }

    /** The JDK takes the status off a thread in each of these waits, and puts it back afterwards. */
    private static List<Runnable> uninterruptibleWaitsFor(CompletableFuture<?> gate) {
        Semaphore permits = new Semaphore(0);
        StampedLock lock = new StampedLock();
        long stamp = lock.writeLock();
        Phaser phaser = new Phaser(2);
        ForkJoinTask<?> task = ForkJoinTask.adapt(() -> {});
        var _ = gate.thenRun(() -> {
            permits.release();
            lock.unlock(stamp);
            phaser.arrive();
            task.quietlyComplete();
        });
        return List.of(
                gate::join, permits::acquireUninterruptibly, lock::readLock, phaser::arriveAndAwaitAdvance, task::join);
    }

    /** Starts the plan once for each such wait, signals the threads while they are in those, and lets them go on. */
    private static <T> List<LogicalThread<T>> signalledInWaits(
            Function<Runnable, Callable<T>> plan, List<Consumer<LogicalThread<?>>> signals) {
        CompletableFuture<Boolean> gate = new CompletableFuture<>();
        List<LogicalThread<T>> threads = uninterruptibleWaitsFor(gate).stream()
                .map(plan)
                .map(Weft::start)
                .toList();
        for (Consumer<LogicalThread<?>> signal : signals) {
            threads.forEach(signal);
            threads.forEach(CancelsTest::assertRuns);
        }
        gate.complete(true);
        return threads;
    }

    @Test
    void aCancelOutlastsAnInterruptInAWaitThatNeitherEnds() {
        Dock dock = Dock.fresh();
        signalledInWaits(
                        wait -> () -> {
                            wait.run();
                            return dock.book();
                        },
                        List.of(LogicalThread::cancel, LogicalThread::interrupt))
                .forEach(thread -> assertEndsWith(CancellationException.class, thread));
        assertThat(dock.book()).isEqualTo(1);
    }

    @Test
    void andAnInterruptOutlastsADeadline() throws Exception {
        for (LogicalThread<Boolean> thread : CancelsTest.<Boolean>signalledInWaits(
                wait -> () -> {
                    var _ = Weft.within(SHORT.multipliedBy(2), Executors.callable(wait)::call);
                    return Thread.interrupted();
                },
                List.of(LogicalThread::interrupt))) {
            assertThat(thread.join()).isTrue();
        }
    }

    @Test
    void butACancelThatWasUsedUpBeforeSuchAWaitDoesNotComeBack() throws Exception {
        Dock dock = Dock.fresh();
        for (LogicalThread<Boolean> thread : CancelsTest.<Boolean>signalledInWaits(
                wait -> () -> {
                    assertThatThrownBy(CancelsTest::sleep).isInstanceOf(InterruptedException.class);
                    wait.run();
                    return dock.book() > 0 && Thread.interrupted();
                },
                List.of(LogicalThread::cancel, LogicalThread::interrupt))) {
            assertThat(thread.join()).isTrue();
        }
    }

    /** A wait as libraries write it. It ends once it has taken the status off that often, and puts it back once. */
    private static boolean waitThrough(int signals) {
        for (int i = 0; i < signals; i++) {
            assertThatThrownBy(() -> Thread.sleep(EVENTUALLY)).isInstanceOf(InterruptedException.class);
        }
        Thread.currentThread().interrupt();
        return true;
    }

    @Test
    void aLibrarysWaitPutsBackASignalThatCameBeforeADeadline() throws Exception {
        Dock dock = Dock.fresh();
        for (Consumer<LogicalThread<?>> signal :
                List.<Consumer<LogicalThread<?>>>of(LogicalThread::interrupt, LogicalThread::cancel)) {
            signal.accept(Weft.currentThread());
            var _ = Weft.within(SHORT, () -> dock.call(() -> waitThrough(2)));
            assertThat(List.of(Thread.interrupted(), Thread.interrupted())).containsExactly(true, false);
        }
    }

    @Test
    void andADeadlineThatCameBeforeAnotherSignal() {
        Dock dock = Dock.fresh();
        assertThatThrownBy(() -> Weft.within(SHORT, () -> {
                    var _ = Weft.within(SHORT.multipliedBy(2), () -> waitThrough(2));
                    return dock.book();
                }))
                .isInstanceOf(TimeoutException.class);
        LogicalThread<Boolean> interrupted =
                Weft.start(() -> Weft.within(Duration.ZERO, () -> waitThrough(2) && dock.book() > 0));
        assertRuns(interrupted);
        interrupted.interrupt();
        assertEndsWith(TimeoutException.class, interrupted);
        assertThat(dock.book()).isEqualTo(1);
    }

    @Test
    void aDeadlineCancelsTheChildrenOfAParentThatItCannotWake() {
        Dock held = Dock.fresh();
        synchronized (held) {
            assertEndsWith(
                    TimeoutException.class,
                    Weft.start(() -> Weft.within(
                            SHORT, () -> Weft.fork(held::book).toFuture().join())));
        }
        assertThat(held.book()).isEqualTo(1);
    }

    @Test
    void aChildOutlivesTheUncancellableBlockOfItsForkButNotTheDeadlineAroundThat() throws Exception {
        LogicalThread<?> child = Weft.within(EVENTUALLY, () -> {
            LogicalThread<?> forked = Weft.uncancellable(() -> Weft.fork(CancelsTest::sleep));
            assertThat(Weft.within(EVENTUALLY, forked::isAlive)).isTrue();
            assertRuns(forked);
            return forked;
        });
        assertEndsWith(InterruptedException.class, child);
    }

    @Test
    void aCancelOrADeadlineEndsEachKindOfQueueing() throws Exception {
        Dock held = Dock.fresh();
        Dock other = Dock.apartFrom(held);
        List<Callable<?>> ways = List.of(
                held::book,
                held::bookInBlock,
                () -> other.pass(held),
                () -> Weft.atomically(() -> other.book() + held.book()),
                () -> Weft.delete(Dock.class, Weft.keyOf(held)),
                () -> {
                    synchronized (held) {
                        return held.book();
                    }
                });
        synchronized (held) {
            for (Callable<?> way : ways) {
                LogicalThread<?> queued = Weft.start(Retry.DEFAULT, way);
                assertRuns(queued);
                queued.interrupt();
                assertRuns(queued);
                queued.cancel();
                assertEndsWith(CancellationException.class, queued);
                assertEndsWith(TimeoutException.class, Weft.start(() -> Weft.within(SHORT, way::call)));
            }
            assertThat(Weft.start(() -> Weft.tryLock(held, SHORT, held::book)).join())
                    .isFalse();
            LogicalThread<?> trying = Weft.start(() -> Weft.tryLock(held, EVENTUALLY, held::book));
            trying.interrupt();
            assertEndsWith(InterruptedException.class, trying);
        }
        assertThat(Weft.tryLock(held, Duration.ZERO, held::book)).isTrue();
        assertThat(List.of(held.book(), other.book())).containsExactly(2, 1);
    }

    @Test
    void aCancelThatRacesWithTheGrantBooksOrThrows() throws Exception {
        Dock dock = Dock.fresh();
        int booked = 0;
        for (int i = 0; i < 200; i++) {
            LogicalThread<Integer> queued;
            synchronized (dock) {
                queued = Weft.start(() -> {
                    try {
                        return Math.min(1, dock.book());
                    } catch (CancellationException _) {
                        synchronized (dock) {
                            return Thread.interrupted() ? -1000 : 0;
                        }
                    }
                });
                LockSupport.parkNanos(i * 5_000L);
                if (i % 2 == 0) {
                    queued.cancel();
                }
            }
            if (i % 2 != 0) {
                queued.cancel();
            }
            booked += queued.join(EVENTUALLY);
        }
        assertThat(dock.book()).isEqualTo(booked + 1);
    }

    @Test
    void aDeadlineIsASignalOfItsOwn() throws Exception {
        Dock dock = Dock.fresh();
        assertThatThrownBy(() -> Weft.within(SHORT, dock::park))
                .isInstanceOf(TimeoutException.class)
                .hasCauseInstanceOf(InterruptedException.class);
        Dock next = Dock.apartFrom(dock);
        assertThatThrownBy(() -> Weft.within(
                        SHORT,
                        () -> dock.call(() -> {
                            while (true) {
                                next.book(); // no one stay on a node is long enough
                            }
                        })))
                .isInstanceOf(TimeoutException.class)
                .hasCauseInstanceOf(CancellationException.class);
        assertThatThrownBy(() -> dock.call(() -> Weft.within(SHORT, dock::park)))
                .isInstanceOf(TimeoutException.class);
        assertThatThrownBy(() -> Weft.within(Duration.ZERO, () -> Integer.parseInt(dock.node())))
                .isInstanceOf(NumberFormatException.class);
        assertThat(Thread.interrupted()).isFalse();

        Thread.currentThread().interrupt();
        assertThat(Weft.within(Duration.ZERO, () -> dock.call(() -> 1))).isEqualTo(1);
        Code<List<Boolean>> takeAndPutBack = () -> {
            List<Boolean> all = List.of(Thread.interrupted(), Thread.interrupted(), Thread.interrupted());
            Thread.currentThread().interrupt();
            return all;
        };
        assertThat(Weft.within(Duration.ZERO, () -> dock.call(takeAndPutBack))).containsExactly(true, true, false);
        var _ = Thread.interrupted(); // MixedSignalsTest judges whether a used interrupt may come back
        assertThat(Thread.interrupted()).isFalse();
        assertThat(Weft.within(Duration.ZERO, () -> dock.call(takeAndPutBack))).containsExactly(true, false, false);
        assertThat(Thread.interrupted()).isFalse();
    }

    @Test
    void aCancelWaitsForUncancellableCodeAndSparesAReentry() {
        Dock dock = Dock.fresh();
        synchronized (dock) {
            Weft.currentThread().cancel();
            dock.book();
        }
        assertThat(Weft.uncancellable(() -> dock.book() == 2 && !Thread.interrupted()))
                .isTrue();
        assertThatThrownBy(dock::book).isInstanceOf(CancellationException.class);
        assertThat(dock.book()).isEqualTo(3);

        Dock unmade = Dock.fresh();
        Weft.currentThread().cancel();
        assertThatThrownBy(unmade::book).isInstanceOf(CancellationException.class);
        assertThat(Weft.exists(Dock.class, Weft.keyOf(unmade))).isFalse();
    }

    @Test
    void aBlockThatIsAnObjectsFirstUseThrowsWhatTheConstructorDoes() {
        Unmade unmade = Weft.get(Unmade.class, "{beside}");
        Code<Boolean> block = () -> {
            synchronized (unmade) {
                return true;
            }
        };
        Code<Boolean> tried = () -> Weft.tryLock(unmade, EVENTUALLY, () -> {});
        for (Code<Boolean> use : List.of(block, tried)) {
            assertThatThrownBy(use::run).isInstanceOf(CancellationException.class);
            assertThatThrownBy(() -> Weft.get(Dock.class, "{beside}").call(use))
                    .isInstanceOf(CancellationException.class);
            assertThatThrownBy(() -> Weft.atomically(use::run)).isInstanceOf(CancellationException.class);
        }
        assertThat(Weft.exists(Unmade.class, "{beside}")).isFalse();
    }

    @Test
    void aTransactionThatBeginsAgainMeetsItsCancelAgain() throws Exception {
        Dock first = Dock.fresh();
        Dock second = Dock.fresh();
        CountDownLatch hasSecond = new CountDownLatch(1);
        LogicalThread<Integer> cancelled;
        synchronized (first) {
            cancelled = Weft.start(() -> Weft.atomically(() -> {
                if (hasSecond.getCount() > 0) {
                    Weft.currentThread().cancel();
                    assertThatThrownBy(second::book).isInstanceOf(CancellationException.class);
                }
                second.book();
                hasSecond.countDown();
                return first.book();
            }));
            hasSecond.await();
            assertThat(second.book()).isEqualTo(1); // it closes a cycle, which undoes the transaction
        }
        assertEndsWith(CancellationException.class, cancelled);
    }

    @Test
    void childrenEndWithTheirParentOrTheirScope() throws Exception {
        Dock dock = Dock.fresh();
        Code<LogicalThread<Integer>> fork = () -> Weft.fork(CancelsTest::sleep);
        assertThatThrownBy(fork::run).isInstanceOf(RefusedError.class);
        assertThatThrownBy(() -> dock.call(fork)).isInstanceOf(RefusedError.class);
        assertThatThrownBy(() -> Weft.within(EVENTUALLY, () -> Weft.atomically(fork::run)))
                .isInstanceOf(RefusedError.class);
        assertEndsWith(InterruptedException.class, Weft.within(EVENTUALLY, () -> dock.call(fork)));
        assertEndsWith(
                InterruptedException.class, Weft.start(() -> dock.call(fork)).join());

        CompletableFuture<LogicalThread<Integer>> child = new CompletableFuture<>();
        CountDownLatch cancelled = new CountDownLatch(1);
        LogicalThread<?> parent = Weft.start(() -> {
            child.complete(Weft.fork(() -> {
                assertThatThrownBy(CancelsTest::sleep).isInstanceOf(InterruptedException.class);
                cancelled.countDown();
                return sleep();
            }));
            assertThatThrownBy(dock::park).isInstanceOf(InterruptedException.class);
            cancelled.await();
            return 0;
        });
        assertRuns(child.get());
        assertThat(parent.toFuture().cancel(true)).isTrue();
        parent.join(EVENTUALLY);
        assertRuns(child.get()); // its parent's end is no second cancel
        child.get().cancel();
    }

    private static long forkDown(int levels, Box bottom) throws Exception {
        return levels == 0
                ? bottom.add(1) + sleep()
                : Weft.fork(() -> forkDown(levels - 1, bottom)).join();
    }

    @Test
    void cancellingDeeplyNestedForksHarmsNobodyElse() throws Exception {
        Box planner = Box.fresh();
        Box gate = Box.beside(planner);
        LogicalThread<Long> bystander = Weft.start(() -> gate.awaitCount(2));
        LogicalThread<Long> plan = Weft.start(() -> planner.call(() -> forkDown(5_000, gate)));
        gate.awaitCount(1);
        assertHeldUp(plan);
        plan.cancel();
        Object outcome = outcomeOf(plan);
        retrying(() -> gate.add(1));
        assertThat(outcomeOf(bystander)).as("the bystander on the plan's node").isEqualTo(2L);
        assertThat(outcome).isInstanceOf(Exception.class);
    }

    @Test
    @Timed
    void aFanOutSkipsAFrozenNodeAndAKilledParentTakesItsChildren() throws Exception {
        Dock frozen = Dock.fresh();
        Dock well = Dock.apartFrom(frozen);
        String node = frozen.node();
        assertThat(frozen.noteInChildren()).containsExactly(1);
        List<Callable<String>> tasks = List.of(frozen::node, well::node, () -> "" + Integer.parseInt(well.node()));
        assertThat(well.call(() -> Weft.firstOf(3, EVENTUALLY, tasks))).hasSize(2);
        Faults.pause(node);
        try {
            long start = System.nanoTime();
            assertThat(Weft.firstOf(3, Duration.ofMillis(300), tasks)).doesNotContain(node);
            assertThat(since(start)).isLessThan(Duration.ofSeconds(2));
        } finally {
            Faults.resume(node);
        }

        CompletableFuture<LogicalThread<Integer>> child = new CompletableFuture<>();
        LogicalThread<?> parent = Weft.start(() -> child.complete(Weft.fork(well::park)) ? frozen.park() : 0);
        assertRuns(parent);
        // This thread fails with the node too, and goes on under a new ID. Its deadline must stay with it.
        assertThatThrownBy(() -> Weft.within(Duration.ofSeconds(3), () -> {
                    assertThatThrownBy(() -> {
                                synchronized (frozen) {
                                    Faults.kill(node);
                                }
                            })
                            .isInstanceOf(ThreadFailedError.class);
                    return well.park();
                }))
                .isInstanceOf(TimeoutException.class);
        assertEndsWith(InterruptedException.class, child.get());
        assertThat(Weft.start(Retry.DEFAULT, frozen::notes).join()).isEqualTo(1);
    }
}
