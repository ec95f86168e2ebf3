package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.local.os.Folders;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every release must open what earlier ones wrote: stopped clusters and backups, with {@link Heirloom}s and timers. */
class FixturesTest {
    private static final Path FIXTURES = TestCluster.APP.resolve("fixtures");
    private static final Path APP = TestApps.of(FixturesTest.class);

    /** These releases' states need no migration. */
    private static final List<String> WITH_TODAYS_STATES = List.of("0.5.0", "0.6.0", "0.7.0");

    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource({
        "cluster-0.1.0,false",
        "cluster-0.1.0-snapshot,false",
        "cluster-shard-map-2,false",
        "cluster-0.2.0,true",
        "cluster-0.3.0,true",
        "cluster-0.4.0,true",
        "cluster-0.4.0-final,true",
        "cluster-0.5.0,true",
        "cluster-0.6.0,true",
        "cluster-0.7.0,true"
    })
    void opensTheFolderOfACluster(String name, boolean hasTimers) throws Exception {
        unpack(name);
        try (LocalCluster _ = up(3)) {
            checkEveryValue(name, hasTimers);
        }
        // Controllers that skipped their disks would rebuild the map from the nodes, and pass.
        for (int number = 1; number <= 3; number++) {
            assertThat(dir.resolve("logs/controller-" + number + ".log"))
                    .content()
                    .doesNotContain("Ignoring", "were older than");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "backup-0.1.0,false",
        "backup-0.2.0,true",
        "backup-0.3.0,true",
        "backup-0.4.0,true",
        "backup-0.4.0-final,true",
        "backup-0.5.0,true",
        "backup-0.6.0,true",
        "backup-0.7.0,true"
    })
    void restoresABackup(String name, boolean hasTimers) throws Exception {
        try (LocalCluster _ = up(1)) {
            Command.weft("restore", FIXTURES.resolve(name), "--dir", dir).awaitSuccess();
            checkEveryValue(name, hasTimers);
        }
    }

    /** All of an earlier release's entries have one version, which is below that of any write since. */
    @Test
    void aFeedGivesTheObjectsOfTheLastRelease() throws Exception {
        unpack("cluster-0.6.0");
        try (LocalCluster _ = up(3);
                Command follower = Command.weft("export", "Heirloom", "--follow", "--dir", dir)) {
            List<String> keys = Command.weft("export", "Heirloom", "--dir", dir)
                    .awaitSuccess()
                    .lines()
                    .filter(line -> line.contains(",\"state\":"))
                    .map(line -> line.substring(0, line.indexOf(",\"state\":") + 1))
                    .toList();
            assertThat(keys).isNotEmpty();
            for (String key : keys) {
                assertThat(follower.awaitLine(key)).endsWith(",\"version\":1}");
            }
        }
    }

    /** The expected laps are those that 0.4.0 itself reads from the folder. */
    @Test
    void undoesExactlyTheWritesThatAPowerCutMadeVoid() throws Exception {
        unpack("cluster-0.4.0-power-cut");
        try (LocalCluster _ = up(3)) {
            assertThat(run(Runner.Print.class).lines())
                    .containsExactlyElementsOf(Files.readAllLines(FIXTURES.resolve("cluster-0.4.0-power-cut.txt")));
        }
        StringBuilder logs = new StringBuilder();
        for (int number = 1; number <= 3; number++) {
            logs.append(Files.readString(dir.resolve("logs/node-" + number + ".log")));
        }
        assertThat(logs).containsPattern("Objects kept: [1-9]").containsPattern("were undone: [1-9]");
    }

    @Test
    @Tag("long")
    @KnownBug(value = "upgrade-without-a-machine", failsWith = "the laps after going on")
    void alsoIfTheUpgradeGoesOnWithoutOneNode() throws Exception {
        unpack("cluster-0.4.0-power-cut");
        // A file in the place of its folder keeps the node from starting.
        Path disk = dir.resolve("data/node-1");
        Folders.delete(disk);
        Files.createFile(disk);
        assertThat(Command.weft("cluster", "up", "--dir", dir, "--nodes", 3, "--app", APP)
                        .awaitExit())
                .isOne();
        try (LocalCluster local = LocalCluster.open(dir)) {
            for (String name : List.of("controller-1", "controller-2", "controller-3", "node-2", "node-3")) {
                local.start(name);
            }
            Command status = Command.weft("status", "--wait", 20, "--dir", dir);
            status.awaitExit();
            assertThat(status.output()).contains("accept-data-loss");
            Command.weft("accept-data-loss", "--yes", "--dir", dir).awaitSuccess();
            Files.delete(disk);
            local.start("node-1");
            local.awaitReady(Command.PATIENCE);
            // Each runner's write followed that of the one before it.
            assertThat(run(Runner.Print.class).lines())
                    .hasSize(6)
                    .allSatisfy(
                            team -> assertThat(Stream.of(team.split(" ", -1)).map(Integer::valueOf))
                                    .as("the laps after going on")
                                    .isSortedAccordingTo(Comparator.reverseOrder()));
        }
    }

    private void unpack(String name) throws InterruptedException {
        String archive = FIXTURES.resolve(name + ".tar.gz").toString();
        Command.start(new ProcessBuilder("tar", "--no-same-owner", "-xzf", archive, "-C", dir.toString()))
                .awaitSuccess();
    }

    private LocalCluster up(int nodes) throws InterruptedException {
        return LocalCluster.up(dir, ClusterSpec.of(nodes, List.of(APP)), Lifetime.OWNED, _ -> {});
    }

    /** No value is read before the migration has saved it anew. */
    private void checkEveryValue(String name, boolean hasTimers) throws InterruptedException {
        if (WITH_TODAYS_STATES.stream().noneMatch(name::endsWith)) {
            assertThat(Command.weft("migrate", "--dir", dir).awaitSuccess())
                    .contains("Migrated")
                    .doesNotContain("has left");
        }
        if (hasTimers) {
            run(Hourglass.Check.class);
        }
        run(Heirloom.Check.class);
    }

    private String run(Class<?> main) throws InterruptedException {
        return Command.weft("run", "--dir", dir, "--app", APP, main.getName()).awaitSuccess();
    }
}
