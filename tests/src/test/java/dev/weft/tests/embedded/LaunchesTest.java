package dev.weft.tests.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The agent finds a client's shared classes wherever the JVM does. Their interface loads first, so only a scan can tell. */
class LaunchesTest {
    private static final String SHOP = """
            package shop;

            import dev.weft.*;
            import java.nio.file.Path;
            import java.util.*;

            public class Shop {
                record Plan(String name) {}

                interface Bookable {
                    List<Plan> bookings();

                    default int book(Plan plan) {
                        synchronized (this) {
                            bookings().add(plan);
                            return bookings().size();
                        }
                    }
                }

                @Shared static class Dock implements Bookable {
                    private final List<Plan> bookings = new ArrayList<>();

                    public List<Plan> bookings() { return bookings; }
                }

                static void fill(Bookable dock) {
                    System.out.println("booked " + dock.book(new Plan("a")) + " " + dock.book(new Plan("b")));
                }

                public static void main(String[] args) {
                    try (Session _ = Weft.connect(Path.of(args[0]))) {
                        fill(Weft.get(Dock.class, UUID.randomUUID().toString()));
                    }
                }
            }
            """;

    @TempDir
    private static Path classes;

    @AutoClose
    private static TestCluster cluster;

    @TempDir
    private Path dir;

    @BeforeAll
    static void start() throws Exception {
        cluster =
                TestCluster.start("LaunchesTest", ClusterSpec.of(1, List.of(Programs.compile(classes, "Shop", SHOP))));
    }

    @Test
    void fromALinkedFolderWithALoopInIt() throws Exception {
        Path folder = Programs.compile(dir.resolve("classes"), "Shop", SHOP);
        Files.createSymbolicLink(folder.resolve("loop"), folder);
        assertBooks("-cp", Files.createSymbolicLink(dir.resolve("current"), folder), "shop.Shop");
    }

    @Test
    void fromAnArchiveThatIsNotCalledAJar() throws Exception {
        assertBooks("-cp", pack(classes, "shop.zip"), "shop.Shop");
    }

    @Test
    void asAnAutomaticModule() throws Exception {
        assertBooks("-p", pack(classes, "shop.jar"), "-m", "shop/shop.Shop");
    }

    @Test
    void asAModuleThatOpensNothing() throws Exception {
        Path located = TestCluster.locationOf(Weft.class);
        Path api = Files.isDirectory(located) ? pack(located, "api.jar") : Files.copy(located, dir.resolve("api.jar"));
        Path module = dir.resolve("module");
        run(
                "javac",
                "-p",
                api,
                "-d",
                module,
                Files.writeString(dir.resolve("module-info.java"), "module shop { requires api; }"),
                Files.writeString(dir.resolve("Shop.java"), SHOP));
        assertBooks("-p", api + File.pathSeparator + module, "-m", "shop/shop.Shop");
    }

    private Path pack(Path folder, String name) {
        run("jar", "cf", dir.resolve(name), "-C", folder, ".");
        return dir.resolve(name);
    }

    private static void run(String tool, Object... arguments) {
        String[] words = List.of(arguments).stream().map(Object::toString).toArray(String[]::new);
        assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, words))
                .isZero();
    }

    private static void assertBooks(Object... launch) throws InterruptedException {
        List<String> options = new ArrayList<>(List.of(Programs.agent()));
        List.of(launch).forEach(word -> options.add(word.toString()));
        try (Command client = Programs.java(options, cluster.dir().toString())) {
            assertThat(client.awaitSuccess()).contains("booked 1 2");
        }
    }
}
