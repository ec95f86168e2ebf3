package dev.weft.tests.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Signals;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.Promises;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client behaves in a Spring Boot jar as it does on a plain class path. Each program has a jar of its own. */
class SpringBootJarTest {
    private static final String BOOKING = """
            import dev.weft.*;
            import java.nio.file.Path;
            import java.util.*;

            public class Booking {
                // The launcher's search for main loads this return type, before any shared class.
                public static Bookable dock() { return Weft.get(Dock.class, "north"); }

                public static void main(String[] args) {
                    try (Session _ = Weft.connect(Path.of(args[0]))) {
                        List<Integer> counts = List.of(dock().book("a"), dock().book("b"), dock().book("c"));
                        System.out.println("outcome: " + counts + " " + dock().bookings());
                    } catch (RefusedError e) {
                        System.out.println("outcome: refused");
                    }
                }
            }

            interface Bookable {
                List<String> bookings();

                default int book(String plan) {
                    synchronized (this) {
                        List<String> all = bookings();
                        all.add(plan);
                        return all.size();
                    }
                }
            }

            @Shared class Dock implements Bookable {
                private final List<String> bookings = new ArrayList<>();
                public synchronized List<String> bookings() { return bookings; }
            }
            """;

    private static final String RENAMING = """
            import dev.weft.*;
            import java.nio.file.Path;

            public class Renaming {
                public static void main(String[] args) {
                    try (Session _ = Weft.connect(Path.of(args[0]))) {
                        Pier pier = args[1].equals("get") ? Weft.get(Pier.class, "south") : Weft.get(Port.class, "p").pier();
                        System.out.println("outcome: " + pier.book());
                    }
                }
            }

            @Shared class Port {
                Pier pier() { return Weft.get(Pier.class, "north"); }
            }

            @Shared @RenamedFrom("Quay") class Pier {
                private int booked;
                synchronized int book() { return ++booked; }
            }
            """;

    private static final String PLANNING = """
            import dev.weft.*;
            import java.nio.file.Path;
            import java.time.Instant;

            public class Planning {
                public static void main(String[] args) {
                    Instant unknown = Eta.UNKNOWN; // This loads Eta before any shared class.
                    try (Session _ = Weft.connect(Path.of(args[0]))) {
                        Shipment shipment = Weft.get(Shipment.class, "S-17");
                        boolean inClient = Eta.isKnown(shipment.eta());
                        shipment.setEta(unknown);
                        System.out.println("outcome: " + inClient + " " + shipment.isPlanned());
                    }
                }
            }

            class Eta {
                static final Instant UNKNOWN = Instant.parse("9999-01-01T00:00:00Z");
                static boolean isKnown(Instant eta) { return eta != UNKNOWN; }
            }

            @Shared class Shipment {
                private Instant eta = Eta.UNKNOWN;
                synchronized Instant eta() { return eta; }
                synchronized void setEta(Instant time) { eta = time; }
                synchronized boolean isPlanned() { return Eta.isKnown(eta); }
            }
            """;

    private static final String GATE = """
            @dev.weft.Shared public class Gate {
                private int passed;
                public synchronized void pass() { passed++; }
            }
            """;

    private static final String SERVING = """
            import dev.weft.*;
            import java.nio.file.Path;
            import java.util.*;
            import java.util.concurrent.*;

            public class Serving {
                static final CountDownLatch HOLDING = new CountDownLatch(Endpoints.COUNT);

                static String serve(int endpoint) {
                    Gate gate = Weft.get(Gate.class, "" + endpoint);
                    synchronized (gate) {
                        gate.pass();
                        HOLDING.countDown();
                        Endpoints.run(endpoint);
                    }
                    return "served";
                }

                public static void main(String[] args) throws Exception {
                    List<Integer> endpoints = java.util.stream.IntStream.range(0, Endpoints.COUNT).boxed().toList();
                    try (Session _ = Weft.connect(Path.of(args[0]))) {
                        try (ExecutorService pool = Executors.newCachedThreadPool()) {
                            endpoints.forEach(endpoint -> pool.submit(() -> serve(endpoint)));
                            HOLDING.await();
                            System.out.println("all hold their monitors");
                        }
                        Set<String> later = new TreeSet<>();
                        for (int endpoint : endpoints) {
                            try {
                                later.add(Weft.start(Retry.DEFAULT, () -> serve(endpoint)).join());
                            } catch (ExecutionException e) {
                                later.add(e.getCause().toString());
                            }
                        }
                        System.out.println("outcome: " + later);
                        IO.readln();
                    }
                }
            }
            """;

