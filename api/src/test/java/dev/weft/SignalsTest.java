package dev.weft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The rules of signals that are the same with and without a cluster. */
class SignalsTest {
    private static final Duration LONG = Duration.ofSeconds(30);

    private final Session session = Weft.runInProcess();

    @AfterEach
    void close() {
        session.close();
    }

    private static int sleep() throws InterruptedException {
        Thread.sleep(LONG);
        return 0;
    }

    @Test
    void aThreadThatInterruptsItselfByItsHandleRestoresOnlyItsDeadline() throws Exception {
        LogicalThread<List<Boolean>> plan = Weft.start(() -> {
            boolean inside = Weft.within(Duration.ZERO, () -> {
                assertThatThrownBy(SignalsTest::sleep).isInstanceOf(InterruptedException.class);
                Weft.currentThread().interrupt();
                return Thread.currentThread().isInterrupted();
            });
            return List.of(inside, Thread.interrupted());
        });
        assertThat(plan.join()).containsExactly(true, false);
    }

    @Test
    void aDeadlineThatHasCancelledAChildDoesNotTakeACancelsException() {
        LogicalThread<Integer> plan = Weft.start(() -> Weft.within(Duration.ZERO, () -> {
            Weft.fork(SignalsTest::sleep);
            Weft.currentThread().cancel();
            return sleep();
        }));
        assertThatThrownBy(plan::join).hasCauseInstanceOf(InterruptedException.class);
    }

    @Test
    void anInterruptEndsAnExecutorsCloseAfterADeadline() throws Exception {
        CountDownLatch isLate = new CountDownLatch(1);
        LogicalThread<Integer> plan = Weft.start(() -> Weft.within(Duration.ZERO, () -> {
            try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
                assertThatThrownBy(pool.submit(SignalsTest::sleep)::get).isInstanceOf(InterruptedException.class);
                isLate.countDown();
            }
            return 1;
        }));
        isLate.await();
        assertThatThrownBy(() -> plan.join(Duration.ofMillis(200))).isInstanceOf(TimeoutException.class);
        plan.interrupt();
        assertThat(plan.join(LONG.dividedBy(2))).isEqualTo(1);
    }

    @Test
    void anInterruptOfAnOrdinaryThreadOutlastsItsDeadline() throws Exception {
        Thread own = Thread.currentThread();
        var _ = Weft.within(Duration.ZERO, () -> {
            Thread other = Thread.ofPlatform().start(own::interrupt);
            while (other.isAlive()) {
                Thread.onSpinWait();
            }
            return 0;
        });
        assertThat(Thread.interrupted()).isTrue();
    }

    @Test
    void aCancelComesBackIfItsExceptionLeavesAsATimeout() throws Exception {
        LogicalThread<Boolean> plan = Weft.start(() -> {
            assertThatThrownBy(() -> Weft.within(Duration.ZERO, () -> {
                        assertThatThrownBy(SignalsTest::sleep).isInstanceOf(InterruptedException.class);
                        Weft.currentThread().cancel();
                        return sleep();
                    }))
                    .isInstanceOf(TimeoutException.class);
            return Thread.interrupted();
        });
        assertThat(plan.join()).isTrue();
    }
}
