package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.local.Role;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The objects that 0.4.0 saved for {@code fixtures/Estate.java} are restored, and migrated while things go wrong. */
class MigrationTest {
    private static final Path FIXTURES = TestCluster.APP.resolve("fixtures");

    @TempDir
    Path dir;

    @TempDir
    Path signals;

    @Test
    void losesNothingToKillsMovesOldDisksAndWriters() throws Exception {
        try (LocalCluster cluster = restoredAndBraked(3, version())) {
            assertThat(weft(0, "status")).containsPattern("Migrating .* [1-9]\\d* to go");
            Path data = cluster.process("node-1").dataDir();
            Path oldDisk = signals.resolve("old-disk");
            cluster.kill("node-1");
            Command.start(new ProcessBuilder("cp", "-a", data.toString(), oldDisk.toString()))
                    .awaitSuccess();
            cluster.start("node-1");
            cluster.awaitReady(Command.PATIENCE);

            try (Command holder = Command.start(cluster.client("holder", "Estate", "change", "hold"))) {
                // The nodes that are braked have read accounts which have now been changed or deleted.
                holder.awaitLine("holding");
                Files.delete(signals.resolve("brake"));
                // The house does not wait for its tenant's monitor.
                assertThat(weft(0, "migrate")).contains("has left 1 object ", "Estate$Scale[s]");
                holder.send("");
                holder.awaitSuccess();
            }

            for (LocalProcess node : nodes(cluster)) {
                cluster.kill(node.name());
            }
            Files.move(data, signals.resolve("new-disk"));
            Files.move(oldDisk, data);
            for (LocalProcess node : nodes(cluster)) {
                cluster.start(node.name());
            }
            assertThat(weft(0, "migrate")).contains("has left 1 object ").doesNotContain("Migrated");
            assertThat(run(cluster, "check")).doesNotContain("refused");
            assertThat(signals).isDirectoryNotContaining("glob:**/effect-*");
        }
    }

    @Test
    void aChangedApplicationIsRefusedUntilItIsOverButIsNeverLockedOut() throws Exception {
        Path unchanged = version();
        Path edited = version(
                "@Shared static class Retired", "@Shared static class Later",
                "Retired.class", "Later.class",
                "String secret =", "transient String secret =");
        try (LocalCluster cluster =
                LocalCluster.up(dir, ClusterSpec.of(1, List.of(unrelated())), Lifetime.OWNED, _ -> {})) {
            // A start with the wrong jar binds nobody to it.
            weft(0, "restore", FIXTURES.resolve("backup-estate-0.4.0"), "--allow-missing-classes");
            assertThat(weft(0, "migrate")).contains("has left 906 objects", "is not among this process's classes");
            Files.createFile(signals.resolve("brake"));
            restart(cluster, unchanged);
            awaitBraked(cluster);
            assertThat(weft(1, "check-app", "--app", edited)).contains("have yet to migrate");

            restart(cluster, edited);
            Files.delete(signals.resolve("brake"));
            assertThat(run(cluster, "read")).contains("read is refused", "the application was changed", "--accept-app");
            assertThat(weft(1, "status", "--json")).contains("\"refusal\": \"the application was changed");
            assertThat(weft(0, "migrate", "--accept-app"))
                    .contains("has left 2 objects", "Estate$Retired[r]", "Estate$Scale[s]", "Estate$Unit.uses");
            assertThat(run(cluster, "read", "units", "weigh", "units"))
                    .containsSubsequence("units [kg][kg]", "weigh is refused", "Estate$Unit.uses", "units [kg][kg]")
                    .doesNotContain("read is refused");
            // No undoing reaches the pooled instance, and the object must stay readable all the same.
            assertThat(run(cluster, "use", "units", "weigh", "use", "units"))
                    .containsSubsequence("use is refused", "units [kg][kg]", "weigh is refused", "use is refused")
                    .doesNotContain("units is refused");

            restart(cluster, version("int uses;", "transient int uses;"));
            assertThat(weft(0, "migrate")).contains("has left 1 object ", "would drop its saved value");
            assertThat(run(cluster, "weigh", "units")).contains("units [kg, lb]");
            assertThat(weft(0, "migrate")).doesNotContain("has left");
        }
    }

    /** The application, with each text replaced by the next. */
    private Path version(String... edits) throws IOException {
        String source = Files.readString(FIXTURES.resolve("Estate.java")).replace("FOLDER", signals.toString());
        for (int i = 0; i < edits.length; i += 2) {
            assertThat(source).contains(edits[i]);
            source = source.replace(edits[i], edits[i + 1]);
        }
        return Programs.compile(Files.createTempDirectory(signals, "v"), "Estate", source);
    }

    private Path unrelated() throws IOException {
        return Programs.compile(signals.resolve("unrelated"), "Other", "public class Other {}");
    }

    private LocalCluster restoredAndBraked(int nodes, Path app) throws Exception {
        Files.createFile(signals.resolve("brake"));
        LocalCluster cluster = LocalCluster.up(dir, ClusterSpec.of(nodes, List.of(app)), Lifetime.OWNED, _ -> {});
        weft(0, "restore", FIXTURES.resolve("backup-estate-0.4.0"));
        awaitBraked(cluster);
        return cluster;
    }

    private void awaitBraked(LocalCluster cluster) throws InterruptedException {
        long deadline = System.nanoTime() + Command.PATIENCE.toNanos();
        for (LocalProcess node : nodes(cluster)) {
            while (!Files.exists(signals.resolve("braked-" + node.pid()))) {
                assertThat(System.nanoTime() - deadline)
                        .as("%s migrates", node.name())
                        .isNegative();
                Thread.sleep(20);
            }
        }
    }

    private static List<LocalProcess> nodes(LocalCluster cluster) {
        return cluster.processes().stream()
                .filter(process -> process.role() == Role.NODE)
                .toList();
    }

    private static void restart(LocalCluster cluster, Path app) throws InterruptedException {
        cluster.kill("node-1");
        cluster.installApp(List.of(app));
        cluster.start("node-1");
        cluster.awaitReady(Command.PATIENCE);
    }

    private static String run(LocalCluster cluster, String... orders) throws InterruptedException {
        return Command.start(cluster.client("estate", "Estate", orders)).awaitSuccess();
    }

    private String weft(int exit, Object... words) throws InterruptedException {
        try (Command command = Command.weft(
                Stream.concat(Stream.of(words), Stream.of("--dir", dir)).toArray())) {
            assertThat(command.awaitExit()).as(command::output).isEqualTo(exit);
            return command.output();
        }
    }
}
