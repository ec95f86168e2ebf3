package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster runs one version of an application. A client has an older one, and {@code check-app} is given newer ones. */
class TwoVersionsTest {
    private static final Path GUAVA = TestCluster.locationOf(ImmutableMap.class);

    private static final String APP = """
            import dev.weft.*;
            import java.util.*;

            public class App {
                enum Kind { CARD, VOUCHER }
                interface Priced { default int price() { return 100; } }
                interface Taxed extends Priced { default int price() { return 120; } }
                static class Base<T> { String label(T value) { return "base"; } }

                static class Booking implements Cloneable {
                    int seats;
                    String note = "window";
                    Booking copy() throws CloneNotSupportedException { return (Booking) super.clone(); }
                }

                @Shared static class Desk {
                    Booking booking = new Booking();
                    synchronized Booking get() { return booking; }
                    synchronized String put(Booking changed) { booking = changed; return booking.seats + " at " + booking.note; }
                }

                @Shared static class Tariff extends Base<String> implements Priced, Taxed {
                    transient int booked;
                    int charged;
                    String label(String value) { return "own"; }
                    public String toString() { return "a tariff"; }
                    synchronized Kind charge() { charged++; return Kind.values()[Kind.values().length - 1]; }
                }

                public static void main(String[] args) throws Exception {
                    try (Session _ = Weft.connect(java.nio.file.Path.of(args[0]))) {
                        Tariff tariff = Weft.get(Tariff.class, "t");
                        System.out.println("price " + tariff.price() + ", label " + tariff.label("") + ", text " + tariff);
                        try {
                            tariff.charge();
                        } catch (RefusedError | IllegalStateException e) {
                            System.out.println(e.getClass().getSimpleName() + " with " + tariff.charged + ": " + e.getMessage());
                        }
                        Desk desk = Weft.get(Desk.class, "d");
                        Booking booking = desk.get();
                        booking.seats++;
                        System.out.println("booked " + desk.put(booking));
                        System.out.println("cloned " + desk.put(booking.copy()));
                        Weft.get(Tables.class, "t").toString();
                    }
                }

                record Lane(int from) { static Lane of(int from) { return new Lane(from); } }
                record Stop(int at) {}
                static class OwnSet extends AbstractSet<Stop> {
                    final Stop[] places = new Stop[8];
                    OwnSet(Stop only) { places[only.hashCode() & 7] = only; }
                    public boolean contains(Object stop) { return stop.equals(places[stop.hashCode() & 7]); }
                    public Iterator<Stop> iterator() { return Arrays.stream(places).filter(Objects::nonNull).iterator(); }
                    public int size() { return 1; }
                }
                static class Expired extends AbstractMap<Stop, String> {
                    final Map<Stop, String> all = new HashMap<>(Map.of(new Stop(1), "gone"));
                    final List<String> log = new ArrayList<>();
                    public Set<Entry<Stop, String>> entrySet() { return all.entrySet(); }
                    public boolean containsKey(Object stop) { return false; }
                }
                record Berth(int at) {}
                static class Index<K> {
                    final Object[] keys = new Object[8];
                    final Object[] values = new Object[8];
                    static int spread(Object key) { return Objects.hashCode(key) & 7; }
                    Index<K> file(K key, Object value) { keys[spread(key)] = key; values[spread(key)] = value; return this; }
                }
                record Rank(int level) implements Comparable<Rank> {
                    public int compareTo(Rank other) { return level - other.level; }
                }
                record Ladder(Rank... rungs) { int place(Rank rank) { return Arrays.binarySearch(rungs, rank); } }
                record Fare(Mode mode, int[] prices) {}
                enum Mode { AIR, RAIL, SEA }
                @Shared static class Tables {
                    Object lanes = com.google.common.collect.Maps.toMap(
                            java.util.stream.IntStream.range(0, 20).mapToObj(Lane::of).toList(), Lane::from);
                    Object modes = com.google.common.collect.ImmutableSortedSet.copyOf(Mode.values());
                    Object expired = new Expired();
                    Object berths = new Index<Berth>().file(new Berth(1), new Fare(Mode.SEA, new int[1]));
                    Object ladder = new Ladder(new Rank(1), new Rank(2));
                    Object stops = new OwnSet(new Stop(1));
                    public synchronized String toString() { return ""; }
                }
            }
            """;

