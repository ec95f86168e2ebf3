package dev.weft.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.PerProcess;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.local.Installation;
import dev.weft.local.Role;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicStampedReference;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code weft get}, {@code weft export} and scans show what is saved, and nothing else. */
class SavedStateViewsTest {
    private static final Path APP = TestApps.of(SavedStateViewsTest.class);
    private static final String CONTROLS = "a\u0085b\u007fc\u0092d";

    private static final String ORDER = """
            import dev.weft.*;

            @Shared public class Order {
                private int pallets = 3;
                FIELD

                synchronized String code() { return code; }

                java.time.Duration age() { return java.time.Duration.between(java.time.Instant.EPOCH, java.time.Instant.now()); }

                public String toString() { return code; }

                record Age(String key, java.time.Duration age) {}

                public static void main(String[] args) {
                    if (args[0].equals("scan")) Weft.scan(Order.class, _ -> true, Order::code).forEach(System.out::println);
                    else if (args[0].equals("count")) Weft.scan(Order.class, _ -> true, order -> "pallets " + order.pallets).forEach(System.out::println);
                    else if (args[0].equals("clock")) Weft.scan(Order.class, _ -> true, _ -> "at " + System.nanoTime()).forEach(System.out::println);
                    else if (args[0].equals("age")) Weft.scan(Order.class, order -> order.pallets > 0, order -> new Age(Weft.keyOf(order), order.age())).forEach(System.out::println);
                    else if (args[0].equals("stamped")) Weft.scan(Order.class, _ -> true, order -> System.nanoTime() + order.code()).forEach(System.out::println);
                    else if (args[0].equals("text")) Weft.scan(Order.class, _ -> true, order -> System.nanoTime() + " " + order).forEach(System.out::println);
                    else if (args[0].equals("list")) Weft.scan(Order.class, _ -> true, _ -> java.util.List.of("at " + System.nanoTime())).forEach(System.out::println);
                    else System.out.println(Weft.get(Order.class, "o").code());
                }
            }
            """;

    @TempDir
    private static Path dir;

    @AutoClose
    private static TestCluster cluster;

    static class Route extends ArrayList<String> {
        private static final long serialVersionUID = 1;
        int kilometres = 7_000_001;
    }

    static class Prices extends HashMap<String, Integer> {
        private static final long serialVersionUID = 1;
        int tariff = 7_000_002;
    }

    static class Rejection extends Exception {
        private static final long serialVersionUID = 1;
        int code = 7_000_003;
    }

    static class Counter extends AtomicLong {
        private static final long serialVersionUID = 1;

        Counter() {
            super(7_000_004);
        }
    }

    @Shared
    static class Shelf {
        Object value = "";

        public static void main(String[] args) {
            put("text", CONTROLS);
            put(
                    "numbers",
                    List.of(
                            new Route(),
                            new Prices(),
                            new Rejection(),
                            new Counter(),
                            new AtomicStampedReference<>(7_000_005, 1)));
        }

        private static void put(String key, Object value) {
            Shelf shelf = Weft.get(Shelf.class, key);
            synchronized (shelf) {
                shelf.value = value;
            }
        }
    }

    /** An initialiser gives one of its parts to a static. */
    @Shared
    static class Berth {
        @PerProcess
        static final AtomicReference<List<String>> LISTED = new AtomicReference<>();

        private final List<String> ships = new ArrayList<>();
        final transient boolean isListed = list(ships);

        static boolean list(List<String> ships) {
            LISTED.set(ships);
            return true;
        }

        synchronized void moor() {
            LISTED.get().add("Tern");
        }

        public static void main(String[] args) {
            Berth berth = Weft.get(Berth.class, "b");
            int before = berth.ships.size();
            try {
                berth.moor();
                System.out.println("added " + (berth.ships.size() - before));
            } catch (RefusedError e) {
                System.out.println(e.getMessage());
            }
        }
    }

    @BeforeAll
    static void start() throws Exception {
        cluster = TestCluster.start(
                "SavedStateViewsTest", ClusterSpec.of(1, version("old", "static final String code = \"\";")));
        cluster.run(Shelf.class).awaitSuccess();
    }

    @Test
    void anExportHasTheSavedFieldsOfSubclassesOfTheJdksClasses() throws Exception {
        assertThat(weft("export", Shelf.class.getName()).awaitSuccess())
                .as("the exported numbers")
                .contains("7000001", "7000002", "7000003", "7000004", "7000005");
    }

