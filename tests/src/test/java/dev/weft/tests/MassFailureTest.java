package dev.weft.tests;

import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One fault or one command ends a great many waiting threads. Each gets its end, and no other member goes. */
@OnCluster(jvmOptions = "-Xmx2g", minutes = 10)
class MassFailureTest {
    private static final int GATES = 200;
    private static final String VICTIM = "node-2";

    @Shared
    static class Gate {
        private int arrivals;
        private boolean isOpen;

        static Gate of(String run, int number) {
            return Weft.get(Gate.class, run + number);
        }

        static Gate any(String run) {
            return of(run, ThreadLocalRandom.current().nextInt(GATES));
        }

        int pass(String run, int left) throws InterruptedException {
            return left == 0 ? any(run).await() : any(run).pass(run, left - 1);
        }

        /** Its handler keeps the frame from being dormant. */
        int passWithCare(String run, int left) throws InterruptedException {
            try {
                return any(run).pass(run, left);
            } catch (ThreadFailedError e) {
                Thread.yield();
                throw e;
            }
        }

        synchronized int await() throws InterruptedException {
            arrivals++;
            while (!isOpen) {
                wait();
            }
            return 1;
        }

        synchronized int arrivals() {
            return arrivals;
        }

        synchronized boolean open() {
            isOpen = true;
            notifyAll();
            return true;
        }
    }

    private enum End {
        PASSED,
        FAILED,
        CANCELLED
    }

    private final String run = UUID.randomUUID() + "-";

    @Test
    void aNodeIsKilledAmongThousands() throws Exception {
        killAmong(4_000);
    }

    @Test
    @Tag("long")
    void aNodeIsKilledAmong150000() throws Exception {
        killAmong(150_000);
    }

    @Test
    @Tag("long")
    void halfOf180000AreCancelled() throws Exception {
        List<LogicalThread<Integer>> waiters = park(180_000);
        String evictions = Faults.evictions();
        List<LogicalThread<Integer>> cancelled = waiters.subList(0, 90_000);
        cancelled.forEach(LogicalThread::cancel);
        assertThat(ends(cancelled)).containsOnly(End.CANCELLED);
        openAll();
        assertThat(joinAll(waiters.subList(90_000, 180_000))).containsOnly(1);
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }

    private void killAmong(int threads) throws Exception {
        List<LogicalThread<Integer>> waiters = park(threads);
        int evictions = count(Faults.evictions());
        Faults.kill(VICTIM);
        for (int gate = 0; gate < GATES; gate++) {
            retrying(Gate.of(run, gate)::arrivals);
        }
        assertThat(Faults.hasStuckThreads()).isFalse();
        openAll();
        List<End> ends = ends(waiters);
        // Five objects on four nodes: about a quarter of the threads had none on the lost one.
        assertThat(Collections.frequency(ends, End.PASSED)).isBetween(threads / 20, threads / 2);
        assertThat(ends).containsOnly(End.PASSED, End.FAILED);
        assertThat(count(Faults.evictions())).isEqualTo(evictions + 1);
    }

    private static int count(String evictions) {
        return evictions.split("node node-", -1).length;
    }

    /** One in eight has a handler on its way. */
    private List<LogicalThread<Integer>> park(int threads) throws Exception {
        String name = run;
        List<LogicalThread<Integer>> waiters = startMany(
                threads,
                () -> ThreadLocalRandom.current().nextInt(8) == 0
                        ? Gate.any(name).passWithCare(name, 2)
                        : Gate.any(name).pass(name, 3));
        while (IntStream.range(0, GATES)
                        .map(gate -> Gate.of(name, gate).arrivals())
                        .sum()
                < threads) {
            Thread.sleep(100);
        }
        Thread.sleep(2_000); // most come to rest
        return waiters;
    }

    private void openAll() throws Exception {
        for (int gate = 0; gate < GATES; gate++) {
            retrying(Gate.of(run, gate)::open);
        }
    }

    private static List<End> ends(List<LogicalThread<Integer>> threads) {
        return threads.stream().map(MassFailureTest::end).toList();
    }

    private static End end(LogicalThread<Integer> thread) {
        try {
            thread.join();
            return End.PASSED;
        } catch (ExecutionException e) {
            assertThat(e.getCause())
                    .isInstanceOfAny(ThreadFailedError.class, InterruptedException.class, CancellationException.class);
            return e.getCause() instanceof ThreadFailedError ? End.FAILED : End.CANCELLED;
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
