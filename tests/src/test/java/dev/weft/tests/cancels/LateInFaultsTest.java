package dev.weft.tests.cancels;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static dev.weft.tests.harness.Promises.INTERRUPT_LIMIT;
import static dev.weft.tests.harness.Promises.since;
import static dev.weft.tests.harness.Watch.assertHeldUp;
import static dev.weft.tests.harness.Watch.endsWithin;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.Retry;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Timed;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Signals and errors keep their limits while other processes are frozen. */
@OnCluster
@Timed
@Tag("long")
class LateInFaultsTest {
    /** A second fault after this long comes just before the first one's eviction. */
    private static final Duration ALMOST_A_LEASE = Duration.ofMillis(2_500);

    /** Returns when the interrupt came. */
    private static long sleepUntilInterrupted(Box gate) {
        gate.add(1);
        try {
            Thread.sleep(EVENTUALLY);
        } catch (InterruptedException _) {
            return System.nanoTime();
        }
        throw new AssertionError("no interrupt came");
    }

    private static Callable<Long> sleeperAt(Desk desk) {
        Box gate = desk.gate();
        return () -> gate.call(() -> sleepUntilInterrupted(gate));
    }

    static void startWithARetry() throws InterruptedException {
        for (Desk desk : List.of(Desk.named("warm-up"), Desk.named("retried"))) {
            desk.put(Weft.start(Retry.DEFAULT, sleeperAt(desk)));
        }
        Thread.sleep(EVENTUALLY);
    }

    private static LogicalThread<?> awaitSleeperAt(Desk desk) throws InterruptedException {
        desk.gate().awaitCount(1);
        LogicalThread<?> sleeper = desk.await();
        assertHeldUp(sleeper);
        return sleeper;
    }

    @Test
    @KnownBug(value = "retry-interrupt-sticks", failsWith = "the time until the interrupt was raised")
    void theInterruptOfARetriedPlanDoesNotWaitForItsOrigin() throws Exception {
        Faults.spawn("planner", LateInFaultsTest.class, "startWithARetry");
        awaitSleeperAt(Desk.named("warm-up")).interrupt();
        LogicalThread<?> plan = awaitSleeperAt(Desk.named("retried"));
        Faults.pause("planner");
        LogicalThread<Long> sender = Weft.start(() -> {
            long sentAt = System.nanoTime();
            plan.interrupt();
            return sentAt;
        });
        endsWithin(Duration.ofMillis(1_500), sender);
        Faults.resume("planner");
        assertThat(Duration.ofNanos((Long) plan.join(EVENTUALLY) - sender.join(EVENTUALLY)))
                .as("the time until the interrupt was raised")
                .isLessThan(INTERRUPT_LIMIT);
    }

    static void startAPlan() throws InterruptedException {
        Desk desk = Desk.named("joined " + Desk.named("joined").gate().count());
        desk.put(Weft.start(sleeperAt(desk)));
        Thread.sleep(EVENTUALLY);
    }

    /** Freezes two processes in a row. The thread must end within the limit of the first fault. */
    private static void assertEndsInTimeAfterFreezing(List<String> two, LogicalThread<?> thread) throws Exception {
        long faultAt = System.nanoTime();
        CompletableFuture<Duration> took = thread.toFuture().handle((_, _) -> since(faultAt));
        Faults.pause(two.get(0));
        Thread.sleep(ALMOST_A_LEASE);
        Faults.pause(two.get(1));
        assertThatThrownBy(() -> thread.join(EVENTUALLY)).hasRootCauseInstanceOf(ThreadFailedError.class);
        two.forEach(Faults::resume);
        assertThat(took.get()).as("the time until the error").isLessThan(FAILURE_LIMIT);
    }

    /** @param victims is given the node on which the plan sleeps */
    private static void joinWhileFreezing(Function<String, List<String>> victims) throws Exception {
        Desk desk = Desk.named("joined " + Desk.named("joined").gate().add(1));
        Faults.spawn("planner", LateInFaultsTest.class, "startAPlan");
        LogicalThread<?> plan = awaitSleeperAt(desk);
        assertEndsInTimeAfterFreezing(victims.apply(desk.gate().node()), Weft.start(plan::join));
    }

    @Test
    @KnownBug(value = "joiners-error-late", failsWith = "the time until the error", racy = true)
    void aJoinerHasItsErrorInTimeIfTheHeadFreezesAndThenTheOrigin() throws Exception {
        joinWhileFreezing(head -> List.of(head, "planner"));
    }

    @Test
    @KnownBug(value = "joiners-error-late", failsWith = "the time until the error", racy = true)
    void alsoIfTheOriginFreezesAndThenANodeThatThePlanNeverUsed() throws Exception {
        joinWhileFreezing(head -> List.of("planner", head.equals("node-1") ? "node-2" : "node-1"));
    }

    @Shared
    static class Truck {
        private final ReentrantLock lock = new ReentrantLock();

        String node() {
            return Weft.nodeName();
        }

        void lock() {
            lock.lock();
        }
    }

    /** A round shows nothing if the first node is evicted before the second freezes. */
    @Test
    @KnownBug(value = "private-lock-error-late", failsWith = "the time until the error", racy = true)
    void aThreadHasItsErrorInTimeIfItsPrivateLocksNodeFreezesAndThenItsHead() throws Exception {
        for (int round = 0; round < 4; round++) {
            Truck truck = Weft.get(Truck.class, "truck " + round);
            String locked = truck.node();
            Box dock = Stream.generate(Box::fresh)
                    .filter(box -> !box.node().equals(locked))
                    .findFirst()
                    .orElseThrow();
            LogicalThread<Long> plan = Weft.start(() -> {
                truck.lock();
                return dock.call(() -> sleepUntilInterrupted(dock));
            });
            dock.awaitCount(1);
            assertHeldUp(plan);
            assertEndsInTimeAfterFreezing(List.of(locked, dock.node()), plan);
            Faults.awaitBalance();
        }
    }
}
