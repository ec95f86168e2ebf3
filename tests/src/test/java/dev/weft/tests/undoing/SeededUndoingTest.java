package dev.weft.tests.undoing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs many an {@link UndoingCase}. */
@OnCluster(nodes = 3, minutes = 60)
class SeededUndoingTest {
    private static final int THREADS = 32;
    private static final int MOST_FAILURES = 12;

    @Test
    void whoeverOutlivesAnUndoingReadsAndWritesAsInPlainJava() throws Exception {
        run(0, 1_500);
    }

    @Test
    @Tag("long")
    void alsoInAHundredThousandCases() throws Exception {
        run(1_500, 100_000);
    }

    private static void run(int first, int count) throws Exception {
        Faults.awaitBalance(); // what a shelf leaves on its node does not move with it
        AtomicInteger next = new AtomicInteger(first);
        AtomicInteger survivors = new AtomicInteger();
        Queue<String> failures = new ConcurrentLinkedQueue<>();
        List<LogicalThread<Integer>> threads = Stream.generate(() -> Weft.start(() -> {
                    for (int seed;
                            failures.size() < MOST_FAILURES && (seed = next.getAndIncrement()) < first + count; ) {
                        try {
                            survivors.addAndGet(new UndoingCase(seed).run());
                        } catch (AssertionError e) {
                            failures.add("\n" + e.getMessage());
                        }
                    }
                    return 0;
                }))
                .limit(THREADS)
                .toList();
        for (LogicalThread<Integer> thread : threads) {
            thread.join();
        }
        assertThat(failures).isEmpty();
        assertThat(survivors).as("users that went on").hasValueGreaterThan(count);
    }
}
