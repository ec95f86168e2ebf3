package dev.weft.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.local.os.ProcessStat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFolderTest {
    @TempDir
    Path dir;

    private static Roster roster(long pid, long startTicks) {
        return new Roster(
                0, null, 1, List.of(new Roster.Entry(Role.NODE, 1, Ports.HOST, 10_000, pid, startTicks, null)));
    }

    private static LocalProcess describe(Path folder, Roster roster) {
        return new ClusterFolder(folder).describe(roster, roster.entry("node-1"));
    }

    @Test
    void aProcessIsOursOnlyWithItsStartTimeAndInOurFolder() throws Exception {
        Path original = Files.createDirectory(dir.resolve("original"));
        Path copy = Files.createDirectory(dir.resolve("copy"));
        Process sleeper = Lifetime.OWNED.start(new ProcessBuilder("sleep", "600").directory(original.toFile()));
        try {
            long ticks = ProcessStat.of(sleeper.pid()).orElseThrow().startTicks();
            Roster roster = roster(sleeper.pid(), ticks);
            LocalProcess reusedPid = describe(original, roster(sleeper.pid(), ticks - 1));
            LocalProcess inCopy = describe(copy, roster);
            assertThat(List.of(reusedPid, inCopy)).noneMatch(LocalProcess::alive);
            reusedPid.kill();
            inCopy.kill();

            LocalProcess moved = describe(Files.move(original, dir.resolve("moved")), roster);
            assertThat(moved.alive()).isTrue();
            moved.terminate();
            assertThat(sleeper.waitFor())
                    .as("ended by SIGTERM, so not by the kills")
                    .isEqualTo(128 + 15);
            assertThat(moved.alive()).isFalse();
        } finally {
            sleeper.destroyForcibly();
        }
    }

    @Test
    void aNewClusterTakesOverNoFolderOfTheUsers() throws IOException {
        for (String name : List.of("config.draft", "config.new", "weft-app/1")) {
            Path cluster = Files.createTempDirectory(dir, "cluster");
            Path own = Files.writeString(
                    Files.createDirectories(cluster.resolve(name)).resolve("notes"), "mine");
            try (Ports ports = new Ports()) {
                ClusterSpec spec = ClusterSpec.of(1, List.of(Files.createTempDirectory(dir, "app")));
                assertThatThrownBy(new Preparation(new ClusterFolder(cluster), ports, spec)::run)
                        .hasMessageContaining("is in the way");
            }
            assertThat(own).hasContent("mine");
        }
    }

    @Test
    void aDamagedRosterIsRefused() throws IOException {
        ClusterFolder folder = new ClusterFolder(dir);
        folder.write(roster(1234, 5));
        assertThat(folder.read()).isEqualTo(roster(1234, 5));
        Path file = dir.resolve("local.json");
        Files.writeString(file, Files.readString(file).replace("1234", "1235"));
        assertThatThrownBy(folder::read).isInstanceOf(UserError.class).hasMessageContaining("checksum");
    }
}
