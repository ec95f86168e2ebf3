package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static dev.weft.tests.harness.Promises.assertFailsInTime;
import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.since;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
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
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The node in the middle of a chain is killed, and the thread's head is left behind on another. */
@Timed
@OnCluster
class CrashTest {
    /** In the memory of the head's node: counts what the dead thread does, and lets it out of library code. */
    private static final AtomicLong STEPS = new AtomicLong();

    private static final Semaphore LIBRARY = new Semaphore(0);
    private static final Semaphore HANDLER = new Semaphore(0);
    private static final BlockingQueue<List<String>> TRACES = new LinkedBlockingQueue<>();

    @Shared
    static class Safe {
        private final ReentrantLock lock = new ReentrantLock();

        static Safe on(String node) {
            return Stream.generate(() -> Weft.get(Safe.class, UUID.randomUUID().toString()))
                    .filter(safe -> safe.node().equals(node))
                    .findFirst()
                    .orElseThrow();
        }

        String node() {
            return Weft.nodeName();
        }

        void await(Box box) throws Exception {
            try {
                awaitSecond(box);
            } catch (ThreadFailedError e) {
                TRACES.add(Stream.of(e.getStackTrace())
                        .map(StackTraceElement::getMethodName)
                        .toList());
            }
        }

        private static void awaitSecond(Box box) throws Exception {
            box.call(() -> box.awaitCount(box.add(1) + 1));
        }

        List<String> caughtTrace() throws InterruptedException {
            return TRACES.poll(EVENTUALLY.toSeconds(), TimeUnit.SECONDS);
        }

        boolean isLocked() {
            return lock.isLocked();
        }

        /** Under its private lock. */
        long sleep(Duration time) throws InterruptedException {
            lock.lock();
            try {
                Thread.sleep(time);
                return 0;
            } finally {
                lock.unlock();
            }
        }
    }

    /** A thread that has written under the first box's lock, and whose head is on the third box's node. */
    private record Chain(Box held, Box middle, Box head, LogicalThread<Object> thread, long token) {
        static Chain start(Box.Code<Object> atHead) throws InterruptedException {
            List<Box> boxes = Box.apart(4);
            Box held = boxes.get(0);
            Box arrived = boxes.get(3);
            List<Box> route = List.of(boxes.get(1), boxes.get(2));
            LogicalThread<Object> thread = Weft.start(() -> held.locked(() -> {
                held.add(1);
                long token = Weft.fencingToken(held);
                return Box.through(route, () -> {
                    arrived.add(token);
                    return atHead.run();
                });
            }));
            long token = arrived.awaitCount(1);
            // The head is on its way back from telling us.
            Thread.sleep(300);
            return new Chain(held, boxes.get(1), boxes.get(2), thread, token);
        }

        void killMiddle() {
            String node = middle.node();
            long killedAt = System.nanoTime();
            Faults.kill(node);
            assertFailsInTime(thread, killedAt);
        }

        /** The lock is freed with the write undone, and by then the head has stopped. */
        void assertFenced() throws Exception {
            assertThat(retrying(held::count)).isZero();
            long steps = head.call(STEPS::get);
            Thread.sleep(300);
            assertThat(head.call(STEPS::get)).isEqualTo(steps);
        }
    }

    @Test
    void aNodeRestartedAtOnceFailsItsOldThreadsAndReusesNothing() throws Exception {
        Chain chain = Chain.start(() -> {
            Thread.sleep(EVENTUALLY);
            return 0;
        });
        String node = chain.middle.node();
        String oldId = chain.middle.call(() -> Weft.start(() -> 0).id());
        LogicalThread<Boolean> failure = Weft.start(() -> {
            assertFailsInTime(chain.thread, System.nanoTime());
            return true;
        });
        Faults.kill(node);
        Faults.start(node);
        failure.join();
        chain.assertFenced();
        Faults.awaitReady();
        Box held = chain.held;
        assertThat(held.locked(() -> Weft.fencingToken(held))).isGreaterThan(chain.token);
        Box again = Stream.generate(Box::fresh)
                .filter(box -> box.node().equals(node))
                .findFirst()
                .orElseThrow();
        String incarnation = oldId.substring(0, oldId.indexOf('-') + 1);
        assertThat(again.call(() -> Weft.start(() -> 0).id())).doesNotStartWith(incarnation);
    }

    static final class SlowToLoad {
        static final long VALUE = load();

