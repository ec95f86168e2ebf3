package dev.weft.tests.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client whose classes the JDK's own loaders define sees what the nodes see, however it is started. */
class PlainClientsTest {
    private static final String DOCK = """
            import dev.weft.*;

            @Shared public class Dock {
                public record Pallet() {}

                public int booked;

                public synchronized int saved() { return booked; }

                public int hashOfPallet() { return Pallet.class.hashCode(); }

                // The thread begins on the node, so it outlasts its client's session.
                public LogicalThread<String> plan() {
                    return Weft.start(() -> {
                        while (saved() == 0) Thread.sleep(10);
                        return "planned";
                    });
                }
            }
            """;

    private static final String BOOK = """
            import dev.weft.*;
            import java.nio.file.Path;

            public class Book {
                public static void main(String[] args) {
                    if (args.length == 0) return; // This is a training run.
                    try (Session _ = Weft.connect(Path.of(args[0]))) {
                        Dock dock = Weft.get(Dock.class, args[1]);
                        for (int i = 0; i < 3; i++) {
                            synchronized (dock) { dock.booked++; }
                            System.out.println("booked one");
                        }
                        System.out.println("saved " + dock.saved());
                    }
                }
            }
            """;

    private static final String HASH = """
            import dev.weft.*;
            import java.nio.file.Path;

            public class Hash {
                public static void main(String[] args) {
                    try (Session _ = Weft.connect(Path.of(args[0]))) {
                        int onNode = Weft.get(Dock.class, "hash").hashOfPallet();
                        System.out.println("equal: " + (onNode == Dock.Pallet.class.hashCode()));
                    }
                }
            }
            """;

    private static final String RECONNECT = """
            import dev.weft.*;
            import java.nio.file.Path;

            public class Reconnect {
                public static void main(String[] args) throws Exception {
                    LogicalThread<String> plan;
                    try (Session _ = Weft.connect(Path.of(args[0]))) {
                        plan = Weft.get(Dock.class, "plan").plan();
                    }
                    try (Session _ = Weft.connect(Path.of(args[0]))) {
                        var outcome = plan.toFuture().exceptionally(Throwable::toString);
                        Dock dock = Weft.get(Dock.class, "plan");
                        synchronized (dock) { dock.booked++; }
                        System.out.println("outcome: " + outcome.get());
                    }
                }
            }
            """;

    private static final String PLUG_INS = """
            import java.net.*;
            import java.nio.file.*;

            public class PlugIns {
                public static void main(String[] args) throws Exception {
                    Path jar = Path.of(args[0]).toRealPath();
                    try (var loader = new URLClassLoader(new URL[] {jar.toUri().toURL()})) {
                        loader.loadClass("Book");
                    }
                    try (var files = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
                        int open = 0;
                        for (Path file : files) if (file.toFile().getCanonicalFile().equals(jar.toFile())) open++;
                        System.out.println("open: " + open);
                    }
                }
            }
            """;

    @TempDir
    private static Path app;

    @AutoClose
    private static TestCluster cluster;

    @TempDir
    private Path dir;

    @BeforeAll
    static void start() throws Exception {
        cluster =
                TestCluster.start("PlainClientsTest", ClusterSpec.of(1, List.of(Programs.compile(app, "Dock", DOCK))));
    }

    @Test
    void aClientThatStartsFromItsSourceFileSavesItsWritesOrIsRefused() throws Exception {
        Files.writeString(dir.resolve("Dock.java"), DOCK);
        Path main = Files.writeString(dir.resolve("Book.java"), BOOK);
        assertBooksOrIsRefused("source", List.of(Programs.agent(), "-cp", Programs.classPath(), main.toString()));
    }

    @ParameterizedTest
    @CsvSource({
        "class Base {}, extends, its superclass Base has no class file",
        "interface Base { default void book() {} }, implements, its interface Base has default methods"
    })
    void aSharedClassIsRefusedIfItsSupertypeCannotBeWovenForIt(String base, String relation, String refusal)
            throws Exception {
        Files.writeString(dir.resolve("Base.java"), base);
        Files.writeString(dir.resolve("Dock.java"), DOCK.replace("class Dock", "class Dock " + relation + " Base"));
        String loadsFirst = relation.equals("implements") ? "Base.class.getName();" : "";
        Path main = Files.writeString(dir.resolve("Book.java"), BOOK.replace("try (", loadsFirst + "try ("));
        List<String> launch = List.of(Programs.agent(), "-cp", Programs.classPath(), main.toString());
        try (Command client = Programs.java(launch, cluster.dir().toString(), relation)) {
            client.awaitExit();
            assertThat(client.output()).contains("RefusedError", refusal);
        }
    }

