package dev.weft.tests.submissions;

import static dev.weft.tests.harness.Watch.eventually;
import static dev.weft.tests.harness.Watch.outcomeOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
@OnCluster(
        nodes = 3,
        jvmOptions = {"-Xmx256m", "-XX:MaxDirectMemorySize=40m", "-Dweft.coldMegabytes=0"},
        minutes = 8)
class SubmissionsInFullMemoryTest {
    private static final int THREADS = 24;

    @Shared
    static class Crate {
        byte[] goods = {};

        synchronized void pack(int size) {
            goods = noise(size);
        }
    }

    /** Keeps some heap while it waits, which nothing that is saved shows. */
    record Hoarder(Box gate) implements Callable<Integer> {
        @Override
        public Integer call() throws InterruptedException {
            byte[] hoard = noise(40_000);
            gate.awaitCount(1);
            return hoard.length;
        }
    }

    private static byte[] noise(int size) {
        byte[] bytes = new byte[size];
        ThreadLocalRandom.current().nextBytes(bytes);
        return bytes;
    }

    private static void inParallel(Callable<?> work) throws Exception {
        for (LogicalThread<?> thread :
                IntStream.range(0, THREADS).mapToObj(_ -> Weft.start(work)).toList()) {
            thread.join();
        }
    }

    /** Each node fills by itself, so one refusal is not enough. */
    private static void fill(int size) throws Exception {
        AtomicInteger refusals = new AtomicInteger();
        inParallel(() -> {
            while (refusals.get() < 300) {
                try {
                    Weft.get(Crate.class, Job.freshId()).pack(size);
                } catch (RefusedError _) {
                    refusals.incrementAndGet();
                    Thread.sleep(50);
                }
            }
            return null;
        });
    }

    @Test
    void workThatWasLetInEndsOrWaits() throws Exception {
        Box gate = Box.fresh();
        Box runs = Box.fresh();
        assertThat(runs.count() + gate.count()).isZero();
        Job<Long> small = new Job<>(() -> Weft.step("small", () -> gate.awaitCount(1)));
        LogicalThread<Long> smallPlan = Weft.submit("small", small);
        LogicalThread<byte[]> largeOutcome = Job.submit(() -> noise(2_000_000 * (int) gate.awaitCount(1)));
        Box.Code<Integer> largeStep =
                () -> Weft.step("large", () -> noise(gate.awaitCount(1) + runs.add(1) > 0 ? 2_000_000 : 0)).length;
        LogicalThread<Integer> waiting = Job.submit(largeStep);
        LogicalThread<Integer> cancelledInItsStep = Job.submit(largeStep);
        LogicalThread<Long> cancelled = Job.submit(() -> gate.awaitCount(2));
        fill(3_000);
        fill(10);

        byte[] papers = noise(100_000);
        assertThatThrownBy(() -> Job.submit(() -> papers.length))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("is full");
        assertThat(Weft.submit("small", small)).isEqualTo(smallPlan);
        gate.add(1);
        assertThat(smallPlan.join()).isEqualTo(1);
        assertThat((Throwable) outcomeOf(largeOutcome))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("has returned");
        cancelled.cancel();
        assertThat(outcomeOf(cancelled)).isInstanceOf(InterruptedException.class);
        runs.awaitCount(2);
        assertThatThrownBy(() -> waiting.join(Duration.ofSeconds(2))).isInstanceOf(TimeoutException.class);
        cancelledInItsStep.cancel();
        assertThat(cancelledInItsStep.join()).isEqualTo(2_000_000);

        List<String> keys = Weft.keys(Crate.class);
        AtomicInteger next = new AtomicInteger();
        inParallel(() -> {
            for (int i = next.getAndIncrement(); i < keys.size(); i = next.getAndIncrement()) {
                Weft.delete(Crate.class, keys.get(i));
            }
            return null;
        });
        assertThat(waiting.join()).isEqualTo(2_000_000);
        assertThat(runs.count()).isEqualTo(2);
    }

    /** Together they would take more than the nodes' heaps. */
    @Test
    void attemptsWaitForRoomInTheHeap() throws Exception {
        String evictions = Faults.evictions();
        List<Box> gates = IntStream.range(0, 50).mapToObj(_ -> Box.fresh()).toList();
        List<LogicalThread<Integer>> plans = new ArrayList<>();
        AtomicInteger next = new AtomicInteger();
        inParallel(() -> {
            for (int i = next.getAndIncrement(); i < 24_000; i = next.getAndIncrement()) {
                LogicalThread<Integer> plan = Weft.submit("hoarder " + i, new Hoarder(gates.get(i % gates.size())));
                synchronized (plans) {
                    plans.add(plan);
                }
            }
            return null;
        });
        eventually(() -> Faults.weft("threads --state stalled --limit 1").contains("waits for its turn"));
        Thread.sleep(10_000);

        gates.forEach(gate -> gate.add(1));
        for (LogicalThread<Integer> plan : plans) {
            assertThat(plan.join()).isEqualTo(40_000);
        }
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }
}
