package dev.weft.tests.cancels;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Watch.assertHeldUp;
import static dev.weft.tests.harness.Watch.eventually;
import static dev.weft.tests.harness.Watch.outcomeOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Invoke;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Under {@code weft run --single}, a signal has the effect that it has on a cluster, or there is a refusal. */
class SignalsWithoutTheAgentTest {
    private static void runSingle(String program) throws InterruptedException {
        List<Path> app = List.of(TestApps.of(SignalsWithoutTheAgentTest.class));
        try (Command jvm = TestCluster.runSingle(app, Invoke.class, Plans.class.getName(), program)) {
            jvm.awaitSuccess();
        }
    }

    @Test
    void aDeadlineThatTheMainThreadRestoresEndsWithItsScope() throws InterruptedException {
        runSingle("cleanUpAndRestore");
    }

    @Test
    void itTurnsAnExceptionWithNoCauseIntoATimeout() throws InterruptedException {
        runSingle("restoreAndThrowWithNoCause");
    }

    @Test
    void aCancelThatFindsAChildQueueingIsRefused() throws InterruptedException {
        runSingle("cancelAQueueingChild");
    }

    @Test
    void aDeadlineThatFindsAVirtualThreadQueueingIsRefused() throws InterruptedException {
        runSingle("queueOnAVirtualThread");
    }

    static final class Plans {
        private static final Duration LIMIT = Duration.ofSeconds(1);

        /** This is far over the 200 ms for which a signalled thread may go on queueing. */
        private static final Duration TOO_LONG = Duration.ofSeconds(2);

        void cleanUpAndRestore() {
            assertTimesOut(interrupt -> {
                var _ = Weft.uncancellable(Box.fresh()::count);
                Thread.currentThread().interrupt();
                return new IllegalStateException("stopped", interrupt);
            });
        }

        void restoreAndThrowWithNoCause() {
            assertTimesOut(_ -> {
                Thread.currentThread().interrupt();
                return new IllegalStateException("stopped");
            });
        }

        private static void assertTimesOut(Function<InterruptedException, RuntimeException> handler) {
            Throwable thrown = catchThrowable(() -> Weft.within(Duration.ofMillis(100), () -> {
                try {
                    Thread.sleep(EVENTUALLY);
                    return 0;
                } catch (InterruptedException e) {
                    throw handler.apply(e);
                }
            }));
            if (thrown instanceof RefusedError) {
                assertThat(thrown).hasMessageContaining("Weft.start");
            } else {
                assertThat(thrown).as("what within throws").isInstanceOf(TimeoutException.class);
                assertThat(Thread.interrupted()).as("the status after within").isFalse();
            }
        }

        void cancelAQueueingChild() throws Exception {
            Box dock = Box.fresh();
            CompletableFuture<Thread> child = new CompletableFuture<>();
            LogicalThread<Long> parent;
            Throwable refusal;
            synchronized (dock) {
                parent = Weft.start(() -> Weft.fork(() -> {
                            child.complete(Thread.currentThread());
                            return dock.add(1);
                        })
                        .join());
                eventually(() -> child.get().getState() == Thread.State.BLOCKED);
                assertHeldUp(parent);
                refusal = catchThrowable(parent::cancel);
                Thread.sleep(TOO_LONG);
            }
            child.get().join();
            assertRefusedOrNotBooked(refusal == null ? outcomeOf(parent) : refusal, dock);
        }

        void queueOnAVirtualThread() throws Exception {
            Box dock = Box.fresh();
            FutureTask<Throwable> plan =
                    new FutureTask<>(() -> catchThrowable(() -> Weft.within(LIMIT, () -> dock.add(1))));
            synchronized (dock) {
                Thread thread = Thread.startVirtualThread(plan);
                eventually(() -> thread.getState() == Thread.State.BLOCKED);
                Thread.sleep(LIMIT.plus(TOO_LONG));
            }
            assertRefusedOrNotBooked(plan.get(), dock);
        }

        private static void assertRefusedOrNotBooked(@Nullable Object outcome, Box dock) {
            if (!(outcome instanceof RefusedError)) {
                assertThat(dock.count()).as("bookings with no refusal").isZero();
            }
        }
    }
}
