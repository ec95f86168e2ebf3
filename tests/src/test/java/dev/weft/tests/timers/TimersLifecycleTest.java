package dev.weft.tests.timers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Promises;
import dev.weft.tests.harness.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Timers through restarts, changes of their class, and a restore. Nobody touches their objects after setting them. */
class TimersLifecycleTest {
    private static final int TICKETS = 20;

    /** Its timers fail until its class is changed, so they stay set for as long as the test needs. */
    private static final String FIRST = """
            final Timers timers = new Timers();

            @OnTimer
            void expire(String name) {
                throw new IllegalStateException("a bug");
            }

            synchronized void sell() {
                timers.set("by the clock", java.time.Duration.ZERO);
                timers.setOnEnd("by the seller", Weft.currentThread());
            }

            public static void main(String[] args) throws Exception {
                for (int i = 0; i < %d; i++) {
                    Weft.get(Ticket.class, "" + i).sell();
                }
                System.out.println("sold");
                Thread.sleep(Long.MAX_VALUE);
            }
            """.formatted(TICKETS);

    private static final String WITHOUT_METHOD = "final Timers timers = new Timers();";

    private static final String RENAMED = """
            final Timers timers = new Timers();

            @OnTimer
            void lapse(String name) {
                Weft.get(dev.weft.tests.harness.Box.class, name).add(1);
            }
            """;

    @TempDir
    Path folder;

    @Test
    void timersOutlastRestartsChangesOfTheirClassAndARestore() throws Exception {
        Path backup = folder.resolve("backup");
        List<Path> first = app("first", FIRST);
        List<Path> renamed = app("renamed", RENAMED);
        try (TestCluster cluster = TestCluster.start("timers-source", ClusterSpec.of(3, first))) {
            try (Command seller = Command.start(cluster.local().client("seller", "Ticket"))) {
                seller.awaitLine("sold");
                awaitInLog(cluster, "The timer \"by the clock\" of Ticket[7] failed (attempt 1)");
                assertThat(Command.weft("backup", backup, "--dir", cluster.dir())
                                .awaitSuccess())
                        .contains("Backed up 20 objects");
                Command.weft("check-app", "--dir", cluster.dir(), "--app", renamed.get(0), "--app", renamed.get(1))
                        .awaitSuccess();
                cluster.restart(app("without-method", WITHOUT_METHOD));
            }
            awaitInLog(cluster, "Ticket has no method for its timers to call");
            cluster.restart(renamed);
            cluster.run(AwaitAll.class).awaitSuccess();
        }
        try (TestCluster cluster = TestCluster.start("timers-restored", ClusterSpec.of(1, renamed))) {
            assertThat(Command.weft("restore", backup, "--dir", cluster.dir()).awaitSuccess())
                    .contains("Restored 20 objects");
            cluster.run(AwaitAll.class).awaitSuccess();
        }
    }

    private static final String STRAY_HOOKS = """
            static class Index {
                @OnLoad
                void rebuild() {}
            }

            static class Reminder {
                @OnTimer
                void ring(String name) {}
            }

            static class Base {
                int loads;

                @OnLoad
                void count() {
                    loads++;
                }
            }

            @Shared
            static class Heir extends Base {}

            final Index index = new Index();

            public static void main(String[] args) {
                System.out.println("inherited " + Weft.get(Heir.class, "").loads);
                for (int i = 0; i < 2; i++) {
                    try {
                        Weft.get(Ticket.class, "").touch();
                    } catch (Error e) {
                        e.printStackTrace(System.out);
                    }
                }
            }

            void touch() {}
            """;

    @Test
    void aHookInAClassThatIsNotSharedIsRefused() throws Exception {
        List<Path> app = app("stray", STRAY_HOOKS);
        try (TestCluster cluster = TestCluster.start("timers-stray", ClusterSpec.of(1, app));
                Command client = Command.start(cluster.local().client("client", "Ticket"))) {
            assertThat(client.awaitSuccess())
                    .containsSubsequence(
                            "inherited 1",
                            "RefusedError: Ticket$Index is refused: its method rebuild has @OnLoad",
                            "Move the annotation",
                            "its method rebuild has @OnLoad");
            Command check = Command.weft("check-app", "--dir", cluster.dir(), "--app", app.get(0), "--app", app.get(1));
            assertThat(check.awaitExit()).isEqualTo(1);
            assertThat(check.output())
                    .contains("Ticket$Index is refused", "Ticket$Reminder is refused: its method ring has @OnTimer")
                    .doesNotContain("Ticket$Base");
        }
    }

    static final class AwaitAll {
        private AwaitAll() {}

        public static void main(String[] args) throws InterruptedException {
            for (String timer : List.of("by the clock", "by the seller")) {
                assertThat(Weft.get(Box.class, timer).awaitCount(TICKETS)).isEqualTo(TICKETS);
            }
        }
    }

    private static void awaitInLog(TestCluster cluster, String text) throws IOException, InterruptedException {
        for (long start = System.nanoTime(); ; Thread.sleep(100)) {
            StringBuilder logs = new StringBuilder();
            try (Stream<Path> files = Files.list(cluster.dir().resolve("logs"))) {
                for (Path file : files.toList()) {
                    logs.append(Files.readString(file));
                }
            }
            if (logs.indexOf(text) >= 0) {
                return;
            }
            assertThat(Promises.since(start)).as("time to log %s", text).isLessThan(Promises.EVENTUALLY);
        }
    }

    private List<Path> app(String version, String members) throws IOException {
        Path classes = Files.createDirectories(folder.resolve(version));
        Path source = Files.writeString(
                classes.resolve("Ticket.java"), "import dev.weft.*; @Shared public class Ticket {" + members + "}");
        String classPath = TestCluster.locationOf(Shared.class) + File.pathSeparator + TestCluster.APP;
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-cp", classPath, source.toString()))
                .isZero();
        return List.of(TestCluster.APP, classes);
    }
}