        private static long load() {
            try {
                Thread.sleep(2_000);
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
            return 7;
        }
    }

    @Test
    void aThreadThatDiesInAStaticInitialiserLeavesTheClassUsable() throws Exception {
        Chain chain = Chain.start(() -> SlowToLoad.VALUE);
        chain.killMiddle();
        chain.assertFenced();
        assertThat(chain.head.call(() -> SlowToLoad.VALUE)).isEqualTo(7);
    }

    @Test
    void aDeadThreadThatSpinsIsStoppedBeforeItsLockIsFreed() throws Exception {
        Chain chain = Chain.start(() -> {
            while (STEPS.incrementAndGet() > 0) {
                Thread.onSpinWait();
            }
            return 0;
        });
        chain.killMiddle();
        chain.assertFenced();
    }

    @Test
    void aDeadThreadThatSwallowsTheErrorIsStoppedAndWritesNothing() throws Exception {
        Box written = Box.fresh();
        Chain chain = Chain.start(() -> {
            boolean warned = false;
            while (STEPS.incrementAndGet() > 0) {
                try {
                    if (warned) {
                        written.add(1);
                    }
                    Thread.sleep(5);
                } catch (Throwable swallowed) {
                    warned = true;
                }
            }
            return 0;
        });
        chain.killMiddle();
        chain.assertFenced();
        assertThat(retrying(written::count)).isZero();
    }

    @Test
    void aDeadThreadStuckInLibraryCodeKeepsItsOwnLocksUntilItIsOutAndNoOthers() throws Exception {
        Chain stuck = Chain.start(() -> {
            LIBRARY.acquireUninterruptibly();
            return 0;
        });
        Box other = Box.beside(stuck.held);
        Box middle = stuck.middle;
        LogicalThread<Long> sleeper =
                Weft.start(() -> other.locked(() -> middle.call(() -> middle.awaitCount(middle.add(1) + 1))));
        middle.awaitCount(1);
        stuck.killMiddle();
        assertFailsInTime(sleeper, System.nanoTime());
        assertThat(retrying(other::count)).isZero();
        LogicalThread<Long> rival = Weft.start(stuck.held::count);
        Thread.sleep(3_000);
        assertThat(rival.isAlive()).as("the stuck thread's lock is still held").isTrue();
        stuck.head.call(() -> {
            LIBRARY.release();
            return true;
        });
        assertThat(rival.join(EVENTUALLY)).isZero();
    }

    @Test
    void aLockThatIsLostWithItsNodeWaitsForAHandlerThatIsStuckFurtherOut() throws Exception {
        List<Box> boxes = Box.apart(3);
        Box outer = boxes.get(0);
        Box called = boxes.get(1);
        Box arrived = boxes.get(2);
        Box held = Box.beside(called); // no other node hears of this lock
        Safe safe = Safe.on(called.node());
        LogicalThread<Long> thread = Weft.start(() -> outer.call(() -> {
            try {
                return called.call(() -> held.locked(() -> {
                    held.add(1);
                    arrived.add(1);
                    return safe.sleep(EVENTUALLY);
                }));
            } finally {
                HANDLER.acquireUninterruptibly();
            }
        }));
        while (!safe.isLocked()) {
            Thread.onSpinWait();
        }
        String node = called.node();
        long killedAt = System.nanoTime();
        Faults.kill(node);
        assertFailsInTime(thread, killedAt);

        assertThat(Weft.start(held::node).join(FAILURE_LIMIT))
                .as("a call without the monitor is served")
                .isNotEqualTo(node);
        assertThat(outer.call(() -> HANDLER.hasQueuedThreads()))
                .as("the handler is stuck")
                .isTrue();
        LogicalThread<Long> rival = Weft.start(held::count);
        LogicalThread<Long> privateRival = Weft.start(() -> safe.sleep(Duration.ZERO));
        Thread.sleep(5_000);
        assertThat(List.of(rival, privateRival)).as("the locks are still held").allMatch(LogicalThread::isAlive);
        assertThat(arrived.count()).isOne();
        releaseHandler(outer);
        assertThat(rival.join(EVENTUALLY)).isZero();
        assertThat(privateRival.join(EVENTUALLY)).isZero();
    }

