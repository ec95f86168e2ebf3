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
                    for (Class<?> type : List.of(Grown.class, Narrowed.class, Renamed.class)) {
                        try {
                            Runnable object = (Runnable) Weft.get(type, "k");
                            object.run();
                            System.out.println(object);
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
            @Shared static class Narrowed implements Runnable {
                int total;
                public void run() { total++; }
            }
            @Shared static class Renamed implements Runnable {
                int supply;
                public void run() { supply++; }
            }
            """;

    @TempDir
    Path dir;

    @Test
    void opensOldStateOrRefusesItUntouched() throws Exception {
        List<Path> old = compile("old", OLD);
        try (TestCluster cluster = TestCluster.start("evolution", ClusterSpec.of(3, old))) {
            assertThat(run(cluster)).contains("old 1 n 1 [1]", "total 1", "stock 1");

            cluster.restart(compile("new", NEW));
            assertThat(run(cluster))
                    .contains("new 2 {x=2} [Line[weight=0, size=LARGE, name=a]] [2, 1]")
                    .containsPattern("Narrowed.*total")
                    .containsPattern("Renamed.*stock.*supply");

            cluster.restart(old);
            assertThat(run(cluster)).contains("old 3 nn 2 [3, 2, 1]", "total 2", "stock 2");
        }
    }

    private static String run(TestCluster cluster) throws InterruptedException {
        try (Command client = Command.start(cluster.local().client("client", "App"))) {
            return client.awaitSuccess();
        }
    }

    private List<Path> compile(String version, String classes) throws Exception {
        Path out = Files.createDirectory(dir.resolve(version));
        Path source = Files.writeString(dir.resolve("App.java"), APP.replace("CLASSES", classes));
        Path api = Path.of(
                Weft.class.getProtectionDomain().getCodeSource().getLocation().toURI());
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-cp", api.toString(), "-d", out.toString(), source.toString()))
                .isZero();
        return List.of(out);
    }
}
