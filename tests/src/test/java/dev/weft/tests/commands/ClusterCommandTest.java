package dev.weft.tests.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import dev.weft.config.ClusterConfig;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.local.os.Folders;
import dev.weft.model.Address;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandTest {
    @TempDir
    Path parent;

    @AfterEach
    void stopAll() throws IOException {
        try (Stream<Path> dirs = Files.list(parent)) {
            dirs.filter(LocalCluster::exists)
                    .forEach(dir -> LocalCluster.open(dir).close());
        }
    }

    private static void up(Path dir) throws InterruptedException {
        Command.weft("cluster", "up", "--dir", dir, "--nodes", 3, "--app", TestCluster.APP)
                .awaitSuccess();
    }

    private static JsonObject status(Path dir) throws InterruptedException {
        return JsonParser.parseString(Command.weft("cluster", "status", "--dir", dir, "--json")
                        .awaitSuccess())
                .getAsJsonObject();
    }

    private static Command note(Path dir, String text, int exitCode) {
        return Command.weft("run", "--dir", dir, "--app", TestCluster.APP, Note.class.getName(), text, exitCode);
    }

    private static List<Path> privateFolders(LocalCluster cluster) {
        return Stream.concat(
                        Stream.of(cluster.dir().resolve("logs"), cluster.dir().resolve("weft-app")),
                        cluster.processes().stream().map(LocalProcess::dataDir))
                .toList();
    }

    private static void assertPrivate(LocalCluster cluster) throws IOException {
        for (Path folder : privateFolders(cluster)) {
            assertThat(mode(folder)).as(folder.toString()).isEqualTo("rwx------");
        }
        assertThat(mode(cluster.process("node-1").dataDir().resolve("identity")))
                .isEqualTo("rw-------");
    }

    private static String mode(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }

    @Test
    void aFolderKeepsItsDataThroughAKillAStopAndACopy() throws Exception {
        Path dir = parent.resolve("a cluster");
        up(dir);
        JsonObject status = status(dir);
        assertThat(status.get("ready").getAsBoolean()).isTrue();
        assertThat(status.getAsJsonArray("processes"))
                .hasSize(6)
                .allSatisfy(process -> assertThat(process.getAsJsonObject().keySet())
                        .contains("name", "role", "pid", "alive", "address", "dataDir"));
        Command first = note(dir, "a", 7);
        assertThat(first.awaitExit()).isEqualTo(7);
        assertThat(first.output()).isEqualTo("note=a");

        LocalCluster cluster = LocalCluster.open(dir);
        assertPrivate(cluster);
        cluster.kill("node-2");
        assertThat(cluster.ready()).isFalse();
        Command.weft("cluster", "start", "node-2", "--dir", dir).awaitSuccess();
        cluster.awaitReady(Command.PATIENCE);

        Command.weft("cluster", "down", "--dir", dir).awaitSuccess();
        assertThat(cluster.processes()).noneMatch(LocalProcess::alive);
        assertThat(status(dir).get("ready").getAsBoolean()).isFalse();
        Path copy = parent.resolve("copy");
        Folders.copy(dir, copy);
        // An earlier release left its folders open.
        for (Path folder : privateFolders(cluster)) {
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
        }

        // The copy gets ports and keys of its own, though the original's are free.
        Command early = Command.weft("status", "--dir", copy);
        assertThat(early.awaitExit()).isEqualTo(1);
        assertThat(early.output()).contains("is a copy");
        assertThat(status(copy).get("ready").getAsBoolean()).isFalse();
        ClusterConfig original = cluster.config();
        up(copy);
        up(dir);
        assertPrivate(cluster);
        assertThat(ClusterConfig.load(copy).controllers()).doesNotContainAnyElementsOf(original.controllers());
        assertThat(Files.mismatch(dir.resolve("cluster.secret"), copy.resolve("cluster.secret")))
                .isNotNegative();
        assertThat(note(dir, "b", 0).awaitSuccess()).isEqualTo("note=ab");
        assertThat(note(copy, "c", 0).awaitSuccess()).isEqualTo("note=ac");
        Command.weft("cluster", "down", "--dir", copy).awaitSuccess();
        assertThat(cluster.processes()).allMatch(LocalProcess::alive);

        // A folder whose ports are taken gets new ones, and keeps its data.
        Address taken = ClusterConfig.load(copy).controllers().getFirst();
        try (var _ = new ServerSocket(taken.port(), 1, InetAddress.ofLiteral(taken.host()))) {
            up(copy);
        }
        assertThat(note(copy, "d", 0).awaitSuccess()).isEqualTo("note=acd");
    }
}
