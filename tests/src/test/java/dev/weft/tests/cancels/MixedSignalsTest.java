package dev.weft.tests.cancels;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.since;
import static dev.weft.tests.harness.Promises.startMany;
import static dev.weft.tests.harness.Watch.assertHeldUp;
import static dev.weft.tests.harness.Watch.endsWithin;
import static dev.weft.tests.harness.Watch.eventually;
import static dev.weft.tests.harness.Watch.outcomeOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.Pipe;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** When a thread has several signals, none is lost, held back or taken for another. */
@OnCluster(nodes = 1, jvmOptions = "-Xmx256m")
class MixedSignalsTest {
    private static final Duration SHORT = Duration.ofMillis(100);

    /** A plan gets to its wait well before this limit. */
    private static final Duration LIMIT = Duration.ofSeconds(2);

    private static long sleep() throws InterruptedException {
        Thread.sleep(EVENTUALLY);
        return 0;
    }

    /** It uses up no signal. */
    private static void computeFor(Duration time) {
        for (long start = System.nanoTime(); since(start).compareTo(time) < 0; ) {
            Thread.onSpinWait();
        }
    }

    /** A cancelled plan waits until after its limit. It must book neither its first choice nor its fallback. */
    private static void assertCancelOutlastsTheLimitIn(Callable<?> wait, Runnable endWait) throws Exception {
        Box bookings = Box.fresh();
        CountDownLatch cancelled = new CountDownLatch(1);
        LogicalThread<Long> plan = Weft.start(() -> {
            try {
                return Weft.within(LIMIT, () -> {
                    Weft.currentThread().cancel();
                    cancelled.countDown();
                    wait.call();
                    return bookings.add(1);
                });
            } catch (TimeoutException _) {
                return bookings.add(1);
            }
        });
        cancelled.await();
        endsWithin(LIMIT.plusSeconds(1), plan);
        endWait.run();
        Object outcome = outcomeOf(plan);
        assertThat(bookings.count()).as("bookings after the signal").isZero();
        assertThat(outcome).isInstanceOf(CancellationException.class);
    }

    @Shared
    static class Archive {
        long store(byte[] papers, boolean stays) throws InterruptedException {
            return stays ? sleep() : papers.length;
        }
    }

    @Test
    @Tag("long")
    void aCancelOutlastsADeadlineInTheWaitForRoomForArguments() throws Exception {
        Archive archive = Weft.get(Archive.class, "all");
        byte[] megabyte = new byte[1 << 20];
        Callable<Long> store = () -> archive.store(new byte[10_000], false);
        store.call();
        int roomInMegabytes = (int) ((Runtime.getRuntime().maxMemory() / 16) >> 20);
        List<LogicalThread<Long>> others = startMany(roomInMegabytes + 1, () -> archive.store(megabyte, true));
        eventually(() -> !endsWithin(Duration.ofSeconds(1), Weft.start(store)));
        assertCancelOutlastsTheLimitIn(store, () -> others.forEach(LogicalThread::cancel));
    }

    @Shared
    static class Yard {
        private final ReentrantLock lock = new ReentrantLock();

        long use(Box.Code<Long> work) throws Exception {
            lock.lock();
            try {
                return work.run();
            } finally {
                lock.unlock();
            }
        }
    }

    @Test
    void aCancelOutlastsADeadlineInTheWaitForAPrivateLock() throws Exception {
        Yard yard = Weft.get(Yard.class, "north");
        Box gate = Box.fresh();
        Weft.start(() -> yard.use(() -> gate.add(1) + gate.awaitCount(2)));
        gate.awaitCount(1);
        assertCancelOutlastsTheLimitIn(() -> yard.use(() -> 0L), () -> gate.add(1));
    }

    @Test
    void aCancelOutlastsADeadlineInAQuietJoin() throws Exception {
        ForkJoinTask<?> step = ForkJoinTask.adapt(() -> {});
        Callable<?> wait = () -> {
            step.quietlyJoin();
            return null;
        };
        assertCancelOutlastsTheLimitIn(wait, step::quietlyInvoke);
    }

    @Test
    @SuppressWarnings("WaitNotInLoop") // the test ends the one wait
    void aDeadlineOutlastsAnInterruptWhileAWaiterTakesItsLockBack() throws Exception {
        Box bookings = Box.fresh();
        ReentrantLock lock = new ReentrantLock();
        Condition quoted = lock.newCondition();
        CountDownLatch asked = new CountDownLatch(1);
        LogicalThread<Long> plan = Weft.start(() -> Weft.within(LIMIT, () -> {
            lock.lock();
            try {
                asked.countDown();
                var _ = quoted.await(1, TimeUnit.HOURS);
            } finally {
                lock.unlock();
            }
            var _ = Thread.interrupted();
            return bookings.add(1);
        }));
        asked.await();
        lock.lock();
        try {
            quoted.signal();
            endsWithin(LIMIT.plusSeconds(1), plan);
            plan.interrupt();
            assertHeldUp(plan);
        } finally {
            lock.unlock();
        }
        assertThat(outcomeOf(plan)).isInstanceOf(TimeoutException.class);
        assertThat(bookings.count()).as("bookings after the limit").isZero();
    }