    @Test
    void aClientWhoseClassesComeFromAnAotCacheSavesItsWritesOrIsRefused() throws Exception {
        String classPath = Programs.classPath(bookJar());
        Path cache = dir.resolve("book.aot");
        // Beside an agent, the JVM declines a cache that was made without this module.
        Programs.java(List.of("--add-modules=java.instrument", "-XX:AOTCacheOutput=" + cache, "-cp", classPath), "Book")
                .awaitSuccess();
        assertBooksOrIsRefused("cache", List.of(Programs.agent(), "-XX:AOTCache=" + cache, "-cp", classPath, "Book"));
    }

    @Test
    void aCacheThatHasOnlySpringBootsLauncherIsUsed() throws Exception {
        BootJar.pack(compile("Book", BOOK), "Book");
        String jar = dir.resolve("Book.jar").toString();
        Path cache = dir.resolve("boot.aot");
        Programs.java(List.of("--add-modules=java.instrument", "-XX:AOTCacheOutput=" + cache, "-jar", jar))
                .awaitSuccess();
        assertBooks("boot", List.of(Programs.agent(), "-XX:AOTCache=" + cache, "-jar", jar));
    }

    @Test
    void aJarWithSpringBootsOlderLoaderStartsAndIsScanned() throws Exception {
        Path classes = Programs.compile(dir.resolve("classes"), "Base", "interface Base { default void book() {} }");
        Programs.compile(classes, "Dock", DOCK.replace("class Dock", "class Dock implements Base"), classes);
        Programs.compile(classes, "Book", BOOK.replace("try (", "Base.class.getName(); try ("), classes);
        BootJar.packAsBefore(classes, "Book");
        assertBooks(
                "older",
                List.of(Programs.agent(), "-jar", dir.resolve("Book.jar").toString()));
    }

    @Test
    void aClosedLoadersJarIsClosed() throws Exception {
        Path host = Programs.compile(dir.resolve("host"), "PlugIns", PLUG_INS);
        // With no collection, no cleaner closes the file.
        List<String> launch =
                List.of(Programs.agent(), "-Xmn256m", "-Xmx400m", "-cp", Programs.classPath(host), "PlugIns");
        try (Command client = Programs.java(launch, bookJar().toString())) {
            client.awaitSuccess();
            assertThat(client.output()).contains("open: 0");
        }
    }

    private Path bookJar() throws IOException {
        Path jar = dir.resolve("book.jar");
        ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(
                        System.out,
                        System.err,
                        "cf",
                        jar.toString(),
                        "-C",
                        compile("Book", BOOK).toString(),
                        ".");
        return jar;
    }

    private static void assertBooks(String key, List<String> launch) throws InterruptedException {
        try (Command client = Programs.java(launch, cluster.dir().toString(), key)) {
            client.awaitSuccess();
            assertThat(client.output()).as("the released bookings").contains("saved 3");
        }
    }

    @Test
    void aClassHasTheHashCodeThatItHasOnTheNodes() throws Exception {
        assertThat(run("Hash", HASH)).as("the class's hash codes").contains("equal: true");
    }

    @Test
    void aThreadsHandleWorksInTheNextSession() throws Exception {
        assertThat(run("Reconnect", RECONNECT)).as("the kept handle").contains("outcome: planned");
    }

    private static void assertBooksOrIsRefused(String key, List<String> launch) throws InterruptedException {
        try (Command client = Programs.java(launch, cluster.dir().toString(), key)) {
            if (client.awaitExit() == 0) {
                assertThat(client.output()).as("the released bookings").contains("saved 3");
            } else {
                assertThat(client.output()).containsAnyOf("RefusedError", "AOT").doesNotContain("booked one");
            }
        }
    }

    private String run(String main, String source) throws Exception {
        return Programs.runEmbedded(compile(main, source), main, cluster.dir().toString());
    }

    private Path compile(String main, String source) throws IOException {
        Path classes = Programs.compile(dir.resolve("classes"), "Dock", DOCK);
        return Programs.compile(classes, main, source, classes);
    }
}