    private static final Map<String, String> ADDED_COMPONENT =
            Map.of("Lane(int from)", "Lane(int from, String via)", "new Lane(from)", "new Lane(from, null)");

    @TempDir
    static Path dir;

    @AutoClose
    private static TestCluster cluster;

    private static Path running;
    private static String olderClient;

    private static Path version(Map<String, String> edits) throws IOException {
        String source = APP;
        for (var edit : edits.entrySet()) {
            assertThat(source).contains(edit.getKey());
            source = source.replace(edit.getKey(), edit.getValue());
        }
        return Programs.compile(Files.createTempDirectory(dir, "v"), "App", source, GUAVA);
    }

    @BeforeAll
    static void startCluster() throws Exception {
        running = version(Map.of());
        cluster = TestCluster.start("two-versions", ClusterSpec.of(1, List.of(running, GUAVA)));
        Path older = version(Map.of(
                "CARD, VOUCHER", "CARD",
                "String note = \"window\";", "transient String note;",
                "Priced, Taxed", "Priced",
                "String label(String value) { return \"own\"; }", "",
                "public String toString() { return \"a tariff\"; }", ""));
        olderClient = Programs.runEmbedded(older, "App", cluster.dir().toString());
    }

    private static String check(Map<String, String> edits, int exit) throws Exception {
        try (Command check = Command.weft(
                "check-app",
                "--dir",
                cluster.dir(),
                "--app",
                version(edits),
                "--app",
                GUAVA,
                "--beside",
                running,
                "--beside",
                GUAVA)) {
            assertThat(check.awaitExit()).as(check::output).isEqualTo(exit);
            return check.output();
        }
    }

    @Test
    void aCloneHasItsOriginalsCarriedValues() {
        assertThat(olderClient).contains("cloned 1 at window");
    }

    @Test
    void anOlderClientReachesTheOwnersOverride() {
        assertThat(olderClient).contains("price 120, label own");
    }

    @Test
    @KnownBug(value = "added-to-string", failsWith = "text App\\$Tariff@\\p{XDigit}+")
    void anOlderClientReachesTheOwnersToString() {
        assertThat(olderClient).contains("text a tariff");
    }

    @Test
    void anAddedEqualsOrHashCodeCannotBeRolledOut() throws Exception {
        assertThat(check(Map.of("int charged;", "int charged; public int hashCode() { return 1; }"), 1))
                .contains("adds hashCode to the shared class App$Tariff");
        assertThat(check(
                        Map.of("class Base<T> {", "class Base<T> { public boolean equals(Object o) { return true; }"),
                        1))
                .contains("adds equals to the shared class App$Tariff");
    }

    @Test
    void changedKeysOfATableWithoutASetsMethodsCannotBeRolledOut() throws Exception {
        assertThat(check(Map.of("Berth(int at) {", "Berth(int at) { public int hashCode() { return 7 * at + 3; }"), 1))
                .contains("App$Tables[t]", "a App$Berth in App$Index.keys hashes otherwise");
        assertThat(check(Map.of("level - other.level", "other.level - level"), 1))
                .containsPattern("a App\\$Rank in (a App\\$Ladder|App\\$Ladder\\.\\w+) sorts otherwise");
    }

    @Test
    void anOlderClientHandsBackAFieldThatIsTransientInItsVersion() {
        assertThat(olderClient).contains("booked 1 at window");
    }

    @Test
    void aResultThatTheCallerCannotReadIsNoRefusal() {
        assertThat(olderClient).containsPattern("IllegalStateException with 1: .*its writes stay.*VOUCHER");
    }

    @Test
    void aFieldThatTheRunningCodeWouldDropCannotBeRolledOut() throws Exception {
        assertThat(check(Map.of("transient int booked", "int booked"), 1)).contains("nothing was changed", "booked");
    }

    @Test
    void aLibrarysTableOpensAfterItsKeysHaveChanged() throws Exception {
        check(ADDED_COMPONENT, 0);
        check(Map.of("Object modes", "int added; Object modes", "AIR, RAIL, SEA", "SEA, BARGE, RAIL, AIR"), 0);
    }

    @Test
    void aTableThatCannotBeMendedIsRefusedAfterAnEditOfOnlyItsKeysHash() throws Exception {
        assertThat(check(Map.of("Stop(int at) {", "Stop(int at) { public int hashCode() { return 7 * at + 3; }"), 1))
                .contains("does not find its key", "Stop");
    }
}
