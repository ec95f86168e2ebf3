package dev.weft.tests.lines;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A line that is blocked on one stream must not hold up a thread that has printed to another. */
class BlockedLineTest {
    private static final String APP = """
            import dev.weft.*;
            import java.time.Duration;
            import java.util.*;
            import java.util.concurrent.TimeoutException;

            public class App {
                @Shared public static class Far { public String node() { return Weft.nodeName(); } }
                @Shared public static class Depot {
                    private int booked;

                    public String node() { return Weft.nodeName(); }
                    public synchronized void book(Far far) { System.err.println("booking"); booked += far.node().length(); }
                    @Override public synchronized String toString() { return "depot " + booked; }
                }
                @Shared public static class Office {
                    public void report(Depot depot) { System.out.format("report: %s%n", depot); }
                }
                @Shared public static class Desk { public void greet() { System.out.println("hello"); } }

                public static void main(String[] args) throws Exception {
                    Depot depot = Weft.get(Depot.class, "{a}");
                    Office office = Weft.get(Office.class, "{a}");
                    Desk desk = Weft.get(Desk.class, "{a}");
                    int key = 0;
                    while (Weft.get(Far.class, "" + key).node().equals(depot.node())) key++;
                    Far far = Weft.get(Far.class, "" + key);

                    long end = System.nanoTime() + Duration.ofSeconds(2).toNanos();
                    List<LogicalThread<?>> threads = new ArrayList<>();
                    for (Runnable job : List.<Runnable>of(() -> depot.book(far), () -> office.report(depot), desk::greet)) {
                        threads.add(Weft.start(() -> { while (System.nanoTime() - end < 0) job.run(); return null; }));
                    }
                    try {
                        for (LogicalThread<?> thread : threads) thread.join(Duration.ofSeconds(12));
                        System.out.println("all have ended");
                    } catch (TimeoutException e) {
                        System.out.println("they hang");
                    }
                    System.exit(0);
                }
            }
            """;

    @Test
    void aHolderThatHasPrintedElsewhereGoesOn(@TempDir Path dir) throws Exception {
        Path classes = Programs.compile(dir, "App", APP);
        try (TestCluster cluster = TestCluster.start("blocked-line", ClusterSpec.of(2, List.of(classes)));
                Command client = Command.start(cluster.local().client("client", "App"))) {
            assertThat(client.awaitSuccess()).contains("all have ended");
        }
    }
}
