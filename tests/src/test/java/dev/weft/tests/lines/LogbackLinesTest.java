package dev.weft.tests.lines;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;

/** A woven logger sees a line that was put off as it would have seen it at once. */
class LogbackLinesTest {
    private static final String APP = """
            import dev.weft.*;
            import java.util.*;
            import org.slf4j.*;

            public class App {
                @Shared public static class Far { public int one() { return 1; } }
                @Shared public static class Depot {
                    private static final Logger LOG = LoggerFactory.getLogger("depot");
                    private final Logger own = LoggerFactory.getLogger("own");
                    private final List<Integer> slots = new ArrayList<>();

                    public synchronized void book(String plan) {
                        slots.add(slots.size());
                        try (var _ = MDC.putCloseable("plan", plan)) {
                            LOG.info("booked {} of {}", slots, 9, new IllegalStateException("late"));
                        }
                        slots.add(-1);
                        own.warn("no plan");
                        LOG.atInfo().addArgument(slots).log("fluent {}");
                    }

                    public boolean unwinds(Far far) {
                        LOG.debug("off {}", slots);
                        LOG.atDebug().addKeyValue("a", 1).log("off");
                        if (LOG.isInfoEnabled()) own.info("on");
                        far.one();
                        return Arrays.toString(new Throwable().getStackTrace()).contains("Invoker.rewind(");
                    }
                }

                public static void main(String[] args) {
                    Depot depot = Weft.get(Depot.class, "a");
                    depot.book("17");
                    boolean unwound = false;
                    for (int i = 0; i < 100 && !unwound; i++) unwound = depot.unwinds(Weft.get(Far.class, "" + i));
                    System.out.println("unwound: " + unwound);
                    Supplied supplied = Weft.get(Supplied.class, "a");
                    int runs = 0;
                    for (int i = 0; i < 10; i++) runs = supplied.count();
                    System.out.println("runs: " + runs + ".");
                    System.out.println("locked: " + supplied.lock());
                }

                static class Runs { static int count; }
                @Shared public static class Supplied {
                    private static final Logger LOG = LoggerFactory.getLogger("supplied");
                    private int size = 3;

                    public int count() {
                        LOG.atInfo().addArgument(() -> ++Runs.count).log("run {}");
                        return Runs.count;
                    }

                    public boolean lock() {
                        LOG.atInfo().addArgument(() -> size()).log("size {}");
                        return true;
                    }

                    private synchronized int size() { return size; }
                }
            }
            """;

    private static final String CONFIGURATION = """
            <configuration>
              <appender name="file" class="ch.qos.logback.core.FileAppender">
                <file>FILE</file>
                <encoder><pattern>%.-5thread|%X{plan}|%class.%method %file:%line|%msg|%ex{0}%n</pattern></encoder>
              </appender>
              <root level="info"><appender-ref ref="file"/></root>
            </configuration>
            """;

    @Test
    void withItsContextItsPlaceAndItsArguments(@TempDir Path dir) throws Exception {
        Path slf4j = TestCluster.locationOf(Logger.class);
        Path classes = Programs.compile(dir.resolve("app"), "App", APP, slf4j);
        Path log = dir.resolve("app.log");
        Files.writeString(classes.resolve("logback.xml"), CONFIGURATION.replace("FILE", log.toString()));
        List<Path> app = List.of(
                classes,
                slf4j,
                TestCluster.APP.resolveSibling("logback/logback-classic.jar"),
                TestCluster.APP.resolveSibling("logback/logback-core.jar"));

        try (TestCluster cluster = TestCluster.start("logback-lines", ClusterSpec.of(2, app));
                Command client = Command.start(cluster.local().client("client", "App"))) {
            assertThat(client.awaitSuccess()).contains("unwound: true", "runs: 10.", "locked: true");
        }

        assertThat(Files.readAllLines(log).stream().filter(line -> !line.isBlank()))
                .startsWith(
                        "weft-|17|App$Depot.book App.java:15|booked [0] of 9|java.lang.IllegalStateException: late",
                        "weft-||App$Depot.book App.java:18|no plan|",
                        "weft-||App$Depot.book App.java:19|fluent [0, -1]|",
                        "weft-||App$Depot.unwinds App.java:25|on|");
    }
}