    @Test
    void noWriteIsLostInAPartThatALooksInitialiserLeftInAStatic() throws Exception {
        assertThat(cluster.run(Berth.class).awaitSuccess()).contains("added 1");
        assertThat(weft("get", Berth.class.getName() + "[b]").awaitSuccess()).contains("Tern");
        assertThat(cluster.run(Berth.class).awaitSuccess()).containsAnyOf("added 1", "would not be saved");
    }

    @Test
    void getEscapesControlCharacters() throws Exception {
        assertThat(weft("get", Shelf.class.getName() + "[text]").awaitSuccess())
                .containsIgnoringCase("a\\u0085b\\u007fc\\u0092d");
    }

    @Test
    void aCommandWhoseOutputIsLostFails() throws Exception {
        for (List<String> words : List.of(List.of("get", Shelf.class.getName() + "[text]"), List.of("status"))) {
            ProcessBuilder tool = Installation.current().command(Role.TOOL, List.of(), words);
            tool.command().addAll(0, List.of("sh", "-c", "exec \"$@\" >/dev/full", "sh"));
            tool.command().addAll(List.of("--json", "--dir=" + cluster.dir()));
            try (Command command = Command.start(tool)) {
                assertThat(command.awaitExit()).as("the exit code of %s", words).isEqualTo(1);
                assertThat(command.output()).contains("standard output");
            }
        }
    }

    @Test
    void noLookShowsAValueThatAnAddedFieldNeverHas() throws Exception {
        order("call").awaitSuccess();
        cluster.restart(
                version(
                        "new",
                        "private final String code = \"code-\" + java.util.UUID.randomUUID();"
                                + " long day = java.time.LocalDate.now().toEpochDay(); String label = code + pallets; int docks = 4;"
                                + " int year = new java.util.GregorianCalendar().get(java.util.Calendar.YEAR);"
                                + " static final java.util.function.LongSupplier CLOCK = Clocks.MILLIS; long seen = CLOCK.getAsLong();"
                                + " static class Clocks { static final java.util.function.LongSupplier MILLIS = System::currentTimeMillis; }"));
        assertThat(weft("export", "Order").awaitSuccess()).contains("{\"pallets\":3,\"docks\":4}");
        assertThat(order("count").awaitSuccess()).contains("pallets 3");
        assertThat(order("clock").awaitSuccess()).contains("at ");
        assertThat(order("age").awaitSuccess()).contains("Age[key=o, age=PT");

        List<String> shown = new ArrayList<>();
        for (Command look : List.of(
                weft("export", "Order"), weft("get", "Order[o]"), order("scan"), order("stamped"), order("text"))) {
            look.awaitExit();
            Pattern.compile("code-[-0-9a-f]{36}")
                    .matcher(look.output())
                    .results()
                    .forEach(code -> shown.add(code.group()));
        }
        Command call = order("call");
        call.awaitSuccess();
        assertThat(shown).as("the codes that were shown").isSubsetOf(call.awaitLine("code-"));
        assertThat(order("scan").awaitSuccess()).contains(call.awaitLine("code-"));
    }

    @Test
    @Tag("long")
    @KnownBug(value = "scan-with-a-clock-is-refused", failsWith = "which is new and has no saved value yet")
    void aScanThatReadsTheClockAndMakesAListIgnoresAnAddedRandomField() throws Exception {
        String code = "static final String code = \"\";";
        try (TestCluster own =
                TestCluster.start("SavedStateViewsTest-clock", ClusterSpec.of(1, version("plain", code)))) {
            Command.start(own.local().client("call", "Order", "call")).awaitSuccess();
            own.restart(version("traced", code + " java.util.UUID trace = java.util.UUID.randomUUID();"));
            assertThat(Command.start(own.local().client("list", "Order", "list"))
                            .awaitSuccess())
                    .contains("at ");
        }
    }

    private static List<Path> version(String name, String field) throws IOException {
        return List.of(APP, Programs.compile(dir.resolve(name), "Order", ORDER.replace("FIELD", field)));
    }

    private static Command order(String action) {
        return Command.start(cluster.local().client(action, "Order", action));
    }

    private static Command weft(String command, String subject) {
        return Command.weft(command, subject, "--dir", cluster.dir());
    }
}
