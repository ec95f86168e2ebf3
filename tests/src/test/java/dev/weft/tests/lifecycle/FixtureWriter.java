package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.membership.client.Admin;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Writes a release's fixtures for {@link FixturesTest}; see {@code docs/formats.md}. It runs only when it is named. */
class FixtureWriter {
    /** The controllers take a snapshot every 512 entries, and their logs should go on after it. */
    private static final int ENTRIES = 530;

    @Test
    @EnabledIfSystemProperty(named = "weft.release", matches = ".+")
    void write(@TempDir Path dir) throws Exception {
        Path fixtures = Path.of("src/test/resources/fixtures").toAbsolutePath();
        String release = System.getProperty("weft.release");
        Path archive = fixtures.resolve("cluster-" + release + ".tar.gz");
        assertThat(archive).as("a fixture is never replaced").doesNotExist();

        ClusterSpec spec = ClusterSpec.of(3, List.of(TestCluster.APP));
        try (LocalCluster cluster = LocalCluster.up(dir, spec, Lifetime.OWNED, _ -> {})) {
            Command.start(cluster.client("heirlooms", Heirloom.Write.class.getName()))
                    .awaitSuccess();
            try (Admin admin = Admin.connect(cluster.config())) {
                for (int i = 0; i < ENTRIES; i++) {
                    admin.undrain("node-1", Command.PATIENCE);
                }
            }
            try (Command writer = Command.start(cluster.client("timers", Hourglass.Write.class.getName()))) {
                writer.awaitLine(Hourglass.Write.DONE);
                Command.weft("backup", fixtures.resolve("backup-" + release), "--dir", dir)
                        .awaitSuccess();
                cluster.down();
            }
        }
        try (Stream<Path> files = Files.walk(dir)) {
            assertThat(files).anyMatch(file -> file.getFileName().toString().startsWith("snapshot."));
        }
        Command.start(new ProcessBuilder(
                        "tar",
                        "-czf",
                        archive.toString(),
                        "--exclude=logs",
                        "--exclude=weft-app",
                        "-C",
                        dir.toString(),
                        "."))
                .awaitSuccess();
    }
}