    @Test
    void aDeadlineOutlastsAnInterruptInMapConcurrent() throws Exception {
        Box bookings = Box.fresh();
        CountDownLatch asked = new CountDownLatch(1);
        CompletableFuture<Integer> quote = new CompletableFuture<>();
        Function<String, Integer> ask = _ -> {
            asked.countDown();
            return quote.join();
        };
        LogicalThread<Long> plan = Weft.start(() -> Weft.within(SHORT, () -> {
            List<Integer> quotes =
                    Stream.of("carrier").gather(Gatherers.mapConcurrent(2, ask)).toList();
            return bookings.add(quotes.size());
        }));
        asked.await();
        endsWithin(SHORT.plusSeconds(1), plan);
        plan.interrupt();
        assertHeldUp(plan);
        quote.complete(1);
        outcomeOf(plan);
        assertThat(bookings.count()).as("bookings after the signal").isZero();
    }

    /** It awaits a task that does not end. After a signal it waits on in {@code close}. */
    private static long awaitTask(CompletableFuture<Thread> waiter) throws Exception {
        try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Long> task = pool.submit(MixedSignalsTest::sleep);
            waiter.complete(Thread.currentThread());
            return task.get();
        }
    }

    private static void assertAnInterruptEndsClose(LogicalThread<?> plan, Thread waiter) throws Exception {
        eventually(() -> Stream.of(waiter.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("close")));
        assertHeldUp(plan);
        plan.interrupt();
        assertThat(endsWithin(LIMIT, plan))
                .as("whether the interrupt has ended close")
                .isTrue();
    }

    @Test
    void anInterruptEndsAnExecutorsCloseAfterACancel() throws Exception {
        CompletableFuture<Thread> waiter = new CompletableFuture<>();
        LogicalThread<Long> plan = Weft.start(() -> awaitTask(waiter));
        Thread thread = waiter.get();
        assertHeldUp(plan);
        plan.cancel();
        assertAnInterruptEndsClose(plan, thread);
    }

    @Test
    @Tag("long")
    void anInterruptEndsAnExecutorsCloseAfterADeadline() throws Exception {
        CompletableFuture<Thread> waiter = new CompletableFuture<>();
        LogicalThread<Long> plan = Weft.start(() -> Weft.within(LIMIT, () -> awaitTask(waiter)));
        assertAnInterruptEndsClose(plan, waiter.get());
    }

    @Test
    void aCancelThatWasUsedUpBeforeThatCloseDoesNotComeBack() throws Exception {
        Box cleanUps = Box.fresh();
        CompletableFuture<Thread> waiter = new CompletableFuture<>();
        LogicalThread<Long> plan = Weft.start(() -> {
            assertThatThrownBy(() -> awaitTask(waiter)).isInstanceOf(InterruptedException.class);
            return cleanUps.add(1);
        });
        Thread thread = waiter.get();
        plan.cancel();
        assertAnInterruptEndsClose(plan, thread);
        assertThat(outcomeOf(plan)).isEqualTo(1L);
    }

    @Test
    void anInnerWithinThatHasCancelledAChildLeavesTheOuterDeadline() throws Exception {
        Box bookings = Box.fresh();
        LogicalThread<Long> plan = Weft.start(() -> Weft.within(LIMIT, () -> {
            try {
                var _ = Weft.within(SHORT, () -> {
                    Weft.fork(MixedSignalsTest::sleep);
                    computeFor(LIMIT.plus(SHORT));
                    return bookings.count();
                });
            } catch (TimeoutException _) {
                // The plan goes on without this step.
            }
            return bookings.add(1);
        }));
        Object outcome = outcomeOf(plan);
        assertThat(bookings.count()).as("bookings after the outer limit").isZero();
        assertThat(outcome).isInstanceOf(TimeoutException.class);
    }

    @Test
    void aThreadThatInterruptsItselfByItsHandleRestoresItsDeadline() {
        Box bookings = Box.fresh();
        Throwable thrown = catchThrowable(() -> Weft.within(SHORT, () -> {
            assertThatThrownBy(MixedSignalsTest::sleep).isInstanceOf(InterruptedException.class);
            Weft.currentThread().interrupt();
            return bookings.add(1);
        }));
        boolean status = Thread.interrupted();
        assertThat(bookings.count()).as("bookings after the limit").isZero();
        assertThat(thrown).isInstanceOf(TimeoutException.class);
        assertThat(status).isFalse();
    }

    @Test
    @KnownBug(value = "used-interrupt-comes-back", failsWith = "whether the handled interrupt is back")
    void restoringADeadlineDoesNotBringBackAnInterruptThatWasHandled() throws Exception {
        Box box = Box.fresh();
        Thread.currentThread().interrupt();
        var _ = Weft.within(Duration.ZERO, () -> {
            assertThat(Thread.interrupted()).as("the interrupt").isTrue();
            return box.call(() -> {
                assertThatThrownBy(MixedSignalsTest::sleep).as("the deadline").isInstanceOf(InterruptedException.class);
                Thread.currentThread().interrupt();
                return 0;
            });
        });
        assertThat(Thread.interrupted())
                .as("whether the handled interrupt is back")
                .isFalse();
    }

    /** The JDK interrupts a pool's thread whose status a deadline has set, and the body then returns. */
    private static void assertOutlastsADeadline(
            Duration limit, Runnable first, BiConsumer<ExecutorService, Future<?>> interrupt) throws Exception {
        CountDownLatch isLate = new CountDownLatch(1);
        AtomicBoolean sent = new AtomicBoolean();
        CompletableFuture<Boolean> status = new CompletableFuture<>();
        try (ExecutorService pool = Executors.newSingleThreadExecutor()) {
            Future<?> task = pool.submit(() -> {
                var _ = Weft.within(limit, () -> {
                    first.run();
                    while (!Thread.currentThread().isInterrupted()) {
                        Thread.onSpinWait();
                    }
                    isLate.countDown();
                    while (!sent.get()) {
                        Thread.onSpinWait();
                    }
                    return 0;
                });
                return status.complete(Thread.interrupted());
            });
            isLate.await();
            interrupt.accept(pool, task);
            sent.set(true);
            assertThat(status.get()).as("whether the pool's interrupt is left").isTrue();
        }
    }

    @Test
    void theInterruptOfACancelledFutureOutlastsADeadline() throws Exception {
        assertOutlastsADeadline(Duration.ZERO, () -> {}, (_, task) -> task.cancel(true));
    }

    @Test
    void theInterruptOfShutdownNowOutlastsADeadline() throws Exception {
        assertOutlastsADeadline(Duration.ZERO, () -> {}, (pool, _) -> pool.shutdownNow());
    }

    @Test
    void orAWriteToAChannel() throws Exception {
        assertOutlastsADeadline(SHORT, MixedSignalsTest::fillAPipe, (_, task) -> task.cancel(true));
    }

    private static void fillAPipe() {
        assertThatThrownBy(() -> {
                    Pipe pipe = Pipe.open();
                    try (var _ = pipe.source()) {
                        pipe.sink().write(ByteBuffer.allocate(4 << 20));
                    }
                })
                .isInstanceOf(ClosedByInterruptException.class);
    }

    private static void select(long millis) {
        try (Selector selector = Selector.open()) {
            selector.select(millis);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void soDoesACancelledFuturesAfterAWaitInASelector() throws Exception {
        assertOutlastsADeadline(Duration.ofSeconds(1), () -> select(1), (_, task) -> task.cancel(true));
    }

    @Test
    void andAfterOneThatTheDeadlineHasEnded() throws Exception {
        assertOutlastsADeadline(SHORT, () -> select(EVENTUALLY.toMillis()), (_, task) -> task.cancel(true));
    }

    @Test
    void aFuturesCancelDoesNotWaitForItsStages() throws Exception {
        Box dock = Box.fresh();
        CountDownLatch inStage = new CountDownLatch(1);
        LogicalThread<Long> plan;
        LogicalThread<Boolean> canceller;
        synchronized (dock) {
            plan = Weft.start(() -> dock.add(1));
            assertHeldUp(plan);
            CompletableFuture<Long> future = plan.toFuture();
            var _ = future.whenComplete((_, _) -> {
                inStage.countDown();
                dock.count();
            });
            canceller = Weft.start(() -> future.cancel(true));
            inStage.await();
            endsWithin(LIMIT, plan);
        }
        assertThat(canceller.join(EVENTUALLY)).isTrue();
        Object outcome = outcomeOf(plan);
        assertThat(dock.count()).as("bookings of the cancelled plan").isZero();
        assertThat(outcome).isInstanceOf(CancellationException.class);
    }
}
