package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Installation;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.membership.client.Admin;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Writes a release's fixtures for {@link FixturesTest}; see {@code docs/formats.md}. It runs only when it is named. */
@EnabledIfSystemProperty(named = "weft.release", matches = ".+")
class FixtureWriter {
    /** The controllers take a snapshot every 512 entries, and their logs should go on after it. */
    private static final int ENTRIES = 530;

    private final String release = System.getProperty("weft.release");

    private static Path newFixture(String name) {
        Path file = Path.of("src/test/resources/fixtures", name).toAbsolutePath();
        assertThat(file).as("a fixture is never replaced").doesNotExist();
        return file;
    }

    @Test
    void writeAStoppedCluster(@TempDir Path dir) throws Exception {
        Path archive = newFixture("cluster-" + release + ".tar.gz");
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
                Command.weft("backup", newFixture("backup-" + release), "--dir", dir)
                        .awaitSuccess();
                cluster.down();
            }
        }
        try (Stream<Path> files = Files.walk(dir)) {
            assertThat(files).anyMatch(file -> file.getFileName().toString().startsWith("snapshot."));
        }
        pack(dir, archive);
    }

    @Test
    void writeTheArchive(@TempDir Path dir, @TempDir Path beside) throws Exception {
        Path backup = newFixture("backup-" + release + "-archive.tar.gz");
        Path archive = newFixture("cluster-" + release + "-archive.tar.gz");
        ProcessBuilder writer = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "--add-opens=java.base/java.lang.invoke=ALL-UNNAMED",
                "-Dweft.home=" + System.getProperty("weft.home"),
                "-cp",
                System.getProperty("java.class.path"),
                ArchiveWriter.class.getName(),
                dir.toString(),
                TestApps.of(ArchiveFixturesTest.class).toString(),
                beside.resolve("backup").toString());
        writer.environment()
                .putAll(Map.of(
                        "LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1",
                        "FAKETIME", "+100y",
                        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                        "FAKETIME_FORCE_MONOTONIC_FIX", "0"));
        assertThat(Command.start(writer).awaitSuccess()).doesNotContain("LD_PRELOAD");
        pack(dir, archive);
        pack(beside, backup);
    }

    @Test
    void keepTheExamplesJar() throws IOException {
        Files.copy(
                Installation.current().home().resolve("apps/weft-kestrel.jar"),
                newFixture("kestrel-" + release + ".jar"));
    }

    private static void pack(Path dir, Path archive) throws InterruptedException {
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
