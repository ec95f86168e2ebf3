package dev.weft.tests.submissions;

import static dev.weft.tests.harness.Watch.eventually;
import static dev.weft.tests.harness.Watch.outcomeOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

@OnCluster
class SubmissionsTest {
    @Test
    void theRulesHoldWithNoFault() throws Exception {
        Everywhere.check();
        finishedStepsGiveCopiesInAnyOrder();
        aFailureOfAChildIsNotSavedAndItsSiblingsAreCancelled();
        whatCannotBeSavedBecomesARefusal();
        transactionsAndViewsRefuse();
        itOutlastsTheHoldAndTheDeadlineThatItWasMadeIn();
        aCancelEndsAWaitForAMonitor();
        noAttemptBeginsAfterASignal();
    }

    private static void finishedStepsGiveCopiesInAnyOrder() throws Exception {
        Box attempts = Box.fresh();
        Box runs = Box.fresh();
        LogicalThread<Long> plan = Job.submit(() -> {
            long attempt = attempts.add(1);
            assertThatThrownBy(() -> Weft.step("throws", () -> {
                        throw new IOException("run " + runs.add(1));
                    }))
                    .isInstanceOf(IOException.class)
                    .hasMessage("run 1");
            List<Integer> order = IntStream.range(0, 100).boxed().toList();
            long sum = 0;
            for (int i : attempt == 2 ? order.reversed() : order) {
                int[] numbers = Weft.step("step " + i, () -> {
                    runs.add(1);
                    return IntStream.range(0, i == 50 ? 1_000_000 : i).toArray();
                });
                sum += Arrays.stream(numbers).asLongStream().sum();
                Arrays.fill(numbers, 0);
            }
            if (attempt < 3) {
                throw new ThreadFailedError("planned");
            }
            return sum;
        });
        assertThat(plan.join()).isEqualTo(161_700 - 1_225 + 499_999_500_000L);
        assertThat(List.of(attempts.count(), runs.count())).containsExactly(3L, 101L);
    }

    private static void aFailureOfAChildIsNotSavedAndItsSiblingsAreCancelled() throws Exception {
        Box runs = Box.fresh();
        Box cancelled = Box.fresh();
        LogicalThread<Long> plan = Job.submit(() -> Weft.step("fan out", () -> {
            var _ = Weft.fork(() -> {
                try {
                    Thread.sleep(Long.MAX_VALUE);
                } catch (InterruptedException _) {
                    cancelled.add(1);
                }
                return null;
            });
            return Weft.fork(() -> {
                        if (runs.add(1) == 1) {
                            throw new ThreadFailedError("planned");
                        }
                        return runs.count();
                    })
                    .join();
        }));
        assertThat(plan.join()).isEqualTo(2);
        assertThat(cancelled.awaitCount(2)).isEqualTo(2);
    }

    private static void whatCannotBeSavedBecomesARefusal() throws Exception {
        Socket socket = new Socket();
        assertThatThrownBy(() -> Job.submit(socket::isClosed))
                .isInstanceOf(RefusedError.class)
                .hasMessageContainingAll("the task", "Socket");
        assertThat((Throwable) outcomeOf(Job.submit(Socket::new)))
                .isInstanceOf(RefusedError.class)
                .hasMessageContainingAll("the result of submission", "Socket");

        Box attempts = Box.fresh();
        Box runs = Box.fresh();
        LogicalThread<Long> plan = Job.submit(() -> {
            assertThatThrownBy(() -> Weft.step("connect", () -> runs.add(1) > 0 ? new Socket() : null))
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContainingAll("connect", "Socket");
            if (attempts.add(1) == 1) {
                throw new ThreadFailedError("planned");
            }
            return runs.count();
        });
        assertThat(plan.join()).isEqualTo(1);
    }

    private static void transactionsAndViewsRefuse() throws Exception {
        assertThatThrownBy(() -> Weft.atomically(() -> Weft.submit("in a transaction", new Everywhere.Other())))
                .isInstanceOf(RefusedError.class);
        assertThat((Throwable) outcomeOf(Job.submit(() -> Weft.atomically(() -> Weft.step("inside", () -> 1)))))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("transaction");
        assertThatThrownBy(() -> Weft.scan(Box.class, _ -> true, _ -> Weft.submit("in a view", new Everywhere.Other()))
                        .toList())
                .isInstanceOf(RefusedError.class);
        assertThat(Weft.submitted("in a transaction")).isEmpty();
        assertThat(Weft.submitted("in a view")).isEmpty();
    }