    @TempDir
    private static Path dir;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws Exception {
        List<Path> app = List.of(
                pack("Booking", BOOKING), pack("Renaming", RENAMING), pack("Planning", PLANNING), pack("Gate", GATE));
        cluster = TestCluster.start("SpringBootJarTest", ClusterSpec.of(1, app));
    }

    @Test
    void aDefaultMethodRunsOnTheOwnerThoughItsInterfaceLoadsFirst() throws Exception {
        assertThat(outcome("Booking")).as("the bookings").isEqualTo("outcome: [1, 2, 3] [a, b, c]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"get", "result"})
    void aRenamedClassCanBeUsed(String way) throws Exception {
        try (Command client = launch("Renaming", way)) {
            client.awaitExit();
            assertThat(client.output()).as("the use of a renamed class").contains("outcome: 1");
        }
    }

    @Test
    void aConstantStaysItselfThoughItsClassLoadsFirst() throws Exception {
        assertThat(outcome("Planning"))
                .as("whether the constant differs from itself, in the client and on the node")
                .isEqualTo("outcome: false false");
    }

    @Test
    @Tag("long")
    void aThreadThatFailsWhileItLoadsAClassLeavesThatClassUsable() throws Exception {
        Programs.compile(dir.resolve("Serving"), "Gate", GATE);
        pack("Serving", SERVING + endpoints(16, 250));
        try (Command client = launch("Serving")) {
            client.awaitLine("all hold their monitors");
            Signals.send("STOP", client.process().pid());
            Thread.sleep(Promises.FAILURE_LIMIT);
            Signals.send("CONT", client.process().pid());
            assertThat(client.awaitLine("outcome: ")).as("the later requests").isEqualTo("outcome: [served]");
        }
    }

    /** The source of endpoints that each load many classes of their own. */
    private static String endpoints(int count, int steps) {
        StringBuilder cases = new StringBuilder();
        StringBuilder classes = new StringBuilder();
        for (int endpoint = 0; endpoint < count; endpoint++) {
            cases.append("case %d -> {".formatted(endpoint));
            for (int step = 0; step < steps; step++) {
                String name = endpoint + "_" + step;
                cases.append("Step#.run();".replace("#", name));
                classes.append("class Step# { static int run() { return new Data#().n; } } class Data# { int n; }"
                        .replace("#", name));
            }
            cases.append('}');
        }
        return "class Endpoints { static final int COUNT = %d; static void run(int e) { switch (e) {%s} } } %s"
                .formatted(count, cases, classes);
    }

    /** Makes the program's jar, and returns the folder of its classes. */
    private static Path pack(String main, String source) throws IOException {
        Path classes = dir.resolve(main);
        BootJar.pack(Programs.compile(classes, main, source, classes), main);
        return classes;
    }

    private static String outcome(String main) throws InterruptedException {
        try (Command client = launch(main)) {
            client.awaitSuccess();
            return client.awaitLine("outcome: ");
        }
    }

    private static Command launch(String main, String... arguments) {
        String jar = dir.resolve(main + ".jar").toString();
        return Programs.java(
                List.of(
                        Programs.agent(),
                        "-Dweft.wovenCache=off",
                        "-jar",
                        jar,
                        cluster.dir().toString()),
                arguments);
    }
}
