package dev.weft.tests.cancels;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Watch.assertHeldUp;
import static dev.weft.tests.harness.Watch.endsWithin;
import static dev.weft.tests.harness.Watch.eventually;
import static dev.weft.tests.harness.Watch.outcomeOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A fault neither loses nor makes up a signal, or the outcome of a thread that it has not touched. */
@OnCluster
@Tag("long")
class SignalsInFaultsTest {
    private static final Duration LONGER_THAN_A_LEASE = Duration.ofSeconds(6);

    private static long sleep() throws InterruptedException {
        Thread.sleep(EVENTUALLY);
        return 0;
    }

    /** Kills the box's node once this thread computes there, which uses up no signal. */
    private static void failIn(Box box) throws Exception {
        String node = box.node();
        Weft.start(() -> {
            eventually(() -> box.call(() -> OnThisNode.isComputing));
            Faults.kill(node);
            return 0;
        });
        assertThatThrownBy(() -> box.call(() -> {
                    OnThisNode.isComputing = true;
                    while (true) {
                        Thread.onSpinWait();
                    }
                }))
                .isInstanceOf(ThreadFailedError.class);
    }

    private static final class OnThisNode {
        static final ExecutorService POOL = Executors.newSingleThreadExecutor();
        static volatile boolean isComputing;
    }

    @Test
    void anOrdinaryThreadKeepsADeadlineThatPassedBeforeItsCallFailed() throws Exception {
        List<Box> boxes = Box.apart(2);
        Box bookings = boxes.get(1);
        Throwable thrown = catchThrowable(() -> Weft.within(Duration.ZERO, () -> {
            failIn(boxes.get(0));
            return bookings.add(1);
        }));
        long booked = retrying(bookings::count);
        assertThat(booked).as("bookings after the limit").isZero();
        assertThat(thrown).isInstanceOf(TimeoutException.class);
    }

    @Test
    void andMeetsOneThatPassesAfterwards() {
        Box box = Box.fresh();
        Duration limit = Duration.ofSeconds(8);
        assertThatThrownBy(() -> Weft.within(limit, () -> {
                    failIn(box);
                    Thread.sleep(limit.plusSeconds(2));
                    throw new AssertionError("it has slept past its limit");
                }))
                .isInstanceOf(TimeoutException.class);
    }

    @Test
    void andOneWhoseThreadWasWokenByItsFailure() {
        Box dock = Box.fresh();
        String node = dock.node();
        assertThatThrownBy(() -> Weft.within(Duration.ofSeconds(2), () -> {
                    assertThatThrownBy(() -> {
                                synchronized (dock) {
                                    Weft.start(Executors.callable(() -> Faults.kill(node)));
                                    Weft.uncancellable(SignalsInFaultsTest::sleep);
                                }
                            })
                            .isInstanceOf(ThreadFailedError.class);
                    assertThatThrownBy(SignalsInFaultsTest::sleep).isInstanceOf(InterruptedException.class);
                    throw new IllegalStateException("stopped");
                }))
                .isInstanceOf(TimeoutException.class);
        assertThat(Thread.interrupted()).isFalse();
    }

    @Test
    void theDeadlineOfAFailedCalleeDoesNotCancelAPoolsNextTask() throws Exception {
        List<Box> boxes = Box.apart(2);
        Box office = boxes.get(0);
        Box carrier = boxes.get(1);
        Box dock = Box.beside(office);
        String doomed = carrier.node();
        Duration limit = Duration.ofSeconds(6);
        Box.Code<Long> quote = () -> Weft.within(limit, () -> dock.add(1) + sleep());
        LogicalThread<Long> first = Weft.start(() -> inPoolOf(office, () -> carrier.call(quote)));
        dock.awaitCount(1);
        assertHeldUp(first);
        Faults.kill(doomed);
        assertThatThrownBy(() -> first.join(EVENTUALLY)).hasRootCauseInstanceOf(ThreadFailedError.class);
        Thread.sleep(limit);
        assertThat(outcomeOf(Weft.start(() -> inPoolOf(office, () -> dock.add(1)))))
                .as("the later task")
                .isEqualTo(2L);
    }

    private static long inPoolOf(Box office, Box.Code<Long> task) throws Exception {
        return office.call(() -> OnThisNode.POOL.submit(task::run).get());
    }

    /** Pauses a spawned client until it has been evicted. */
    private static void evict(String client) throws InterruptedException {
        Faults.pause(client);
        Thread.sleep(LONGER_THAN_A_LEASE);
        Faults.resume(client);
    }

    static void watchAndCancel() throws Exception {
        Desk desk = Desk.named("watched");
        Box gate = desk.gate();
        CompletableFuture<?> future = desk.await().toFuture();
        gate.add(1);
        retrying(() -> gate.awaitCount(2));
        assertThat(future).as("the future of a living thread").isNotDone();
        future.cancel(true);
    }

