package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;

/** What {@code check-app} makes of objects whose loads run code of their own. */
class AppCheckTest {
    private static final Path SLF4J = TestCluster.locationOf(Logger.class);

    private static final String APP = """
            import dev.weft.*;
            import java.util.*;

            public class App {
                enum Stage { NEW { int days() { return 2; } }, DONE; int days() { return 0; } }
                @Shared static class Order {
                    static final org.slf4j.Logger LOG = org.slf4j.LoggerFactory.getLogger(Order.class);
                    Stage stage = Stage.NEW;
                }

                record Lane(int from) {
                    public int hashCode() {
                        var sum = new java.util.zip.CRC32();
                        sum.update(("from " + from).getBytes());
                        return (int) sum.getValue();
                    }
                }
                static class Table {
                    final Lane[] lanes = new Lane[64];
                    Table with(Lane lane) { lanes[lane.hashCode() & 63] = lane; return this; }
                }
                @Shared static class Tariff { Table table = new Table().with(new Lane(1)); }

                @Shared static class Depot {
                    String name = Weft.keyOf(this);
                    String name() { return name; }
                    public int hashCode() { return name.hashCode(); }
                    public boolean equals(Object other) { return other instanceof Depot depot && name.equals(depot.name()); }
                }
                static Depot depot(String name) { return Weft.get(Depot.class, name); }
                @Shared static class Tour {
                    Set<Depot> stops = Set.of(depot("Kiel"), depot("Bonn"), depot("Ulm"));
                    int km;
                }

                public static void main(String[] args) throws Exception {
                    try (Session _ = Weft.connect(java.nio.file.Path.of(args[0]))) {
                        for (Class<?> type : List.of(Order.class, Tariff.class, Tour.class)) {
                            synchronized (Weft.get(type, "a")) {}
                            synchronized (Weft.get(type, "b")) {}
                        }
                    }
                }
            }
            """;

    @TempDir
    static Path dir;

    @AutoClose
    private static TestCluster cluster;

    private static Path running;

    private static Path version(String before, String after) throws IOException {
        assertThat(APP).contains(before);
        return Programs.compile(Files.createTempDirectory(dir, "v"), "App", APP.replace(before, after), SLF4J);
    }

    @BeforeAll
    static void startCluster() throws Exception {
        running = version("int km;", "int km;");
        cluster = TestCluster.start("app-check", ClusterSpec.of(1, List.of(running, SLF4J)));
        Programs.runEmbedded(
                version("static final org.slf4j.Logger", "//"),
                "App",
                cluster.dir().toString());
    }

    private static String check(Path next, int exit, String... options) throws Exception {
        List<Object> words = new ArrayList<>(List.of(
                "check-app",
                "--dir",
                cluster.dir(),
                "--app",
                next,
                "--app",
                SLF4J,
                "--beside",
                running,
                "--beside",
                SLF4J));
        words.addAll(List.of(options));
        try (Command check = Command.weft(words.toArray())) {
            assertThat(check.awaitExit()).as(check::output).isEqualTo(exit);
            return check.output();
        }
    }

    @Test
    void aLoggerAnEnumsBodyAndSharedKeysAreCheckedAndPass() throws Exception {
        assertThat(check(version("int km;", "int km; int drivers = 1;"), 0)).contains("all 9 objects");
    }

    @Test
    void aHashThatCallsTheJdkIsCompared() throws Exception {
        assertThat(check(version("\"from \"", "\"at \""), 1))
                .contains("a App$Lane in App$Table.lanes hashes otherwise");
    }

    @Test
    void sharedKeysHideNoRefusal() throws Exception {
        assertThat(check(version("int km;", "long km;"), 1)).contains("the running code could not read App$Tour", "km");
    }

    @Test
    void whatCannotBeCheckedDoesNotPass() throws Exception {
        Path next = version("int km;", "int km; String home = depot(\"Jena\").name();");
        assertThat(check(next, 1)).contains("2 of 9 objects could not be checked", "App$Tour", "--accept-unchecked");
        assertThat(check(next, 0, "--accept-unchecked")).contains("2 of 9 objects could not be checked");
    }
}
