package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static dev.weft.tests.harness.Promises.INTERRUPT_LIMIT;
import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.since;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Timed;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes with one core each, and more to do than that. */
@OnCluster(
        nodes = 3,
        jvmOptions = {"-XX:ActiveProcessorCount=1", "-Xmx1g"})
@Timed
class BusyNodeTest {
    static final class SlowToLoad {
        static final long VALUE = load();

        private static long load() {
            try {
                Thread.sleep(4_000);
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
            return 7;
        }
    }

    static final class CallsWhileLoading {
        static final long VALUE =
                Box.apart(3).stream().mapToLong(box -> box.add(1)).sum();
    }

    @Test
    void hundredsOfThreadsWaitForAStaticInitialiserThatSleeps() throws Exception {
        String evictions = Faults.evictions();
        Box box = Box.fresh();
        assertThat(joinAll(startMany(300, () -> box.call(() -> SlowToLoad.VALUE))))
                .containsOnly(7L);
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }

    @Test
    void aStaticInitialiserThatCallsSharedObjectsIsRefusedToEachOfHundredsOfThreads() throws Exception {
        String evictions = Faults.evictions();
        Box box = Box.fresh();
        assertThat(joinAll(startMany(300, () -> catchThrowable(() -> box.call(() -> CallsWhileLoading.VALUE)))))
                .allSatisfy(thrown -> assertThat(thrown)
                        .isInstanceOf(RefusedError.class)
                        .hasMessageStartingWith("The static initialiser of " + CallsWhileLoading.class.getName())
                        .hasMessageEndingWith("first needed."));
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }

    @Test
    void aCancelIsInTimeBesideLargeArguments() throws Exception {
        Box box = Box.fresh();
        Box arrivals = Box.fresh();
        List<LogicalThread<Boolean>> sleepers = startMany(
                40,
                () -> box.call(() -> {
                    arrivals.add(1);
                    try {
                        Thread.sleep(EVENTUALLY);
                        return false;
                    } catch (InterruptedException e) {
                        return true;
                    }
                }));
        arrivals.awaitCount(sleepers.size());
        byte[] large = new byte[16 << 20];
        AtomicBoolean over = new AtomicBoolean();
        List<LogicalThread<Integer>> senders = startMany(8, () -> {
            int calls = 0;
            while (!over.get()) {
                calls += box.call(() -> large.length) / large.length;
            }
            return calls;
        });
        try {
            for (LogicalThread<Boolean> sleeper : sleepers) {
                Thread.sleep(50);
                long sentAt = System.nanoTime();
                sleeper.interrupt();
                boolean interrupted = sleeper.join();
                Duration took = since(sentAt);
                assertThat(interrupted).isTrue();
                assertThat(took).isLessThan(INTERRUPT_LIMIT);
            }
        } finally {
            over.set(true);
        }
        assertThat(joinAll(senders)).allMatch(calls -> calls > 0);
    }

    @Test
    void spinnersSeeTheirInterruptsInTimeAndStarveNobody() throws Exception {
        String evictions = Faults.evictions();
        Box box = Box.fresh();
        Box neighbour = Box.beside(box);
        List<LogicalThread<Long>> spinners = startMany(
                16,
                () -> box.call(() -> {
                    neighbour.add(1);
                    while (!Thread.interrupted()) {
                        Thread.onSpinWait();
                    }
                    return System.nanoTime();
                }));
        neighbour.awaitCount(spinners.size());
        Thread.sleep(3_500);
        for (LogicalThread<Long> spinner : spinners) {
            Weft.start(() -> neighbour.add(1)).join(FAILURE_LIMIT);
            long sentAt = System.nanoTime();
            spinner.interrupt();
            assertThat(Duration.ofNanos(spinner.join() - sentAt)).isLessThan(INTERRUPT_LIMIT);
        }
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }

    @Test
    void overloadDelaysNewThreadsButFailsNoneAndEvictsNobody() throws Exception {
        String evictions = Faults.evictions();
        List<Box> boxes = Stream.generate(Box::fresh).limit(2_000).toList();
        List<LogicalThread<Long>> plans = startMany(120_000, () -> {
            Box first = boxes.get(ThreadLocalRandom.current().nextInt(1_000));
            Box second = boxes.get(ThreadLocalRandom.current().nextInt(1_000, 2_000));
            return first.locked(() -> second.locked(() -> second.add(1) + first.add(1)));
        });
        joinAll(plans);
        assertThat(boxes.stream().mapToLong(Box::count).sum()).isEqualTo(2L * plans.size());
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }
}
