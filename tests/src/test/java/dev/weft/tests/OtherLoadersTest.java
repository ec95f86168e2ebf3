package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Classes that the application defines itself. */
class OtherLoadersTest {
    private static final String APP = """
            import dev.weft.*;
            import java.lang.invoke.MethodHandles;
            import java.net.*;
            import java.nio.file.*;
            import java.util.*;
            import java.util.function.*;

            public class App {
                public static class Base { public long limit; }
                @Shared public static class Counter extends Base {
                    String survey(String plugins) throws Exception { return App.survey(plugins); }
                }

                /** Has classes, but no resources. */
                static class Memory extends ClassLoader {
                    final String folder;
                    Memory(String folder) { super(App.class.getClassLoader()); this.folder = folder; }
                    protected Class<?> findClass(String name) throws ClassNotFoundException {
                        try {
                            byte[] bytes = Files.readAllBytes(Path.of(folder, name + ".class"));
                            return defineClass(null, bytes, 0, bytes.length);
                        } catch (java.io.IOException e) {
                            throw new ClassNotFoundException(name);
                        }
                    }
                }

                @SuppressWarnings("unchecked")
                static String attempt(Class<?> type, Object argument) throws Exception {
                    try {
                        return "" + ((Function<Object, Object>) type.getConstructor().newInstance()).apply(argument);
                    } catch (RefusedError e) {
                        return "refused";
                    }
                }

                static String locks(Class<?> type) throws Exception {
                    Counter counter = Weft.get(Counter.class, UUID.randomUUID().toString());
                    return attempt(type, Map.entry(counter, (Supplier<Object>) () -> Thread.holdsLock(counter)));
                }

                static String raises(Class<?> type) throws Exception {
                    Counter counter = Weft.get(Counter.class, UUID.randomUUID().toString());
                    counter.limit = 100;
                    return attempt(type, counter) + " " + counter.limit;
                }

                static String survey(String plugins) throws Exception {
                    byte[] bytes = Files.readAllBytes(Path.of(plugins, "Locked.class"));
                    String hidden = locks(MethodHandles.lookup().defineHiddenClass(bytes, true).lookupClass());
                    URL[] urls = {Path.of(plugins).toUri().toURL()};
                    ClassLoader child = new URLClassLoader(urls, App.class.getClassLoader());
                    ClassLoader isolated = new URLClassLoader(urls, ClassLoader.getPlatformClassLoader());
                    Object plain = new Object();
                    return String.join("\\n",
                            "hidden " + hidden,
                            "child " + locks(child.loadClass("Locked")) + " " + raises(child.loadClass("Raise")),
                            "default parent " + locks(new URLClassLoader(urls).loadClass("Locked")),
                            "nameless " + locks(new Memory(plugins).loadClass("Locked")),
                            "merged " + attempt(new Memory(plugins).loadClass("Pick"), 20),
                            "isolated " + locks(isolated.loadClass("Locked")) + " " + attempt(isolated.loadClass("Locked"),
                                    Map.entry(plain, (Supplier<Object>) () -> Thread.holdsLock(plain))),
                            "isolated fields " + attempt(isolated.loadClass("Pick"), 20),
                            "lookup " + locks(MethodHandles.lookup().defineClass(bytes)));
                }

                public static void main(String[] args) throws Exception {
                    try (Session _ = args[0].equals("embedded") ? Weft.connect(Path.of(args[2])) : null) {
                        System.out.println(
                                args[0].equals("node") ? Weft.get(Counter.class, "host").survey(args[1]) : survey(args[1]));
                    }
                }
            }
            """;

    private static final String LOCKED = """
            import java.util.*;
            import java.util.function.*;

            public class Locked implements Function<Map.Entry<Object, Supplier<Object>>, Object> {
                public Object apply(Map.Entry<Object, Supplier<Object>> work) {
                    synchronized (work.getKey()) {
                        return Optional.of(work).map(one -> one.getValue().get()).orElseThrow();
                    }
                }
            }
            """;

    private static final String RAISE = """
            public class Raise implements java.util.function.Function<App.Base, Long> {
                public Long apply(App.Base counter) { return counter.limit += 20; }
            }
            """;

    private static final String PICK = """
            public class Pick implements java.util.function.Function<Integer, Integer> {
                static class Rate { int of() { return 0; } }
                static class Low extends Rate { int of() { return 1; } }
                static class High extends Rate { int of() { return 2; } }
                static class Odd extends RuntimeException {}
                static class Rare extends RuntimeException {}

                public Integer apply(Integer kg) {
                    long wide = kg;
                    Rate local = new Low();
                    Rate[] all = kg > 10 ? new High[] {new High()} : new Low[] {new Low()};
                    if (kg > 10) local = new High();
                    java.awt.geom.Point2D.Double point = new java.awt.geom.Point2D.Double();
                    java.awt.Point pixel = new java.awt.Point();
                    point.x = wide;
                    pixel.x = (int) point.x;
                    try {
                        throw kg > 10 ? new Odd() : new Rare();
                    } catch (Odd | Rare e) {
                        return pixel.x + local.of() + all[0].of() + (kg > 10 ? new High() : new Low()).of() + e.getSuppressed().length;
                    }
                }
            }
            """;

    private static final String[] EXPECTED = {
        "hidden true",
        "child true 120 120",
        "default parent true",
        "nameless true",
        "merged 26",
        "isolated refused true",
        "isolated fields 26",
        "lookup true"
    };

    @TempDir
    static Path dir;

    @AutoClose
    private static TestCluster cluster;

    private static Path app;
    private static String plugins;

    @BeforeAll
    static void startCluster() throws Exception {
        app = Programs.compile(dir.resolve("app"), "App", APP);
        plugins = Programs.compile(dir.resolve("plugins"), "Locked", LOCKED).toString();
        Programs.compile(Path.of(plugins), "Raise", RAISE, app);
        Programs.compile(Path.of(plugins), "Pick", PICK);
        cluster = TestCluster.start("loaders", ClusterSpec.of(3, List.of(app)));
    }

    private static String run(String where) throws InterruptedException {
        try (Command client = Command.start(cluster.local().client("client", "App", where, plugins))) {
            return client.awaitSuccess();
        }
    }

    @Test
    void inAClient() throws Exception {
        assertThat(run("client").lines()).contains(EXPECTED);
    }

    @Test
    void onANode() throws Exception {
        assertThat(run("node").lines()).contains(EXPECTED);
    }

    @Test
    void underTheAgent() throws Exception {
        assertThat(Programs.runEmbedded(
                                app, "App", "embedded", plugins, cluster.dir().toString())
                        .lines())
                .contains(EXPECTED);
    }
}
