package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import dev.weft.Weft;
import dev.weft.local.Installation;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.tests.commands.Note;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of a local cluster, as a user types them. */
class CommandLineTest {
    private static final int COUNTERS = 200;

    @TempDir
    Path folder;

    /** Adds to many counters, prints their sum, and exits with the given code. */
    public static final class Count {
        public static void main(String[] args) {
            long sum = 0;
            for (int i = 0; i < COUNTERS; i++) {
                sum += Weft.get(Box.class, "counter-" + i).add(1);
            }
            System.out.println("sum=" + sum);
            System.exit(Integer.parseInt(args[0]));
        }
    }

    @Test
    void aClusterKeepsEverythingThroughAKillAndThroughDownThenUp() throws Exception {
        Path dir = folder.resolve("my cluster, the first");
        try {
            succeed("cluster", "up", "--dir", dir, "--nodes", 3, "--app", TestCluster.APP);
            assertThat(status(dir).get("ready").getAsBoolean()).isTrue();
            assertThat(status(dir).getAsJsonArray("processes")).hasSize(6);
            Command count = count(dir, 7);
            assertThat(count.awaitExit()).isEqualTo(7);
            assertThat(count.output()).contains("sum=" + COUNTERS);

            assertHooksCallSharedObjects(dir);

            assertThat(fail("cluster", "start", "node-1", "--dir", dir)).contains("already running");
            LocalCluster.open(dir).kill("node-1");
            assertThat(status(dir).get("ready").getAsBoolean()).isFalse();
            succeed("cluster", "start", "node-1", "--dir", dir);
            assertThat(count(dir, 0).awaitSuccess()).contains("sum=" + 2 * COUNTERS);

            succeed("cluster", "down", "--dir", dir);
            assertThat(folder.toFile().list()).containsExactly(dir.getFileName().toString());
            assertThat(LocalCluster.open(dir).processes()).noneMatch(LocalProcess::alive);
            assertThat(fail("run", "--dir", dir, "--app", TestCluster.APP, Count.class.getName()))
                    .contains("weft cluster up");
            succeed("cluster", "up", "--dir", dir, "--nodes", 3, "--app", TestCluster.APP);
            assertThat(count(dir, 0).awaitSuccess()).contains("sum=" + 3 * COUNTERS);
        } finally {
            succeed("cluster", "down", "--dir", dir);
        }
    }

    private static void assertHooksCallSharedObjects(Path dir) throws InterruptedException {
        Map<String, Integer> exitCodes = Map.of("return", 0, "exit", 7, "signal", 143);
        Map<String, Command> programs = new HashMap<>();
        for (String end : exitCodes.keySet()) {
            programs.put(
                    end,
                    Command.weft("run", "--dir", dir, "--app", TestCluster.APP, Note.LastWords.class.getName(), end));
        }
        programs.get("signal").awaitLine("running");
        programs.get("signal").process().toHandle().destroy();
        for (String end : exitCodes.keySet()) {
            assertThat(programs.get(end).awaitExit()).as(end).isEqualTo(exitCodes.get(end));
            assertThat(programs.get(end).output()).as(end).contains("goodbye").doesNotContain("Error");
        }
    }

    @Test
    void mistakesAreExplained() throws Exception {
        Path app = TestCluster.APP;
        assertThat(fail("cluster", "up", "--dir", folder, "--nodes", 3, "--app", "missing.jar"))
                .contains("missing.jar");
        assertThat(fail("cluster", "up", "--dir", folder, "--nodes", 0, "--app", app))
                .contains("--nodes");
        assertThat(fail("cluster", "status", "--dir", folder)).contains("weft cluster up");
        assertThat(fail("run", "--single", "--app", app, "no.Such")).contains("no.Such");
        assertThat(fail("check", "--faults", "meteor")).contains("meteor", "power-cut");
        assertThat(fail("check", "--faults", "isolate")).contains("--root");
        assertThat(fail("check", "judge", folder)).contains("record of one check");
        try (TestCluster cluster = TestCluster.start("mistakes", 1)) {
            assertThat(fail(
                            "run",
                            "--dir",
                            cluster.dir(),
                            "--app",
                            app,
                            "--app",
                            otherCode(),
                            Count.class.getName(),
                            0))
                    .contains("application code");
            cluster.local().kill("controller-1");
            int port = cluster.local().process("controller-1").address().port();
            try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                assertThat(fail("cluster", "start", "controller-1", "--dir", cluster.dir()))
                        .contains(port + " is in use");
            }
        }
    }

    @Test
    void theLauncherRefusesAJdkThatCanLeaveThreadsParked() throws Exception {
        Path script = TestCluster.APP.resolve("../../../bin/common.sh").normalize();
        Files.createSymbolicLink(Files.createDirectory(folder.resolve("bin")).resolve("java"), Path.of("/bin/true"));
        for (Map.Entry<String, Integer> jdk : Map.of(
                        "21.0.9", 1, "25", 1, "25.0.2", 1, "25.0.3", 0, "25.0.11", 0, "26", 1)
                .entrySet()) {
            Files.writeString(folder.resolve("release"), "JAVA_VERSION=\"" + jdk.getKey() + "\"\n");
            Command test = Command.start(new ProcessBuilder(
                    "bash", "-c", "source \"$0\"; is_suitable_jdk \"$1\"", script.toString(), folder.toString()));
            assertThat(test.awaitExit()).as(jdk.getKey()).isEqualTo(jdk.getValue());
        }
    }

    private static Path otherCode() {
        return Installation.current().app("weft-check-workload");
    }

    private static Command count(Path dir, int exitCode) {
        return Command.weft("run", "--dir", dir, "--app", TestCluster.APP, Count.class.getName(), exitCode);
    }

    private static JsonObject status(Path dir) throws InterruptedException {
        return JsonParser.parseString(succeed("cluster", "status", "--dir", dir, "--json"))
                .getAsJsonObject();
    }

    private static String succeed(Object... args) throws InterruptedException {
        return Command.weft(args).awaitSuccess();
    }

    private static String fail(Object... args) throws InterruptedException {
        Command command = Command.weft(args);
        assertThat(command.awaitExit()).as(command.output()).isNotZero();
        assertThat(command.output()).doesNotContain("\tat ");
        return command.output();
    }
}
