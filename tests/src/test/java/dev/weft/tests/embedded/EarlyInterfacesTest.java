package dev.weft.tests.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.KnownBug;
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

/** A default method runs on the owner though its interface loads first, also if no plain class path has the classes. */
class EarlyInterfacesTest {
    private static final String DESK = """
            public interface Desk {
                java.util.List<String> bookings();

                default int book() {
                    bookings().add("one");
                    return bookings().size();
                }
            }
            """;

    private static final String DOCK = """
            @dev.weft.Shared class Dock implements Desk {
                private final java.util.List<String> bookings = new java.util.ArrayList<>();

                public java.util.List<String> bookings() { return bookings; }

                public synchronized int saved() { return bookings.size(); }
            }
            """;

    private static final String BOOK = """
            public class Book {
                public static void main(String[] args) {
                    Desk.class.getName();
                    Clerk.book(args);
                }
            }

            class Clerk {
                static void book(String[] args) {
                    try (var _ = dev.weft.Weft.connect(java.nio.file.Path.of(args[0]))) {
                        Dock dock = dev.weft.Weft.get(Dock.class, args[1]);
                        Desk desk = dock;
                        System.out.println("booked " + desk.book() + desk.book() + ", saved " + dock.saved());
                    }
                }
            }
            """;

    private static final String PACKAGE = "package shop;";
    private static final String ALL = PACKAGE + BOOK + DESK.replace("public ", "") + DOCK;
    private static final String INHERITING =
            ALL.replace(PACKAGE, "package port;").replace("class Dock", "class Quay {} class Dock extends Quay");

    @TempDir
    private static Path classes;

    @AutoClose
    private static TestCluster cluster;

    @TempDir
    private Path dir;

    @BeforeAll
    static void start() throws Exception {
        Programs.compile(classes, "Book", INHERITING);
        cluster = TestCluster.start(
                "EarlyInterfacesTest", ClusterSpec.of(1, List.of(Programs.compile(classes, "Book", ALL))));
    }

    @Test
    void inAPatchedModule() throws Exception {
        Path descriptor = Files.writeString(dir.resolve("module-info.java"), "module shop {}");
        assertThat(ToolProvider.findFirst("javac").orElseThrow().run(System.out, System.err, descriptor.toString()))
                .isZero();
        assertBooks(
                "patched",
                dir,
                "--module-path=" + dir,
                "--patch-module=shop=" + classes,
                "--add-reads=shop=ALL-UNNAMED",
                "--module=shop/shop.Book");
    }

    @Test
    void inOneSourceFile() throws Exception {
        Files.writeString(Files.createDirectory(dir.resolve("shop")).resolve("Book.java"), ALL);
        assertBooks("source", dir, "-cp", Programs.classPath(), "shop/Book.java");
    }

    @Test
    void inTheWorkingFolderAsAnEmptyEntry() throws Exception {
        assertBooks("empty", classes, "-cp", File.pathSeparator + Programs.classPath(), "shop.Book");
    }

    @Test
    void inASubclassThatInheritsTheAnnotation() throws Exception {
        assertBooks("subclass", dir, "-cp", Programs.classPath(classes), "port.Book");
    }

    @Test
    void inASubclassOfASharedClassThatAnotherScanFound() throws Exception {
        Files.copy(
                classes.resolve("port/Quay.class"),
                Files.createDirectory(dir.resolve("port")).resolve("Quay.class"));
        assertBooks("apart", classes, "-cp", File.pathSeparator + Programs.classPath(dir), "port.Book");
    }

    @Test
    @KnownBug(value = "interface-before-an-unlisted-class", failsWith = "has default methods, and was in use")
    void inSeveralSourceFiles() throws Exception {
        Path shop = Files.createDirectory(dir.resolve("shop"));
        Files.writeString(shop.resolve("Book.java"), PACKAGE + BOOK);
        Files.writeString(shop.resolve("Desk.java"), PACKAGE + DESK);
        Files.writeString(shop.resolve("Dock.java"), PACKAGE + DOCK);
        assertBooks("sources", dir, "-cp", Programs.classPath(), "shop/Book.java");
    }

    private static void assertBooks(String key, Path workingFolder, String... launch) throws InterruptedException {
        List<String> options = new ArrayList<>(List.of(Programs.agent()));
        options.addAll(List.of(launch));
        ProcessBuilder java =
                Programs.launcher(options, cluster.dir().toAbsolutePath().toString(), key);
        try (Command client = Command.start(java.directory(workingFolder.toFile()))) {
            client.awaitExit();
            assertThat(client.output()).contains("booked 12, saved 2");
        }
    }
}
