package dev.weft.tests.manual;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The example on the page about plain classes. */
class PlainExampleTest {
    @Shared
    public static class Stock {
        private static final Logger LOG = LoggerFactory.getLogger(Stock.class);
        private final Map<String, Integer> counts = new HashMap<>();

        public synchronized void take(String sku) throws InterruptedException {
            while (count(sku) == 0) wait();
            counts.merge(sku, -1, Integer::sum);
            LOG.info("took {}", sku);
        }

        public synchronized void add(String sku, int n) {
            counts.merge(sku, n, Integer::sum);
            notifyAll();
        }

        public int count(String sku) {
            return counts.getOrDefault(sku, 0);
        }
    }

    @Test
    @ResourceLock("the one session of this JVM")
    void itRuns() throws InterruptedException {
        try (var _ = Weft.runInProcess()) {
            Weft.get(Stock.class, "Kiel").add("rope", 3);
            Weft.get(Stock.class, "Kiel").take("rope");

            assertThat(Weft.get(Stock.class, "Kiel").count("rope")).isEqualTo(2);
        }
    }

    @Test
    void itIsPlain() throws InterruptedException {
        try (Command check = Command.weft(
                "check-app",
                "--plain",
                "--app",
                TestApps.of(Stock.class),
                "--app",
                TestCluster.locationOf(Logger.class))) {
            check.awaitExit();
            assertThat(check.output()).contains("PlainExampleTest$Stock is plain");
        }
    }
}
