package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Objects whose load depends on the application's code are saved, and read after a restart with an edited version. */
class ReloadingTest {
    private static final String APP = """
            import dev.weft.*;
            import java.io.*;
            import java.util.*;
            import java.util.function.Supplier;

            class Ranking { static int compare(int a, int b) { return Integer.compare(a, b); } }
            class ByHelper implements Comparator<Player> {
                public int compare(Player a, Player b) { return Ranking.compare(a.rank(), b.rank()); }
            }
            class ByItself implements Comparator<Player> {
                public int compare(Player a, Player b) { return Integer.compare(a.rank(), b.rank()); }
            }
            @Shared class Player {
                final int rank = Integer.parseInt(Weft.keyOf(this));
                int rank() { return rank; }
            }
            @Shared class League {
                TreeSet<Player> players;
                synchronized void fill(Comparator<Player> order) {
                    players = new TreeSet<>(order);
                    for (int i = 1; i <= 5; i++) players.add(Weft.get(Player.class, "" + i));
                }
                synchronized String show() {
                    return players.stream().map(Player::rank).toList()
                            + " finds " + players.stream().filter(players::contains).count();
                }
            }

            class Price implements Serializable {
                String text = "0";
                transient int amount;
                private void readObject(ObjectInputStream in) throws IOException, ClassNotFoundException {
                    in.defaultReadObject();
                    amount = Integer.parseInt(text);
                }
            }
            @Shared class Offer {
                final Price price = new Price();
                synchronized void set(String text) {
                    price.text = text;
                    price.amount = Integer.parseInt(text.replace(",", ""));
                }
                synchronized int amount() { return price.amount; }
            }

            @Shared class Town {
                final String name = Weft.keyOf(this);
                final Set<Town> near = new HashSet<>();
                static Town at(int i) { return Weft.get(Town.class, "{ring}" + i % 2100); }
                synchronized void connect(Town other) { near.add(other); }
                synchronized boolean isNear(Town other) { return near.contains(other); }
                public int hashCode() { return name.hashCode(); }
                public boolean equals(Object other) { return other instanceof Town town && town.name.equals(name); }
            }

            public class App {
                static void print(String label, Supplier<Object> answer) {
                    try {
                        System.out.println(label + ": " + answer.get());
                    } catch (RuntimeException | Error e) {
                        System.out.println(label + ": failed with " + e);
                    }
                }

                public static void main(String[] args) {
                    if (args[0].equals("write")) {
                        Weft.get(League.class, "itself").fill(new ByItself());
                        Weft.get(League.class, "helper").fill(new ByHelper());
                        Weft.get(Offer.class, "plain").set("1200");
                        Weft.get(Offer.class, "comma").set("1,200");
                        for (int i = 0; i < 2100; i++) Town.at(i).connect(Town.at(i + 1));
                    }
                    print("itself", Weft.get(League.class, "itself")::show);
                    print("helper", Weft.get(League.class, "helper")::show);
                    print("plain", Weft.get(Offer.class, "plain")::amount);
                    print("comma", Weft.get(Offer.class, "comma")::amount);
                    print("ring", () -> Town.at(0).isNear(Town.at(1)));
                }
            }
            """;

    private static String reloaded;

    @BeforeAll
    static void saveAndRestart(@TempDir Path dir) throws Exception {
        // The ring gets its synchronized block only here, since building it already loads towns.
        String edited = APP.replace("Integer.compare", "-Integer.compare")
                .replace("return name.hashCode();", "synchronized (this) { return name.hashCode(); }");
        Path older = Programs.compile(dir.resolve("older"), "App", APP);
        Path newer = Programs.compile(dir.resolve("newer"), "App", edited);
        try (TestCluster cluster = TestCluster.start("reloading", ClusterSpec.of(1, List.of(older)))) {
            assertThat(run(cluster, "write")).contains("helper: [1, 2, 3, 4, 5] finds 5", "ring: true");
            cluster.restart(List.of(newer));
            reloaded = run(cluster, "read");
        }
    }

    private static String run(TestCluster cluster, String step) throws InterruptedException {
        try (Command client = Command.start(cluster.local().client("client", "App", step))) {
            return client.awaitSuccess();
        }
    }

    @Test
    void sharedKeysAreSortedAnewAfterAnEditOfTheirComparator() {
        assertThat(reloaded).contains("itself: [5, 4, 3, 2, 1] finds 5");
    }

    @Test
    @KnownBug("helper-order")
    void sharedKeysAreSortedAnewAfterAnEditOfOnlyAHelperClass() {
        assertThat(reloaded).contains("helper: [5, 4, 3, 2, 1] finds 5");
    }

    @Test
    void readObjectRestoresATransientField() {
        assertThat(reloaded).contains("plain: 1200");
    }

    @Test
    @KnownBug("read-object")
    void aReadObjectThatThrowsGivesNoWrongAnswer() {
        assertThat(reloaded).containsAnyOf("comma: 1200", "comma: failed");
    }

    @Test
    @KnownBug("field/15")
    void aLongRingOfKeysLoadsThoughTheirHashHasASynchronizedBlock() {
        assertThat(reloaded).contains("ring: true");
    }
}
