package dev.weft.tests.timers;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.since;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.OnLoad;
import dev.weft.OnTimer;
import dev.weft.RefusedError;
import dev.weft.Retry;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Timers;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;

/** What timers, the load hook and retries mean on every backend. */
final class Everywhere {
    private static final Duration SOON = Duration.ofMillis(50);
    private static final Duration NEVER = ChronoUnit.FOREVER.getDuration();
    private static final Retry QUICKLY = Retry.DEFAULT.withDelays(Duration.ofMillis(1), Duration.ofMillis(4));

    private Everywhere() {}

    public static void main(String[] args) throws Exception {
        timersFireInOrderAndAreReplacedAndCancelled();
        aTimerThatThrowsFiresAgain();
        aTimerAwaitsAThreadsEnd();
        aConstructorsTimerFiresAndADeletedObjectsDoesNot();
        theHookRunsAfterTheConstructor();
        misuseIsRefused();
        onlyFailuresAreRetried();
        aJoinedThreadsFailureIsRetried();
        aRetryIsCancelledInAnAttemptAndBetweenTwo();
        System.out.println("all is well");
    }

    private static void timersFireInOrderAndAreReplacedAndCancelled() throws Exception {
        Alarm alarm = Alarm.fresh();
        long start = System.nanoTime();
        synchronized (alarm) {
            alarm.set("later", NEVER);
            alarm.set("later", Duration.ofMillis(300));
            alarm.set("first", Duration.ofSeconds(-1));
            alarm.set("put off", SOON);
            alarm.set("put off", NEVER);
            alarm.set("cancelled", SOON);
            assertThat(alarm.cancel("cancelled")).isTrue();
            assertThat(alarm.cancel("cancelled")).isFalse();
        }
        assertThat(alarm.awaitFired("later")).containsExactly("first", "later");
        assertThat(since(start)).isGreaterThanOrEqualTo(Duration.ofMillis(300));
        assertThat(alarm.names()).containsExactly("put off");
    }

    private static void aTimerThatThrowsFiresAgain() throws Exception {
        Alarm alarm = Alarm.fresh();
        synchronized (alarm) {
            alarm.set("throws", Duration.ZERO);
            alarm.set("other", SOON);
        }
        long start = System.nanoTime();
        while (!alarm.names().isEmpty()) {
            assertThat(since(start)).isLessThan(EVENTUALLY);
            Thread.sleep(20);
        }
        assertThat(alarm.fired()).containsExactlyInAnyOrder("throws", "other", "throws", "throws");
        assertThat(since(start)).as("two back-offs").isGreaterThan(Duration.ofSeconds(1));
    }

    private static void aTimerAwaitsAThreadsEnd() throws Exception {
        Alarm alarm = Alarm.fresh();
        Box gate = Box.fresh();
        LogicalThread<Long> thread = Weft.start(() -> gate.awaitCount(1));
        alarm.setOnEnd("ended", thread);
        alarm.setOnEnd("cancelled", thread);
        alarm.cancel("cancelled");
        alarm.set("meanwhile", SOON);
        assertThat(alarm.awaitFired("meanwhile")).containsExactly("meanwhile");
        gate.add(1);
        assertThat(alarm.awaitFired("ended")).containsExactly("meanwhile", "ended");
        alarm.setOnEnd("long ago", thread);
        alarm.awaitFired("long ago");
    }

    @Shared
    static class Lease {
        private final Timers timers = new Timers();

        Lease() throws InterruptedException {
            timers.set("made", Duration.ZERO);
            Thread.sleep(SOON); // it is due before the object exists
        }

        void touch() {}

        synchronized void end() {
            timers.set("expire", Duration.ZERO);
            timers.set("too late", SOON);
        }

        @OnTimer
        void ring(String name) {
            String key = Weft.keyOf(this);
            if (name.equals("expire")) {
                Weft.delete(Lease.class, key);
            }
            Weft.get(Box.class, key).add(1);
        }
    }

    private static void aConstructorsTimerFiresAndADeletedObjectsDoesNot() throws Exception {
        String key = UUID.randomUUID().toString();
        Lease lease = Weft.get(Lease.class, key);
        lease.touch();
        Weft.get(Box.class, key).awaitCount(1);
        lease.end();
        Weft.get(Box.class, key).awaitCount(2);
        Thread.sleep(SOON.multipliedBy(6));
        assertThat(Weft.exists(Lease.class, key)).isFalse();
        assertThat(Weft.get(Box.class, key).count()).isEqualTo(2);
    }

    private static void theHookRunsAfterTheConstructor() {
        Alarm alarm = Alarm.fresh();
        assertThat(alarm.loadedOn()).isNotNull();
        assertThat(alarm.loads()).isEqualTo(1);
    }

    @Shared
    static class Deaf {
        private final Timers timers = new Timers();

        synchronized void set() {
            timers.set("unheard", SOON);
        }
    }

    @Shared
    static class WrongTimer {
        @OnTimer
        void ring() {}
    }

    @Shared
    static class Swappable {
        Timers timers = new Timers();
    }

    @Shared
    static class Forgetful {
        private final transient Timers timers = new Timers();

        synchronized void set() {
            timers.set("unsaved", SOON);
        }

        @OnTimer
        void ring(String name) {}
    }

    @Shared
    static class Hasty {
        private final transient Timers timers = new Timers();

        Hasty() {
            timers.set("unsaved", SOON);
        }

        void touch() {}