    @Test
    void aLockThatIsLostWhileTheHeadReturnsToItWaitsForAHandlerThatIsStuckFurtherOut() throws Exception {
        List<Box> boxes = Box.apart(3);
        Box outer = boxes.get(0);
        Box called = boxes.get(1);
        Box arrived = boxes.get(2);
        Box held = Box.beside(called);
        LogicalThread<Long> thread = Weft.start(() -> outer.call(() -> {
            try {
                return called.call(() -> held.locked(() -> {
                    held.add(1);
                    arrived.add(1);
                    Thread.sleep(EVENTUALLY);
                    return 0L;
                }));
            } finally {
                HANDLER.acquireUninterruptibly();
            }
        }));
        String node = called.node();
        arrived.awaitCount(1);
        long killedAt = System.nanoTime();
        Faults.kill(node);
        assertFailsInTime(thread, killedAt);

        assertThat(Weft.start(held::node).join(FAILURE_LIMIT)).isNotEqualTo(node);
        assertThat(outer.call(() -> HANDLER.hasQueuedThreads()))
                .as("the handler is stuck")
                .isTrue();
        LogicalThread<Long> rival = Weft.start(held::count);
        Thread.sleep(5_000);
        assertThat(rival.isAlive()).as("the lock is still held").isTrue();
        releaseHandler(outer);
        assertThat(rival.join(EVENTUALLY)).isZero();
    }

    @Test
    void aHandlerThatIsStuckFurtherOutKeepsOnlyItsThreadsLocksIfTheHeadHasSurvived() throws Exception {
        List<Box> boxes = Box.apart(3);
        Box outer = boxes.get(0);
        Box called = boxes.get(1);
        Box head = boxes.get(2);
        Box held = Box.beside(called);
        Box untouched = Box.beside(called);
        LogicalThread<Long> thread = Weft.start(() -> outer.call(() -> {
            try {
                return called.call(() -> held.locked(() -> head.call(() -> head.awaitCount(head.add(1) + 1))));
            } finally {
                HANDLER.acquireUninterruptibly();
            }
        }));
        head.awaitCount(1);
        String node = called.node();
        long killedAt = System.nanoTime();
        Faults.kill(node);
        assertFailsInTime(thread, killedAt);

        LogicalThread<Long> rival = Weft.start(held::count);
        assertThat(Weft.start(untouched::count).join(FAILURE_LIMIT)).isZero();
        Thread.sleep(3_000);
        assertThat(rival.isAlive()).as("the stuck thread's lock is still held").isTrue();
        releaseHandler(outer);
        assertThat(rival.join(EVENTUALLY)).isZero();
    }

    private static void releaseHandler(Box beside) throws Exception {
        beside.call(() -> {
            HANDLER.release();
            return true;
        });
    }

    @Test
    void aNodeThatReturnsTakesItsShareWithoutFailingAThread() throws Exception {
        List<Box> boxes = Stream.generate(Box::fresh).limit(200).toList();
        String node = boxes.getFirst().node();
        Faults.kill(node);
        for (Box box : boxes) {
            retrying(box::count);
        }
        Faults.awaitReady();
        AtomicBoolean over = new AtomicBoolean();
        List<LogicalThread<Long>> workers = startMany(50, () -> {
            long plans = 0;
            for (; !over.get(); plans++) {
                Box first = boxes.get(ThreadLocalRandom.current().nextInt(100));
                Box second = boxes.get(ThreadLocalRandom.current().nextInt(100, 200));
                first.locked(() -> second.add(1) + first.add(1));
            }
            return plans;
        });
        Faults.start(node);
        Faults.awaitReady();
        for (long start = System.nanoTime();
                boxes.stream().filter(box -> box.node().equals(node)).count() < 20; ) {
            assertThat(since(start)).as("time for the node to get its share").isLessThan(EVENTUALLY);
        }
        over.set(true);
        long plans = joinAll(workers).stream().reduce(0L, Long::sum);
        assertThat(boxes.stream().mapToLong(Box::count).sum()).isEqualTo(2 * plans);
    }

    @Test
    void aHandlerOnANodeGetsTheTraceOfItsFailure() throws Exception {
        List<Box> boxes = Box.apart(2);
        Safe safe = Safe.on(boxes.getFirst().node());
        Box far = boxes.getLast();
        var _ = Weft.start(() -> {
            safe.await(far);
            return 0;
        });
        far.awaitCount(1);
        Faults.kill(far.node());
        assertThat(retrying(safe::caughtTrace)).containsSequence("awaitSecond", "await");
    }
}
