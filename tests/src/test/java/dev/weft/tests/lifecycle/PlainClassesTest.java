package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import dev.weft.kestrel.Depot;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code check-app --plain}, and what a node checks as it enters a plain object. */
class PlainClassesTest {
    private static final String COUNTERS = """
            import dev.weft.*;
            public class App {
                @Shared public static class Good { int n; public synchronized void add() { n++; } }
                @Shared public static class Bad {
                    int n;
                    public void add() { n++; }
                }
            }
            """;

    private static final String SHELVES = """
            import dev.weft.*;
            import java.util.*;

            public class App {
                record Harmless(List<String> names) {}
                static class Telling {
                    static Object last;
                    @Override public String toString() { last = this; return "telling"; }
                    int n;
                }
                static class Shelf {
                    final List<Object> things = new ArrayList<>();
                    Map<String, String> names = new HashMap<>();
                    public synchronized void put(Object thing) { things.add(thing); }
                    public synchronized void name(Map<String, String> next) { names = next; }
                    public synchronized void take(Source from) { things.add(from.make()); }
                    public synchronized void clear() { forget(); }
                    void forget() { things.clear(); }
                    public String show() { return things + names.get("a"); }
                }
                @Shared public static class Source { public Object make() { return new Telling(); } }
                @Shared public static class Stays extends Shelf {}
                @Shared public static class ByArgument extends Shelf {}
                @Shared public static class ByResult extends Shelf {}
                static int reached;
                @Shared public static class Leaking extends Shelf {
                    public synchronized String reachOutsideAndTake(Source from) { reached++; take(from); return show(); }
                }
                @Shared public static class Stranger {
                    public String change() {
                        try { ((Telling) Telling.last).n++; return "changed"; } catch (RefusedError e) { return "refused"; }
                    }
                }
                @Shared public static class ByHelper extends Shelf {}
                @Shared public static class ByOrder extends Shelf {}

                public static void main(String[] args) throws Exception {
                    try (Session _ = Weft.connect(java.nio.file.Path.of(args[0]))) {
                        if (args.length == 1) {
                            Shelf stays = Weft.get(Stays.class, "a");
                            stays.put(new Harmless(List.of("a")));
                            stays.put(new TreeSet<String>(Comparator.comparing(name -> name.length())));
                            stays.name(new LinkedHashMap<>());
                            Weft.get(ByArgument.class, "a").put(List.of(new Telling()));
                            Weft.get(ByResult.class, "a").take(Weft.get(Source.class, "a"));
                            Weft.get(Leaking.class, "a").reachOutsideAndTake(Weft.get(Source.class, "a"));
                            System.out.println("a stranger's change is " + Weft.get(Stranger.class, "a").change());
                            Shelf.class.getDeclaredMethod("forget").invoke(Weft.get(ByHelper.class, "a"));
                            Weft.get(ByOrder.class, "a").name(new LinkedHashMap<>(4, 1, true));
                        }
                        System.out.println(Weft.get(Stays.class, "a").show() + Weft.get(ByArgument.class, "a").show());
                    }
                }
            }
            """;

    @TempDir
    Path dir;

    private static String check(int exit, Path app, String... options) throws InterruptedException {
        List<Object> words = new ArrayList<>(List.of("check-app", "--plain", "--app", app));
        words.addAll(List.of(options));
        try (Command check = Command.weft(words.toArray())) {
            assertThat(check.awaitExit()).as(check::output).isEqualTo(exit);
            return check.output();
        }
    }

    private static Map<String, JsonObject> byName(String json) {
        return JsonParser.parseString(json).getAsJsonObject().getAsJsonArray("classes").asList().stream()
                .map(entry -> entry.getAsJsonObject())
                .collect(Collectors.toMap(entry -> entry.get("name").getAsString(), entry -> entry));
    }

    @Test
    void theExamplesClassesArePlain() throws Exception {
        assertThat(check(0, TestCluster.locationOf(Depot.class)))
                .contains("dev.weft.kestrel.Depot is plain")
                .doesNotContain("not plain");
    }

    @Test
    void itNamesTheLineAndWhatToWriteInstead() throws Exception {
        Path app = Programs.compile(dir, "App", COUNTERS);

        assertThat(check(1, app))
                .contains("App$Good is plain", "App$Bad is not plain", "App.java:6: ", "Make the method synchronized");
        Map<String, JsonObject> classes = byName(check(1, app, "--json"));
        assertThat(classes.get("App$Good")).hasToString("{\"name\":\"App$Good\",\"plain\":true,\"reasons\":[]}");
        assertThat(classes.get("App$Bad").toString())
                .startsWith(
                        "{\"name\":\"App$Bad\",\"plain\":false,\"reasons\":[{\"file\":\"App.java\",\"line\":6,\"why\":\"");
    }

    @ParameterizedTest
    @CsvSource({
        "UnlockedCallsTest, Solver",
        "CallbacksTest, Dock",
        "CallbackCopiesTest, Carrier Dock",
        "LeftTasksTest, Depot",
        "SignalsInUpdatesTest, Ledger",
        "UnseenChangesTest, Keeper Stranger"
    })
    void noClassBehindAKnownLostWriteIsPlain(String test, String names) throws Exception {
        Class<?> home = Class.forName("dev.weft.tests." + test);
        Map<String, JsonObject> classes = byName(check(1, TestApps.of(home), "--json"));

        for (String name : names.split(" ", -1)) {
            assertThat(classes.get(home.getName() + "$" + name).get("plain").getAsBoolean())
                    .as(name)
                    .isFalse();
        }
    }

    @Test
    void whatTheProofDoesNotCoverEndsAnObjectsPlainnessAndIsNotRefused() throws Exception {
        Path app = Programs.compile(dir, "App", SHELVES);
        check(0, app);
        try (TestCluster cluster = TestCluster.start("plain-classes", ClusterSpec.of(1, List.of(app)))) {
            String shown = "[Harmless[names=[a]], []]null[[telling]]null";
            Path log = cluster.local().processes().getLast().log();

            assertThat(Programs.runEmbedded(app, "App", cluster.dir().toString()))
                    .contains(shown, "a stranger's change is refused");
            assertThat(Files.readString(log))
                    .contains("App$ByArgument are not plain once they have met a value of App$Telling")
                    .contains("App$ByResult are not plain once they have met a value of App$Telling")
                    .contains("App$ByHelper are not plain once they have met a call of App$Shelf.forget")
                    .contains("App$ByOrder are not plain once they have met a map in order of use")
                    .doesNotContain("App$Stays are");

            int before = Files.readString(log).length();
            cluster.restart(List.of(app));
            assertThat(Programs.runEmbedded(app, "App", cluster.dir().toString(), "again"))
                    .contains(shown);
            assertThat(Files.readString(log).substring(before))
                    .as("after a load")
                    .contains("App$ByArgument are not plain")
                    .doesNotContain("App$Stays are");
        }
    }
}