        @OnTimer
        void ring(String name) {}
    }

    @Shared
    static class TwoHooks {
        @OnLoad
        void one() {}

        @OnLoad
        void other() {}
    }

    private static void misuseIsRefused() {
        Alarm alarm = Alarm.fresh();
        assertThatThrownBy(alarm::setWithoutTheMonitor).isInstanceOf(IllegalMonitorStateException.class);
        assertThatThrownBy(() -> alarm.set("x".repeat(257), SOON)).hasMessageContaining("at most 256");
        assertThatThrownBy(() -> alarm.set(null, SOON)).isInstanceOf(NullPointerException.class);
        assertThatThrownBy(() -> new Timers().set("nobody's", SOON)).isInstanceOf(RefusedError.class);
        assertThatThrownBy(() -> Weft.get(Deaf.class, "").set()).hasMessageContaining("@OnTimer");
        assertThatThrownBy(() -> Weft.get(WrongTimer.class, "")).hasMessageContaining("timer's name");
        assertThatThrownBy(() -> Weft.get(Swappable.class, "")).hasMessageContaining("Make the field final");
        assertThatThrownBy(() -> Weft.get(Forgetful.class, "").set())
                .isInstanceOf(RefusedError.class)
                .hasMessageContainingAll("Forgetful.timers is transient", "Remove `transient`");
        assertThatThrownBy(() -> Weft.get(Hasty.class, "").touch()).hasMessageContaining("Hasty.timers is transient");
        assertThatThrownBy(() -> Weft.get(TwoHooks.class, "")).hasMessageContaining("Keep it on one");
        assertThatThrownBy(() -> Retry.DEFAULT.withAttempts(0)).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> Retry.DEFAULT.withDelays(NEVER, SOON)).isInstanceOf(IllegalArgumentException.class);
        assertThat(alarm.names()).isEmpty();
    }

    private static void onlyFailuresAreRetried() throws Exception {
        AtomicInteger runs = new AtomicInteger();
        assertThat(Weft.start(QUICKLY, () -> failUntil(runs, 3)).join()).isEqualTo(3);

        runs.set(0);
        assertThatThrownBy(Weft.start(QUICKLY.withAttempts(2), () -> failUntil(runs, 3))::join)
                .hasCauseInstanceOf(ThreadFailedError.class);
        assertThat(runs).hasValue(2);

        runs.set(0);
        assertThatThrownBy(Weft.start(QUICKLY, () -> 1 / runs.getAndIncrement())::join)
                .hasCauseInstanceOf(ArithmeticException.class);
        assertThat(runs).hasValue(1);
    }

    private static void aJoinedThreadsFailureIsRetried() throws Exception {
        AtomicInteger runs = new AtomicInteger();
        Callable<Integer> parent = () -> Weft.start(() -> failUntil(runs, 3)).join();
        assertThat(Weft.start(QUICKLY, parent).join()).isEqualTo(3);

        runs.set(0);
        assertThat(Weft.start(QUICKLY, () -> Weft.start(parent).join()).join()).isEqualTo(3);

        runs.set(0);
        assertThat(Weft.start(
                                QUICKLY,
                                () -> CompletableFuture.supplyAsync(() -> failUntil(runs, 3))
                                        .join())
                        .join())
                .isEqualTo(3);

        runs.set(0);
        assertThatThrownBy(Weft.start(QUICKLY.withAttempts(2), parent)::join)
                .hasCauseInstanceOf(ThreadFailedError.class);
        assertThat(runs).hasValue(2);

        runs.set(0);
        assertThatThrownBy(Weft.start(
                        QUICKLY,
                        () -> Weft.start(() -> 1 / runs.getAndIncrement()).join())::join)
                .hasCauseInstanceOf(ExecutionException.class)
                .hasRootCauseInstanceOf(ArithmeticException.class);
        assertThat(runs).hasValue(1);
    }

    private static int failUntil(AtomicInteger runs, int last) {
        if (runs.incrementAndGet() < last) {
            throw new ThreadFailedError("a node is gone");
        }
        return runs.get();
    }

    private static void aRetryIsCancelledInAnAttemptAndBetweenTwo() throws Exception {
        // An interrupt that has returned is ahead of the notification, wherever it met the attempt.
        for (int i = 0; i < 50; i++) {
            Box gate = Box.fresh();
            LogicalThread<Boolean> plan = Weft.start(QUICKLY, () -> {
                try {
                    gate.awaitCount(1);
                    return Thread.interrupted();
                } catch (InterruptedException e) {
                    return true;
                }
            });
            Thread.sleep(i % 3);
            Weft.thread(plan.id()).interrupt();
            gate.add(1);
            try {
                assertThat(plan.join(EVENTUALLY)).isTrue();
            } catch (ExecutionException e) {
                assertThat(e).hasMessageContaining("interrupted before its next attempt");
            }
        }

        AtomicInteger runs = new AtomicInteger();
        LogicalThread<Integer> plan = Weft.start(Retry.DEFAULT.withDelays(NEVER, NEVER), () -> failUntil(runs, 3));
        while (runs.get() == 0) {
            Thread.sleep(1);
        }
        Thread.sleep(SOON);
        assertThat(plan.isAlive()).isTrue();
        plan.interrupt();
        assertThatThrownBy(() -> plan.join(EVENTUALLY)).hasCauseInstanceOf(InterruptedException.class);
        assertThat(runs).hasValue(1);
    }
}
