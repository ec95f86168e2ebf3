package dev.weft.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CarrierLoopTest {
    private static final Loop.Gate OPEN = new Loop.Gate() {
        @Override
        public boolean tryMount() {
            return true;
        }

        @Override
        public void unmounted() {}
    };

    private static final CountDownLatch INITIALISER_MAY_END = new CountDownLatch(1);
    private static final CountDownLatch INITIALISER_BEGAN = new CountDownLatch(1);

    private final CompletableFuture<Throwable> bug = new CompletableFuture<>();
    private final CarrierLoop loop = CarrierLoop.start(bug::complete);
    private volatile boolean stop;

    @AfterEach
    void close() {
        stop = true;
        loop.close();
    }

    @Test
    void aChildKeepsNothingOfAThreadThatHasEnded() throws Exception {
        CompletableFuture<Thread> child = new CompletableFuture<>();
        WeakReference<byte[]> data = runParent(child);
        for (int collections = 0; collections < 100 && !data.refersTo(null); collections++) {
            System.gc();
            Thread.sleep(20);
        }
        assertThat(data.get()).isNull();
        child.get().start();
        assertThat(child.get().join(Duration.ofSeconds(30))).isTrue();
    }

    private WeakReference<byte[]> runParent(CompletableFuture<Thread> child) throws InterruptedException {
        byte[] data = new byte[1];
        Thread parent = loop.newThread(
                () -> {
                    data[0]++;
                    child.complete(Thread.ofVirtual().unstarted(() -> {}));
                },
                OPEN);
        parent.start();
        parent.join();
        return new WeakReference<>(data);
    }

    @Test
    void timersRunInOrderUnderTheLockUnlessCancelled() throws Exception {
        List<Integer> ran = new ArrayList<>();
        CompletableFuture<Boolean> locked = new CompletableFuture<>();
        try (var _ = loop.lock()) {
            loop.schedule(Long.MAX_VALUE, () -> ran.add(-1));
            for (int i = 0; i < 20_000; i++) {
                int number = i;
                Loop.Timer timer = loop.schedule(1_000_000, () -> ran.add(number));
                if (i % 2 == 1) {
                    timer.cancel();
                }
            }
            loop.schedule(2_000_000, () -> locked.complete(loop.holdsLock()));
        }
        assertThat(locked.get()).isTrue();
        assertThat(ran).hasSize(10_000).isSorted().allMatch(number -> number % 2 == 0);
    }

    /** The JDK submits a runnable thread again after each look at its stack. */
    @Test
    void takingAQueuedThreadsStackTraceDoesNotQueueItTwice() throws Exception {
        AtomicInteger mounts = new AtomicInteger();
        Thread thread = loop.newThread(Thread::yield, new Loop.Gate() {
            @Override
            public boolean tryMount() {
                if (stop || mounts.get() == 0) {
                    mounts.incrementAndGet();
                    return true;
                }
                return false;
            }

            @Override
            public void unmounted() {}
        });
        thread.start();
        for (int looks = 0; looks < 100; ) {
            looks += thread.getStackTrace().length > 0 ? 1 : 0;
            Thread.sleep(1);
        }
        stop = true;
        thread.join();
        start(() -> {}).join();

        assertThat(mounts).hasValue(2);
    }

    @Test
    void batchEndTasksRunAfterTheThreadThatAskedAndMayAskAgain() throws Exception {
        List<String> order = Collections.synchronizedList(new ArrayList<>());
        CountDownLatch done = new CountDownLatch(1);
        start(() -> {
            try (var _ = loop.lock()) {
                loop.atBatchEnd(() -> {
                    order.add("end");
                    loop.atBatchEnd(done::countDown);
                });
                order.add("thread");
            }
        });
        done.await();
        assertThat(order).containsExactly("thread", "end");
    }

    @Test
    void noWakeUpFromAnotherThreadIsLost() {
        Semaphore ran = new Semaphore(0);
        for (int i = 0; i < 40_000; i++) {
            switch (i % 4) {
                case 0 -> loop.execute(ran::release);
                case 1 -> start(ran::release);
                case 2 -> locked(() -> loop.atBatchEnd(ran::release));
                default -> locked(() -> loop.schedule(0, ran::release));
            }
            ran.acquireUninterruptibly();
        }
        assertThat(bug).isNotDone();
    }

    @Test
    void aGateBracketsEveryStretchAndCanHoldAThreadBack() throws Exception {
        AtomicInteger tries = new AtomicInteger();
        AtomicInteger inside = new AtomicInteger();
        AtomicInteger wrong = new AtomicInteger();
        Runnable body = () -> {
            for (int i = 0; i < 1_000; i++) {
                wrong.addAndGet(inside.get() == 1 && tries.get() > 20 ? 0 : 1);
                Thread.yield();
            }
        };
        Thread thread = loop.newThread(body, new Loop.Gate() {
            @Override
            public boolean tryMount() {
                return tries.incrementAndGet() > 20 && inside.incrementAndGet() > 0;
            }

            @Override
            public void unmounted() {
                inside.decrementAndGet();
            }
        });
        thread.start();
        thread.join();
        assertThat(wrong).hasValue(0);
    }

    @Test
    void spinnersLeaveRoomForOthersAndEachSeesItsInterrupt() throws Exception {
        int count = 200;
        CountDownLatch spinning = new CountDownLatch(count);
        List<Thread> spinners = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            spinners.add(start(() -> {
                spinning.countDown();
                while (!Thread.interrupted() && !stop) {
                    if (Attention.wanted() && loop.sliceUsed()) {
                        Thread.yield();
                    }
                }
            }));
        }
        spinning.await();
        for (Thread spinner : spinners) {
            start(() -> {}).join();
            assertThat(spinner.isAlive()).isTrue();
            spinner.interrupt();
            loop.hurry(spinner);
            spinner.join();
        }
        assertThat(bug).isNotDone();
    }

    @Test
    void aThreadThatIsInterruptedInTheReadyQueuePassesItAndRunsOnce() throws Exception {
        int crowd = 5_000;
        CountDownLatch left = new CountDownLatch(crowd);
        CompletableFuture<Long> leftThen = new CompletableFuture<>();
        Thread last = loop.newThread(() -> leftThen.complete(left.getCount()), OPEN);
        loop.execute(() -> {
            for (int i = 0; i < crowd; i++) {
                loop.newThread(left::countDown, OPEN).start();
            }
            last.start();
            last.interrupt();
            loop.hurry(last);
        });
        assertThat(leftThen.get()).isGreaterThan(crowd / 2);
        left.await();
        start(() -> {}).join(); // it queues behind the entry that was left
        assertThat(bug).isNotDone();
    }

    /** A thread that a member has just interrupted. */
    private record InterruptedBy(long interrupter) implements Loop.Gate {
        @Override
        public boolean tryMount() {
            return true;
        }

        @Override
        public void unmounted() {}

        @Override
        public boolean takeHurry() {
            return true;
        }
    }

    @Test
    void anInterruptedThreadPassesThoseOfAnotherSendersMassCancel() throws Exception {
        int crowd = 5_000;
        CountDownLatch left = new CountDownLatch(crowd);
        CompletableFuture<Long> leftBefore = new CompletableFuture<>();
        CompletableFuture<Long> leftAfter = new CompletableFuture<>();
        Thread stranger = loop.newThread(() -> leftAfter.complete(left.getCount()), new InterruptedBy(2));
        Runnable cancelled = () -> {
            left.countDown();
            if (left.getCount() < crowd - 100 && leftBefore.complete(left.getCount())) {
                stranger.start();
            }
        };
        loop.execute(() -> {
            for (int i = 0; i < crowd; i++) {
                loop.newThread(cancelled, new InterruptedBy(1)).start();
            }
        });
        assertThat(leftBefore.get() - leftAfter.get()).isLessThan(crowd / 2);
        left.await();
    }

    @Test
    void codeThatNeverYieldsStopsNeitherTimersNorThreads() throws Exception {
        CountDownLatch spinning = new CountDownLatch(3);
        for (int i = 0; i < 3; i++) {
            start(() -> {
                spinning.countDown();
                while (!stop) {
                    Thread.onSpinWait();
                }
            });
        }
        spinning.await();
        awaitTimer();
        assertThat(start(() -> {}).join(Duration.ofSeconds(30))).isTrue();
    }

    @Test
    void hundredsOfThreadsBehindOneClassInitialiserAllFinish() throws Exception {
        AtomicInteger finished = new AtomicInteger();
        List<Thread> threads = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            threads.add(start(() -> finished.addAndGet(Slow.ONE)));
        }
        INITIALISER_BEGAN.await();
        awaitTimer();
        // The hardest case: the initialiser waits for a thread that is queued behind all of them.
        start(INITIALISER_MAY_END::countDown);
        for (Thread thread : threads) {
            thread.join();
        }
        assertThat(finished).hasValue(200);
    }

    @Test
    void anExceptionFromProtocolCodeStopsTheLoop() throws Exception {
        RuntimeException thrown = new IllegalStateException("planted");
        AtomicInteger later = new AtomicInteger();
        try (var _ = loop.lock()) {
            loop.execute(() -> {
                throw thrown;
            });
            loop.execute(later::incrementAndGet);
        }
        assertThat(bug.get()).isSameAs(thrown);
        loop.close();
        assertThat(later).hasValue(0);
    }

    @Test
    void aVirtualThreadStartedByApplicationCodeOutlivesTheLoop() throws Exception {
        Semaphore go = new Semaphore(0);
        CompletableFuture<Thread> child = new CompletableFuture<>();
        start(() -> child.complete(Thread.startVirtualThread(go::acquireUninterruptibly)))
                .join();
        loop.close();
        go.release();
        assertThat(child.get().join(Duration.ofSeconds(30))).isTrue();
    }

    @Test
    void aThreadThatEndsALongSleepDoesNotLookLikeABacklog() throws Exception {
        start(() -> {}).join();
        Thread.sleep(300);
        CompletableFuture<Boolean> overloaded = new CompletableFuture<>();
        start(() -> overloaded.complete(loop.isOverloaded()));

        assertThat(overloaded.get()).isFalse();
    }

    @Test
    void aBacklogOfInterruptedThreadsIsOverload() throws Exception {
        int count = 3_000;
        CountDownLatch ended = new CountDownLatch(count);
        AtomicInteger sawOverload = new AtomicInteger();
        loop.execute(() -> {
            for (int i = 0; i < count; i++) {
                Thread thread = loop.newThread(
                        () -> {
                            for (long start = System.nanoTime(); System.nanoTime() - start < 200_000; ) {
                                Thread.onSpinWait();
                            }
                            sawOverload.addAndGet(loop.isOverloaded() ? 1 : 0);
                            ended.countDown();
                        },
                        OPEN);
                thread.interrupt();
                thread.start();
            }
        });
        ended.await();
        assertThat(sawOverload.get()).isGreaterThan(count / 4);
    }

    @Test
    void aBacklogOfInterruptsThatAreLateAlreadyGivesOtherThreadsFrequentTurns() throws Exception {
        int count = 4_000;
        AtomicInteger ran = new AtomicInteger();
        CountDownLatch halfHaveRun = new CountDownLatch(count / 2);
        loop.execute(() -> {
            for (int i = 0; i < count; i++) {
                Runnable unwinding = () -> {
                    for (long start = System.nanoTime(); System.nanoTime() - start < 200_000; ) {
                        Thread.onSpinWait();
                    }
                    ran.incrementAndGet();
                    halfHaveRun.countDown();
                };
                loop.newThread(unwinding, new InterruptedBy(1)).start();
            }
        });
        halfHaveRun.await();
        int[] passedBy = new int[9];
        for (int i = 0; i < passedBy.length; i++) {
            CompletableFuture<Integer> passed = new CompletableFuture<>();
            loop.execute(() -> {
                int before = ran.get();
                start(() -> passed.complete(ran.get() - before));
            });
            passedBy[i] = passed.get();
        }
        Arrays.sort(passedBy);
        assertThat(passedBy[passedBy.length / 2]).isLessThan(20);
    }

    @Test
    void interruptedThreadsThatComputeOnDoNotKeepTheLoopFromItsWork() throws Exception {
        int count = 60;
        AtomicInteger begun = new AtomicInteger();
        CompletableFuture<Integer> begunBeforeTheLoop = new CompletableFuture<>();
        loop.execute(() -> {
            for (int i = 0; i < count; i++) {
                Thread thread = loop.newThread(
                        () -> {
                            if (begun.getAndIncrement() == 0) {
                                loop.execute(() -> begunBeforeTheLoop.complete(begun.get()));
                            }
                            for (long start = System.nanoTime(); System.nanoTime() - start < 1_000_000; ) {
                                Thread.onSpinWait();
                            }
                        },
                        OPEN);
                thread.interrupt();
                thread.start();
            }
        });

        assertThat(begunBeforeTheLoop.get()).isLessThan(count / 2);
    }

    private void awaitTimer() throws InterruptedException {
        CountDownLatch fired = new CountDownLatch(1);
        locked(() -> loop.schedule(TimeUnit.MILLISECONDS.toNanos(300), fired::countDown));
        fired.await();
    }

    private void locked(Runnable code) {
        try (var _ = loop.lock()) {
            code.run();
        }
    }

    private Thread start(Runnable body) {
        Thread thread = loop.newThread(body, OPEN);
        thread.start();
        return thread;
    }

    private static final class Slow {
        static final int ONE = initialise();

        private static int initialise() {
            INITIALISER_BEGAN.countDown();
            try {
                INITIALISER_MAY_END.await();
            } catch (InterruptedException e) {
                throw new AssertionError(e);
            }
            return 1;
        }
    }
}
