package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** An object's tasks are virtual threads, and outnumber the JDK's carriers. */
@OnCluster(nodes = 1, jvmOptions = "-Djdk.virtualThreadScheduler.parallelism=2")
class VirtualTasksTest {
    @Shared
    static class Quotes {
        private final List<Integer> prices = new ArrayList<>();

        int collect(int carriers) {
            try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int i = 0; i < carriers; i++) {
                    pool.execute(this::add);
                }
            }
            return take();
        }

        private synchronized void add() {
            prices.add(prices.size());
        }

        private synchronized int take() {
            int count = prices.size();
            prices.clear();
            return count;
        }
    }

    @Test
    void thoseThatWaitForASaveLetTheSaverRun() throws Exception {
        Quotes quotes = Weft.get(Quotes.class, "quotes");
        for (int call = 0; call < 100; call++) {
            assertThat(Weft.start(() -> quotes.collect(12)).join(EVENTUALLY)).isEqualTo(12);
        }
    }
}