    @Test
    void aFutureOutlastsAPauseOfItsClient() throws Exception {
        Desk desk = Desk.named("watched");
        LogicalThread<Long> plan = Weft.start(SignalsInFaultsTest::sleep);
        desk.put(plan);
        Faults.spawn("watcher", SignalsInFaultsTest.class, "watchAndCancel");
        desk.gate().awaitCount(1);
        assertHeldUp(plan);
        evict("watcher");
        desk.gate().add(1);
        Faults.awaitSuccess("watcher");
        assertThat(outcomeOf(plan)).isInstanceOf(InterruptedException.class);
    }

    /** It cancels as its pause ends. Nobody hears it then, and it does not know that yet, as if it were cut off. */
    static void cancelUnheard() throws Exception {
        Desk desk = Desk.named("unheard");
        Box gate = desk.gate();
        LogicalThread<?> plan = desk.await();
        Weft.start(SignalsInFaultsTest::sleep).cancel(); // loads the code
        gate.add(1);
        long last = System.nanoTime();
        for (long now = last; now - last < FAILURE_LIMIT.toNanos(); now = System.nanoTime()) {
            last = now;
        }
        try {
            plan.cancel();
            Thread.sleep(FAILURE_LIMIT.multipliedBy(2));
            gate.count();
        } catch (ThreadFailedError _) {
            return; // It has been told, and can cancel again.
        }
        assertThat(plan.isAlive())
                .as("whether the plan has outlived its cancel")
                .isFalse();
    }

    @Test
    void aCancelOutlastsItsSendersEvictionOrTheSenderIsTold() throws Exception {
        Desk desk = Desk.named("unheard");
        desk.put(Weft.start(SignalsInFaultsTest::sleep));
        Faults.spawn("dispatcher", SignalsInFaultsTest.class, "cancelUnheard");
        desk.gate().awaitCount(1);
        assertHeldUp(desk.await());
        evict("dispatcher");
        Faults.awaitSuccess("dispatcher");
    }

    static void pay() throws Exception {
        LogicalThread<String> payment = Weft.start(() -> "paid");
        payment.join();
        Desk.named("payment").put(payment);
        sleep();
    }

    @Test
    void aThreadThatHasSucceededIsNotJoinedAsFailedWhileItsOriginIsPaused() throws Exception {
        Faults.spawn("payer", SignalsInFaultsTest.class, "pay");
        LogicalThread<?> payment = Desk.named("payment").await();
        Faults.pause("payer");
        LogicalThread<?> joiner = Weft.start(payment::join);
        endsWithin(LONGER_THAN_A_LEASE.multipliedBy(2), joiner);
        Faults.resume("payer");
        Object outcome = outcomeOf(joiner);
        if (outcome instanceof Throwable thrown) {
            assertThat(thrown).as("what the join throws").isInstanceOf(Error.class);
        } else {
            assertThat(outcome).isEqualTo("paid");
        }
    }

    static void payAndStartAnother() throws Exception {
        Desk.named("unfinished").put(Weft.start(SignalsInFaultsTest::sleep));
        for (int i = 0; i < Long.SIZE; i++) {
            LogicalThread<String> payment = Weft.start(() -> "paid");
            Desk.named("payment " + i).put(payment);
            payment.join();
        }
        Desk.named("unfinished").gate().add(1);
        sleep();
    }

    @Test
    void norOnceItsOriginIsDeadThoughOneThatWasRunningIs() throws Exception {
        Faults.spawn("dying-payer", SignalsInFaultsTest.class, "payAndStartAnother");
        Desk.named("unfinished").gate().awaitCount(1);
        LogicalThread<?> unfinished = Desk.named("unfinished").await();
        assertHeldUp(unfinished);
        Faults.killClient("dying-payer");
        assertThatThrownBy(unfinished::join).hasCauseInstanceOf(ThreadFailedError.class);
        for (int i = 0; i < Long.SIZE; i++) {
            assertThatThrownBy(Desk.named("payment " + i).await()::join)
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContaining("has ended and did not fail");
        }
    }

    static void payAndExit() throws Exception {
        LogicalThread<String> payment = Weft.start(() -> "paid");
        payment.join();
        Desk.named("old payment").put(payment);
    }

    @Test
    void norOnceEveryNodeHasRestartedToo() throws Exception {
        Faults.spawn("old-payer", SignalsInFaultsTest.class, "payAndExit");
        Faults.awaitSuccess("old-payer");
        LogicalThread<?> payment = Desk.named("old payment").await();
        for (String node : List.of("node-1", "node-2", "node-3", "node-4")) {
            Faults.kill(node);
            Faults.start(node);
            Faults.awaitReady();
        }
        assertThat(catchThrowable(payment::join))
                .as("what the join throws")
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("may have succeeded or failed");
    }

    static void startAndSleep() throws Exception {
        Desk.named("only thread").put(Weft.start(SignalsInFaultsTest::sleep));
        sleep();
    }

    @Test
    void aLateJoinStillReportsAThreadThatDiedWithAnOriginOfNoOtherThread() throws Exception {
        Faults.spawn("lone-origin", SignalsInFaultsTest.class, "startAndSleep");
        LogicalThread<?> only = Desk.named("only thread").await();
        Faults.killClient("lone-origin");
        eventually(() -> !only.isAlive());
        assertThatThrownBy(only::join).hasCauseInstanceOf(ThreadFailedError.class);
    }
}
