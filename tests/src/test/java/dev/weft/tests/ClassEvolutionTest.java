package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster goes down, and comes up with another version of the application. */
class ClassEvolutionTest {
    private static final String APP = """
            import dev.weft.*;
            import java.util.*;

            public class App {
                CLASSES

                public static void main(String[] args) {
                    for (Class<?> type : List.of(Grown.class, Narrowed.class, Renamed.class, Built.class, Coded.class, MOVED.class)) {
                        if (args.length > 0 && type != MOVED.class) continue;
                        try {
                            Runnable object = (Runnable) Weft.get(type, "k");
                            object.run();
                            System.out.println(object);
                            if (!object.toString().equals(object.toString())) {
                                System.out.println("unsteady");
                            }
                        } catch (RefusedError e) {
                            System.out.println(e.getMessage());
                        }
                    }
                }
            }
            """;

    private static final String OLD = """
            enum Size { SMALL, LARGE }
            record Line(String name, Size size) {}
            @Shared static class Grown implements Runnable {
                int count;
                String note = "";
                final List<Line> lines = new ArrayList<>();
                final TreeSet<String> names = new TreeSet<>((a, b) -> b.compareTo(a));
                public synchronized void run() { note += "n"; lines.add(new Line("a", Size.LARGE)); names.add("" + ++count); }
                public String toString() { return "old " + count + " " + note + " " + lines.size() + " " + names; }
            }
            @lombok.Builder @lombok.ToString static class Order { String id; }
            @Shared static class Built implements Runnable {
                Order order = Order.builder().id("a").build();
                public void run() {}
                public String toString() { return order.toString(); }
            }
            @Shared static class Coded implements Runnable {
                public void run() {}
            }
            @Shared static class Narrowed implements Runnable {
                long total;
                public void run() { total += 1L << 40; }
                public String toString() { return "total " + (total >> 40); }
            }
            @Shared static class Renamed implements Runnable {
                int stock;
                public void run() { stock++; }
                public String toString() { return "stock " + stock; }
            }
            """;

    private static final String NEW = """
            enum Size { TINY, LARGE, SMALL }
            record Line(int weight, Size size, String name) {}
            @Shared static class Grown implements Runnable {
                final Map<String, Integer> added = new TreeMap<>();
                final transient Runnable first = () -> {};
                final TreeSet<String> names = new TreeSet<>((a, b) -> b.compareTo(a));
                final List<Line> lines = new ArrayList<>();
                int count;
                public synchronized void run() { added.put("x", ++count); names.add("" + count); }
                public String toString() { return "new " + count + " " + added + " " + lines + " " + names; }
            }
            @lombok.Builder @lombok.ToString static class Order { String id; @lombok.Builder.Default int priority = 5; }
            @Shared static class Built implements Runnable {
                Order order;
                public void run() {}
                public String toString() { return order.toString(); }
            }
            @Shared static class Coded implements Runnable {
                final String code = UUID.randomUUID().toString();
                public void run() {}
                public String toString() { return code; }
            }
            @Shared static class Narrowed implements Runnable {
                int total;
                public void run() { total++; }
            }
            @Shared static class Renamed implements Runnable {
                int supply;
                public void run() { supply++; }
            }
            """;

    private static final String MOVED = """
            @Shared static class Base {}
            ANNOTATION static class MOVED extends Base implements Runnable {
                enum Kind { ONE }
                record Visit(Kind kind, MOVED owner) {}
                final List<Visit> visits = new ArrayList<>();
                public synchronized void run() { visits.add(new Visit(Kind.ONE, this)); }
                public String toString() { return "visits " + visits.size() + " " + Weft.keys(MOVED.class); }
            }
            """;

    @TempDir
    Path dir;

    @Test
    void opensOldStateOrRefusesItUntouched() throws Exception {
        List<Path> old = compile("old", OLD, "Tally", "");
        try (TestCluster cluster = TestCluster.start("evolution", ClusterSpec.of(3, old))) {
            assertThat(run(cluster)).contains("old 1 n 1 [1]", "total 1", "stock 1", "visits 1 [k]");

            cluster.restart(compile("new", NEW, "Counter", ""));
            assertThat(run(cluster))
                    .contains("new 2 {x=2} [Line[weight=0, size=LARGE, name=a]] [2, 1]")
                    .contains("Order(id=a, priority=5)")
                    .containsPattern("Narrowed.*total")
                    .containsPattern("Renamed.*stock.*supply")
                    .containsPattern("App.Counter is new, and App.Tally is gone.*@RenamedFrom")
                    .doesNotContain("visits", "unsteady");

            cluster.restart(compile("declared", OLD, "Counter", "@RenamedFrom(\"App$Tally\")"));
            assertThat(run(cluster)).contains("old 3 nn 2 [3, 2, 1]", "total 2", "stock 2", "visits 2 [k]");

            // Nodes that began on empty folders take over every shard.
            cluster.restart(compile("undeclared", OLD, "Counter", ""));
            cluster.local().addNodes(3);
            Command.weft("drain", "node-1", "node-2", "node-3", "--dir", cluster.dir())
                    .awaitSuccess();
            try (Command client = Command.start(cluster.local().client("client", "App", "moved"))) {
                assertThat(client.awaitSuccess()).containsPattern("App.Counter is new, and App.Tally is gone");
            }
        }
    }

    private static String run(TestCluster cluster) throws InterruptedException {
        try (Command client = Command.start(cluster.local().client("client", "App"))) {
            return client.awaitSuccess();
        }
    }

    private List<Path> compile(String version, String classes, String moved, String annotation) throws Exception {
        Path out = Files.createDirectory(dir.resolve(version));
        Path source = Files.writeString(
                dir.resolve("App.java"),
                APP.replace("CLASSES", classes + MOVED).replace("MOVED", moved).replace("ANNOTATION", annotation));
        String libraries = TestCluster.locationOf(Weft.class) + ":" + TestCluster.locationOf(lombok.Builder.class);
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-proc:full", "-cp", libraries, "-d", out.toString(), source.toString()))
                .isZero();
        return List.of(out);
    }
}
