package dev.weft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class InProcessTest {
    private static final Duration SHORT = Duration.ofMillis(50);

    private final Session session = Weft.runInProcess();

    @Shared
    static class Counter {
        int count = 1;

        synchronized void block() throws InterruptedException {
            while (count > 0) {
                wait();
            }
        }
    }

    @AfterEach
    void close() {
        session.close();
    }

    @Test
    void makesListsAndDeletesObjects() {
        Counter counter = Weft.get(Counter.class, "b");
        counter.count = 5;
        Weft.get(Counter.class, "a");
        assertThat(Weft.get(Counter.class, "b")).isSameAs(counter);
        assertThat(Weft.keys(Counter.class)).containsExactly("a", "b");
        assertThat(Weft.delete(Counter.class, "b")).isTrue();
        assertThat(Weft.exists(Counter.class, "b")).isFalse();
        assertThat(counter.count).isEqualTo(1);
        assertThat(Weft.keyOf(counter)).isEqualTo("b");
    }

    @Test
    void interruptsAndJoinsAThreadByItsId() throws Exception {
        LogicalThread<?> thread = Weft.start(() -> {
            Weft.get(Counter.class, "a").block();
            return null;
        });
        assertThatThrownBy(() -> thread.join(Duration.ofMillis(1))).isInstanceOf(TimeoutException.class);
        Weft.thread(thread.id()).interrupt();
        assertThatThrownBy(thread::join).hasCauseInstanceOf(InterruptedException.class);
        assertThat(thread.isAlive()).isFalse();
        LogicalThread<?> self = Weft.start(Weft::currentThread);
        assertThat(self.join()).isEqualTo(self);
    }

    @Test
    void isNeverAFallback() {
        assertThatThrownBy(Weft::runInProcess).hasMessageContaining("already running");
        session.close();
        assertThatThrownBy(() -> Weft.get(Counter.class, "a")).hasMessageContaining("not running");
    }

    @Test
    void aSignalThatCannotEndAWaitForAPlainMonitorIsRefused() throws Exception {
        Counter counter = Weft.get(Counter.class, "held");
        LogicalThread<Boolean> limited;
        synchronized (counter) {
            limited = Weft.start(() -> Weft.within(Duration.ofMillis(200), () -> {
                synchronized (counter) {
                    return true;
                }
            }));
            assertThatThrownBy(() -> limited.join(Duration.ofSeconds(1))).isInstanceOf(TimeoutException.class);
            assertThatThrownBy(limited::cancel).isInstanceOf(RefusedError.class).hasMessageContaining("-javaagent");
        }
        assertThatThrownBy(limited::join).hasCauseInstanceOf(RefusedError.class);
    }

    /** A wait as libraries write it. It ends once it has taken the status off that often, and puts it back once. */
    private static boolean waitThrough(int signals) {
        for (int i = 0; i < signals; i++) {
            assertThatThrownBy(() -> Thread.sleep(5_000)).isInstanceOf(InterruptedException.class);
        }
        Thread.currentThread().interrupt();
        return true;
    }

    /** The JDK takes the status off in this wait. */
    private static boolean join() {
        return new CompletableFuture<Boolean>()
                .completeOnTimeout(true, 400, TimeUnit.MILLISECONDS)
                .join();
    }

    private static boolean interruptOutlastsDeadline(Callable<Boolean> wait) throws Exception {
        Weft.currentThread().interrupt();
        return Weft.within(SHORT, wait::call) && Thread.interrupted();
    }

    @Test
    void anInterruptOutlastsADeadlineInAWaitOfTheJdk() throws Exception {
        Callable<Boolean> plan = () -> interruptOutlastsDeadline(InProcessTest::join);
        assertThat(List.of(plan.call(), Weft.start(plan).join())).containsOnly(true);
    }

    @Test
    void andInALibrarysOrIsRefusedWhereThatCannotBeSeen() throws Exception {
        Callable<Boolean> plan = () -> interruptOutlastsDeadline(() -> waitThrough(2));
        assertThat(Weft.start(plan).join()).isTrue();
        assertThatThrownBy(plan::call).isInstanceOf(RefusedError.class).hasMessageContaining("Weft.start");
    }

    @Test
    void aDeadlineOutlastsAnInnerOneInALibrarysWait() {
        Callable<Boolean> plan = () -> Weft.within(SHORT, () -> {
            var _ = Weft.within(SHORT.multipliedBy(2), () -> waitThrough(2));
            Thread.sleep(5_000);
            return true;
        });
        assertThatThrownBy(plan::call).isInstanceOf(TimeoutException.class);
        assertThatThrownBy(Weft.start(plan)::join).hasCauseInstanceOf(TimeoutException.class);
    }

    @Test
    void aCancelIsStillOneAfterADeadlineInAWaitOfTheJdk() throws Exception {
        Callable<List<Boolean>> plan = () -> {
            Weft.currentThread().cancel();
            var _ = Weft.within(SHORT, InProcessTest::join);
            return List.of(Weft.uncancellable(Thread::interrupted), Thread.interrupted());
        };
        assertThat(List.of(plan.call(), Weft.start(plan).join())).containsOnly(List.of(false, true));
    }

    @Test
    void aScanSeesPlainObjects() {
        Weft.get(Counter.class, "a");
        Weft.get(Counter.class, "b");
        assertThat(Weft.scan(Counter.class, counter -> !Weft.keyOf(counter).equals("a"), Weft::keyOf))
                .containsExactly("b");
    }

    @Test
    void deadlinesAndChildrenWorkOnPlainThreads() throws Exception {
        Duration minute = Duration.ofMinutes(1);
        Callable<Integer> sleeper = () -> {
            Thread.sleep(minute);
            return 0;
        };
        assertThatThrownBy(() -> Weft.within(Duration.ofMillis(20), sleeper::call))
                .isInstanceOf(TimeoutException.class);
        assertThat(Weft.firstOf(1, minute, List.<Callable<Integer>>of(sleeper, () -> 7)))
                .containsExactly(7);
        assertThatThrownBy(Weft.start(() -> Weft.fork(sleeper)).join()::join)
                .hasCauseInstanceOf(InterruptedException.class);

        Weft.currentThread().cancel();
        assertThat(Weft.uncancellable(Thread::interrupted)).isFalse();
        assertThat(Thread.interrupted()).isTrue();
        assertThatThrownBy(() -> Weft.tryLock(this, minute, () -> {})).hasMessageContaining("-javaagent");
    }
}
