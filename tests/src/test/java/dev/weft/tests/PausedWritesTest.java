package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Promises;
import dev.weft.tests.harness.Staying;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Calls change a collection through a local variable, and then pause or queue while another thread's writes are undone. */
@OnCluster
class PausedWritesTest {
    private static final int ROUNDS = 40;
    private static final int CALLS = 60;

    /** For a thread to reach the place where it blocks. */
    private static final Duration SETTLE = Duration.ofSeconds(1);

    @Shared
    static class Tray {
        /** The save of a large state waits for the saves that it follows, and other calls run meanwhile. */
        @SuppressWarnings("ModifiedButNotUsed")
        private final Set<String> ballast = new HashSet<>();

        private final Queue<Integer> queue = new ConcurrentLinkedQueue<>();
        private final List<Integer> list = new ArrayList<>();

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        synchronized void fill() {
            for (int i = 0; i < 3_000; i++) {
                ballast.add("item " + i);
            }
        }

        void addTwo(int number, Relay other) {
            Queue<Integer> alias = queue;
            other.ping();
            alias.add(number);
            other.ping();
            alias.add(number + 1);
            other.ping();
            Staying.here();
        }

        synchronized void spoil() {
            queue.add(-1);
            spoiler = new ThreadLocal<>();
        }

        void spoilWithoutTheMonitor() {
            queue.add(-1);
            spoiler = new ThreadLocal<>();
        }

        void addAndPause(Box steps) throws InterruptedException {
            Queue<Integer> alias = queue;
            steps.add(1);
            alias.add(1);
            steps.awaitCount(steps.add(1) + 1);
            Staying.here();
        }

        void addAndQueue(Box steps) throws InterruptedException {
            List<Integer> alias = list;
            steps.awaitCount(steps.add(1) + 1);
            alias.add(1);
            synchronized (this) {
                spoiler = null;
            }
        }

        synchronized void holdAndSpoil(Box steps) throws InterruptedException {
            list.add(-1);
            steps.awaitCount(3);
            spoiler = new ThreadLocal<>();
        }

        synchronized List<Integer> all() {
            return Stream.concat(queue.stream(), list.stream()).toList();
        }
    }

    @Shared
    static class Relay {
        @SuppressWarnings("UnusedVariable")
        private int releases;

        void ping() {}

        void releaseAndSpoil(Tray tray) {
            synchronized (this) {
                releases++;
            }
            tray.spoil();
        }
    }

    @Test
    void whatWasAcknowledgedSurvivesTheUndoing() throws Exception {
        for (int round = 0; round < ROUNDS; round++) {
            Tray tray = Weft.get(Tray.class, "tray " + round);
            Relay relay = Weft.get(Relay.class, "relay " + round);
            tray.fill();
            AtomicInteger numbers = new AtomicInteger();
            Set<Integer> acknowledged = ConcurrentHashMap.newKeySet();
            List<LogicalThread<Object>> writers = Promises.startMany(2, () -> {
                for (int number; (number = numbers.getAndAdd(2)) < 2 * CALLS; ) {
                    if (addsTwo(tray, number, relay)) {
                        acknowledged.addAll(List.of(number, number + 1));
                    }
                }
                return null;
            });
            while (numbers.get() < 2 * CALLS) {
                // A writer that the last undoing failed may still add to the queue, and the tray then fails over.
                assertThatThrownBy(() -> relay.releaseAndSpoil(tray))
                        .isInstanceOfAny(RefusedError.class, ThreadFailedError.class)
                        .hasMessageContaining("Tray");
            }
            for (LogicalThread<Object> writer : writers) {
                writer.join(Promises.EVENTUALLY);
            }
            assertThat(Promises.retrying(tray::all)).containsAll(acknowledged);
        }
    }

    @Test
    void aRefusedSaveFailsThePausedCallWhoseChangeItErases() throws Exception {
        Tray tray = Weft.get(Tray.class, "paused");
        Box steps = Box.fresh();
        LogicalThread<?> writer = Weft.start(() -> {
            tray.addAndPause(steps);
            return null;
        });
        steps.awaitCount(2);
        Thread.sleep(SETTLE);
        assertThatThrownBy(tray::spoilWithoutTheMonitor).isInstanceOf(RefusedError.class);
        steps.add(1);
        assertThatThrownBy(() -> writer.join(Promises.EVENTUALLY)).hasCauseInstanceOf(ThreadFailedError.class);
        assertThat(tray.all()).doesNotContain(-1);
    }

    @Test
    void aChangeMadeBeforeQueueingSurvivesTheHoldersUndoing() throws Exception {
        Tray tray = Weft.get(Tray.class, "queued");
        Box steps = Box.fresh();
        LogicalThread<?> writer = Weft.start(() -> {
            tray.addAndQueue(steps);
            return null;
        });
        steps.awaitCount(1);
        LogicalThread<?> holder = Weft.start(() -> {
            tray.holdAndSpoil(steps);
            return null;
        });
        for (int step = 0; step < 2; step++) {
            Thread.sleep(SETTLE);
            steps.add(1);
        }
        assertThatThrownBy(() -> holder.join(Promises.EVENTUALLY)).hasCauseInstanceOf(RefusedError.class);
        writer.join(Promises.EVENTUALLY);
        assertThat(tray.all()).containsExactly(-1, 1);
    }

    /** An undoing fails a call whose change it erases, and one that meets the unsavable state is refused. */
    private static boolean addsTwo(Tray tray, int number, Relay relay) throws InterruptedException {
        try {
            Weft.start(() -> {
                        tray.addTwo(number, relay);
                        return null;
                    })
                    .join();
            return true;
        } catch (ExecutionException e) {
            assertThat(e.getCause()).isInstanceOfAny(ThreadFailedError.class, RefusedError.class);
            return false;
        }
    }
}
