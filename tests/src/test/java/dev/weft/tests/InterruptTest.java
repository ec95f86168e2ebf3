package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static dev.weft.tests.harness.Promises.INTERRUPT_LIMIT;
import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Timed;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Interrupts while every process is healthy. */
@OnCluster
@Timed
class InterruptTest {
    @Test
    void aThreadInterruptedInALocksQueueEntersInTurnWithItsFlagSet() throws Exception {
        Box box = Box.fresh();
        LogicalThread<List<Object>> queued;
        synchronized (box) {
            queued = Weft.start(() -> box.locked(() -> List.of(Thread.interrupted(), box.count())));
            Thread.sleep(200);
            queued.interrupt();
            Thread.sleep(1_000);
            assertThat(queued.isAlive()).isTrue();
            box.add(1);
        }
        assertThat(queued.join()).containsExactly(true, 1L);
    }

    @Test
    void everyRemoteEntryIsReleasedWhereverTheInterruptFalls() throws Exception {
        Box box = Box.fresh();
        joinAll(startMany(4, () -> {
            for (int i = 0; i < 750; i++) {
                LogicalThread<Long> entrant = Weft.start(() -> {
                    synchronized (box) {
                        return box.add(1);
                    }
                });
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(1_000_000));
                entrant.interrupt();
                entrant.join();
            }
            return true;
        }));
        assertThat(Weft.start(box::count).join(FAILURE_LIMIT)).isEqualTo(3_000);
    }

    @Test
    void anInterruptThatRacesTheHeadIsRaisedOnceAndInTime() throws Exception {
        List<Box> boxes = Box.apart(4);
        Box sender = boxes.removeFirst();
        for (int round = 0; round < 60; round++) {
            LogicalThread<Long> target = Weft.start(() -> {
                Box.through(boxes, () -> 0);
                return Box.through(boxes, InterruptTest::sleepUntilInterruptedThenUndisturbed);
            });
            String id = target.id();
            LockSupport.parkNanos(round * 50_000L);
            long sentAt = sender.call(() -> {
                long now = System.nanoTime();
                Weft.thread(id).interrupt();
                return now;
            });
            long raisedAt = target.join();
            // The first round loads and weaves this test's classes on every node, which is the application's time.
            if (round > 0) {
                assertThat(Duration.ofNanos(raisedAt - sentAt)).isLessThan(INTERRUPT_LIMIT);
            }
        }
    }

    @Test
    void aStormOfInterruptsHarmsNoOtherThreadAndNoNode() throws Exception {
        String evictions = Faults.evictions();
        List<Box> boxes = Box.apart(4);
        AtomicBoolean over = new AtomicBoolean();
        Callable<Long> caller = () -> {
            long rounds = 0;
            for (; !over.get(); rounds++) {
                for (Box box : boxes) {
                    box.add(1);
                }
            }
            return rounds;
        };
        List<LogicalThread<Long>> targets = startMany(30, caller);
        List<LogicalThread<Long>> bystanders = startMany(10, caller);
        int interrupts = 0;
        while (interrupts < 10_000) {
            targets.get(interrupts++ % targets.size()).interrupt();
        }
        over.set(true);
        long rounds = Stream.concat(joinAll(targets).stream(), joinAll(bystanders).stream())
                .reduce(0L, Long::sum);
        assertThat(boxes).extracting(Box::count).containsOnly(rounds);
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }

    @Test
    void threadInterruptReachesTheHeadOfAnOrdinaryThread() throws Exception {
        List<Box> boxes = Box.apart(3);
        Box arrived = Box.fresh();
        FutureTask<Long> chain = new FutureTask<>(() -> Box.through(boxes, () -> {
            arrived.add(1);
            return sleepUntilInterruptedThenUndisturbed();
        }));
        Thread thread = Thread.ofPlatform().start(chain);
        arrived.awaitCount(1);
        long sentAt = System.nanoTime();
        thread.interrupt();
        assertThat(Duration.ofNanos(chain.get() - sentAt)).isLessThan(INTERRUPT_LIMIT);
    }

    static long sleepUntilInterruptedThenUndisturbed() throws InterruptedException {
        try {
            Thread.sleep(EVENTUALLY);
        } catch (InterruptedException e) {
            long raisedAt = System.nanoTime();
            Thread.sleep(60);
            return raisedAt;
        }
        throw new AssertionError("the interrupt was lost");
    }
}
