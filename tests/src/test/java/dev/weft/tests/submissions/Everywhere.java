package dev.weft.tests.submissions;

import static dev.weft.tests.harness.Watch.eventually;
import static dev.weft.tests.harness.Watch.outcomeOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.OnTimer;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Timers;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The rules that hold on a cluster, in a unit test and in one plain JVM. */
final class Everywhere {
    private Everywhere() {}

    record Other() implements Callable<Long> {
        @Override
        public Long call() {
            return 0L;
        }
    }

    @Shared
    static class Watcher {
        private final Timers timers = new Timers();
        private @Nullable LogicalThread<?> watched;
        private boolean sawItsEnd;

        synchronized void watch(LogicalThread<?> thread) {
            watched = thread;
            timers.setOnEnd("end", thread);
        }

        synchronized @Nullable LogicalThread<?> watched() {
            return watched;
        }

        @OnTimer
        void ended(String name) {
            sawItsEnd = true;
        }

        synchronized boolean sawItsEnd() {
            return sawItsEnd;
        }

        int step() {
            return Weft.step("inside", () -> 1);
        }

        static int stepInNoObject() {
            return Weft.step("static", () -> 1);
        }
    }

    static void check() throws Exception {
        anIdNamesOneSubmission();
        badTasksAndIdsAreRefused();
        anExceptionIsAnOutcome();
        aStepIsRefusedWhereNoAttemptCouldGoOn();
        aHandleWorksFromAnObjectsState();
        signalsReachTheAttempt();
    }

    private static void anIdNamesOneSubmission() throws Exception {
        Box runs = Box.fresh();
        Box gate = Box.fresh();
        String id = Job.freshId();
        Job<Long> job = new Job<>(() -> Weft.step("count", () -> runs.add(1)) + gate.awaitCount(10));
        assertThat(Weft.submitted(id)).isEmpty();
        assertThatThrownBy(() -> Weft.thread(id)).isInstanceOf(IllegalArgumentException.class);

        LogicalThread<Long> first = Weft.submit(id, job);
        assertThat(first.id()).isEqualTo(id);
        assertThat(List.of(Weft.submit(id, job), Weft.submitted(id).orElseThrow(), Weft.thread(id)))
                .containsOnly(first);
        assertThat(first.isAlive()).isTrue();
        assertThatThrownBy(() -> first.join(Duration.ofMillis(20))).isInstanceOf(TimeoutException.class);
        assertThatThrownBy(() -> Weft.submit(id, new Other()))
                .isInstanceOf(RefusedError.class)
                .hasMessageContainingAll("Job", "Other");

        gate.add(10);
        assertThat(first.toFuture().get()).isEqualTo(11);
        assertThat(Weft.submit(id, job).join()).isEqualTo(11);
        assertThat(first.isAlive()).isFalse();
        assertThat(runs.count()).isEqualTo(1);
    }

    private static void badTasksAndIdsAreRefused() {
        assertThatThrownBy(() -> Weft.submit("lambda", () -> 1))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("record");
        assertThatThrownBy(() -> Weft.submit("anonymous", new Callable<Integer>() {
                    @Override
                    public Integer call() {
                        return 1;
                    }
                }))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("record");
        assertThatThrownBy(() -> Weft.submit("12-34", new Other())).isInstanceOf(RefusedError.class);
        for (String id : List.of("", "x".repeat(4_097), "half \ud800")) {
            assertThatThrownBy(() -> Weft.submit(id, new Other())).isInstanceOf(IllegalArgumentException.class);
            assertThat(Weft.submitted(id)).isEmpty();
        }
        assertThat(Weft.submitted("lambda")).isEmpty();
    }

    private static void anExceptionIsAnOutcome() throws Exception {
        assertThat(outcomeOf(Job.submit(() -> Weft.step("fail", () -> {
                    throw new IOException("no carrier");
                }))))
                .isInstanceOfSatisfying(IOException.class, e -> assertThat(e).hasMessage("no carrier"));
        assertThat(Job.submit(() -> null).join()).isNull();
    }

    private static void aStepIsRefusedWhereNoAttemptCouldGoOn() throws Exception {
        Box box = Box.fresh();
        Watcher watcher = Weft.get(Watcher.class, Job.freshId());
        assertThatThrownBy(() -> Weft.step("outside", () -> 1)).isInstanceOf(RefusedError.class);
        List<Box.Code<Object>> refused = List.of(
                watcher::step,
                () -> {
                    synchronized (box) {
                        return Weft.step("locked", () -> 1);
                    }
                },
                () -> Weft.within(Duration.ofHours(1), () -> Weft.step("limited", () -> 1)),
                () -> Weft.step("outer", () -> Weft.step("inner", () -> 1)),
                () -> Weft.step("twice", () -> 1) + Weft.step("twice", () -> 1),
                () -> outcomeOf(Weft.fork(() -> Weft.step("forked", () -> 1))).getClass());
        for (Box.Code<Object> code : refused) {
            Object outcome = outcomeOf(Job.submit(code));
            assertThat(outcome instanceof Class<?> ? outcome : outcome.getClass())
                    .isEqualTo(RefusedError.class);
        }
        assertThat(Job.submit(() -> Weft.uncancellable(() ->
                                Weft.step("around", () -> Weft.within(Duration.ofHours(1), () -> box.add(1)))))
                        .join())
                .isEqualTo(1);
        assertThat(Job.submit(Watcher::stepInNoObject).join()).isEqualTo(1);
    }

    private static void aHandleWorksFromAnObjectsState() throws Exception {
        Box gate = Box.fresh();
        Watcher watcher = Weft.get(Watcher.class, "w".repeat(4_000) + Job.freshId());
        LogicalThread<Long> plan =
                Weft.submit("\u00e9".repeat(2_000) + Job.freshId(), new Job<>(() -> gate.awaitCount(1)));
        watcher.watch(plan);
        assertThat(watcher.watched() == plan).isTrue();
        Thread.sleep(100);
        assertThat(watcher.sawItsEnd()).isFalse();
        gate.add(1);
        assertThat(watcher.watched().join()).isEqualTo(1L);
        eventually(watcher::sawItsEnd);
    }

    private static void signalsReachTheAttempt() throws Exception {
        Box begun = Box.fresh();
        Box.Code<String> waits = () -> {
            try {
                begun.add(1);
                return "woke at " + Box.fresh().awaitCount(1);
            } catch (InterruptedException | java.util.concurrent.CancellationException _) {
                return Weft.step("clean up", () -> "cleaned up");
            }
        };
        LogicalThread<String> interrupted = Job.submit(waits);
        LogicalThread<String> cancelled = Job.submit(waits);
        begun.awaitCount(2);
        interrupted.interrupt();
        cancelled.cancel();
        assertThat(List.of(interrupted.join(), cancelled.join())).containsOnly("cleaned up");
    }
}