    private static void itOutlastsTheHoldAndTheDeadlineThatItWasMadeIn() throws Exception {
        Box held = Box.fresh();
        Box gate = Box.fresh();
        String undone = Job.freshId();
        String limited = Job.freshId();
        Job<Long> job = new Job<>(() -> gate.awaitCount(1));
        assertThatThrownBy(() -> held.locked(() -> {
                    held.add(1);
                    Weft.submit(undone, job);
                    return new Socket();
                }))
                .isInstanceOf(RefusedError.class);
        assertThat(held.count()).isZero();
        assertThatThrownBy(() -> Weft.within(
                        Duration.ofMillis(1), () -> Weft.submit(limited, job).join()))
                .isInstanceOf(TimeoutException.class);

        gate.add(1);
        assertThat(List.of(Weft.thread(undone).join(), Weft.thread(limited).join()))
                .containsOnly(1L);
        Thread.currentThread().interrupt();
        assertThat(Weft.thread(undone).join(Duration.ZERO)).isEqualTo(1L);
        assertThat(Thread.interrupted()).isTrue();
    }

    private static void aCancelEndsAWaitForAMonitor() throws Exception {
        Box busy = Box.fresh();
        Box begun = Box.fresh();
        synchronized (busy) {
            LogicalThread<Long> plan = Job.submit(() -> begun.add(1) + busy.add(1));
            eventually(() -> begun.count() == 1);
            plan.cancel();
            assertThat(outcomeOf(plan)).isInstanceOf(CancellationException.class);
        }
    }

    private static void noAttemptBeginsAfterASignal() throws Exception {
        Box attempts = Box.fresh();
        LogicalThread<Object> failsWhenInterrupted = Job.submit(() -> {
            try {
                attempts.add(1);
                Thread.sleep(Long.MAX_VALUE);
            } catch (InterruptedException _) {
                // It fails in its cleaning up.
            }
            throw new ThreadFailedError("planned");
        });
        attempts.awaitCount(1);
        failsWhenInterrupted.interrupt();
        assertThat(outcomeOf(failsWhenInterrupted)).isInstanceOf(InterruptedException.class);
        assertThat(attempts.count()).isEqualTo(1);

        Box failures = Box.fresh();
        LogicalThread<Object> alwaysFails = Job.submit(() -> {
            throw new ThreadFailedError("failure " + Weft.uncancellable(() -> failures.add(1)));
        });
        failures.awaitCount(3);
        alwaysFails.cancel();
        assertThat(outcomeOf(alwaysFails)).isInstanceOf(InterruptedException.class);
    }

    @Test
    void itGoesOnWhenItsNodeIsKilledAndSoDoesItsJoiner() throws Exception {
        Box gate = Box.fresh();
        Box home = Job.taggedApartFrom(gate);
        Box runs = Box.beside(gate);
        Box attempts = Box.beside(gate);
        Box.Code<String> code = () -> {
            String first = Weft.step("first", () -> runs.add(1) > 0 ? Weft.nodeName() : "");
            attempts.add(1);
            gate.awaitCount(1);
            return first.equals(Weft.nodeName()) ? "stayed" : "moved";
        };
        LogicalThread<String> plan = Job.submitBeside(home, code);
        LogicalThread<String> joiner = Weft.start(plan::join);
        LogicalThread<Object> cancelled = Job.submitBeside(home, () -> {
            attempts.add(1);
            return Weft.uncancellable(() -> gate.awaitCount(1));
        });
        Everywhere.Watcher watcher = Weft.get(Everywhere.Watcher.class, "across a kill");
        watcher.watch(plan);
        attempts.awaitCount(2);
        cancelled.cancel();

        Faults.kill(home.node());
        assertThat(outcomeOf(cancelled)).isInstanceOf(InterruptedException.class);
        attempts.awaitCount(3);
        assertThat(watcher.sawItsEnd()).isFalse();
        gate.add(1);
        assertThat(joiner.join()).isEqualTo("moved");
        assertThat(List.of(runs.count(), attempts.count())).containsExactly(1L, 3L);
        eventually(watcher::sawItsEnd);
    }

    @Test
    void aDrainSendsAttemptsElsewhereAndNeedsNoDeadline() throws Exception {
        Box gate = Box.fresh();
        Box home = Job.taggedApartFrom(gate);
        Box waiting = Box.beside(gate);
        String drained = home.node();
        List<LogicalThread<String>> plans = new ArrayList<>();
        for (int i = 0; i < 50; i++) {
            plans.add(Job.submitBeside(home, () -> {
                Weft.step("count", () -> waiting.add(1));
                return Weft.step("wait", () -> gate.awaitCount(1) > 0 ? Weft.nodeName() : "");
            }));
        }
        waiting.awaitCount(plans.size());
        try {
            assertThat(Faults.weft("drain " + drained + " --deadline 200")).doesNotContain("deadline");
            gate.add(1);
            for (LogicalThread<String> plan : plans) {
                assertThat(plan.join()).isNotEqualTo(drained);
            }
            assertThat(waiting.count()).isEqualTo(plans.size());
        } finally {
            Faults.weft("drain " + drained + " --cancel");
        }
    }
}
