package dev.weft.tests.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.Installation;
import dev.weft.local.Ports;
import dev.weft.local.Role;
import dev.weft.local.Signals;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Promises;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sets up a cluster as the manual does, with loopback addresses for machines. */
class MachineCommandTest {
    @TempDir
    Path dir;

    private final List<Command> machines = new ArrayList<>();
    private final Ports ports = new Ports();

    /** The same on every machine, as behind a firewall. */
    private final int logPort = ports.reserveAny();

    private final int monitorPort = ports.reserveAny();

    @AfterEach
    void stopAll() {
        machines.forEach(Command::close);
        ports.close();
    }

    /** Runs a command whose processes know only the hosts in {@link #names}. */
    private Command weft(Object... args) {
        List<String> words = Stream.of(args).map(String::valueOf).toList();
        ProcessBuilder command = Installation.current().command(Role.TOOL, List.of(), words);
        command.environment()
                .merge("WEFT_OPTS", "-Djdk.net.hosts.file=" + dir.resolve("hosts"), (old, more) -> old + " " + more);
        return Command.start(command);
    }

    private void names(int... numbers) throws IOException {
        Path draft = Files.write(
                dir.resolve("hosts.new"),
                IntStream.of(numbers)
                        .mapToObj(n -> "127.0.0." + n + " ctl-" + n)
                        .toList());
        Files.move(draft, dir.resolve("hosts"), StandardCopyOption.ATOMIC_MOVE);
    }

    private void startMachine(int number) {
        machines.add(weft(
                "machine",
                "--dir",
                dir,
                "--app",
                TestCluster.APP,
                "--nodes",
                1,
                "--host",
                "127.0.0." + number,
                "--name",
                "m" + number,
                "--log-port",
                logPort,
                "--monitor-port",
                monitorPort,
                "--drain-on-stop",
                120,
                "--port",
                ports.reserveAny()));
    }

    private HttpResponse<String> get(int machine, String path) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0." + machine + ":" + monitorPort + path))
                .header(
                        "Authorization",
                        "Bearer " + Files.readString(dir.resolve("http.token")).strip())
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }

    private void awaitAnswer(int machine, String path, int status) throws IOException, InterruptedException {
        for (long start = System.nanoTime(); get(machine, path).statusCode() != status; Thread.sleep(100)) {
            assertThat(Promises.since(start)).isLessThan(Command.PATIENCE);
        }
    }

    private String note(String text) throws InterruptedException {
        return weft("run", "--dir", dir, "--app", TestCluster.APP, Note.class.getName(), text)
                .awaitSuccess();
    }

    private String statusOnceReady() throws InterruptedException {
        return weft("status", "--dir", dir, "--wait", Command.PATIENCE.toSeconds())
                .awaitSuccess();
    }

    @Test
    void machinesServeRestartTheirNodesAndCanBeReplaced() throws Exception {
        String controllers = IntStream.rangeClosed(1, 3)
                .mapToObj(number -> "ctl-" + number + ":" + ports.reserveAny())
                .collect(Collectors.joining(","));
        weft("init", "--dir", dir, "--controllers", controllers, "--nodes", 3).awaitSuccess();
        // As with containers, a machine's name resolves only some time after it has started.
        names(2, 3);
        IntStream.rangeClosed(1, 3).forEach(this::startMachine);
        machines.getFirst().awaitLine("cannot find the host of the controller ctl-1");
        assertThat(get(1, "/healthz").statusCode()).isEqualTo(200);
        assertThat(get(1, "/readyz").statusCode()).isEqualTo(503);
        names(1, 2, 3);
        assertThat(statusOnceReady()).contains("m1-1", "m2-1", "m3-1", "leading");
        new Socket(InetAddress.ofLiteral("127.0.0.2"), logPort).close();
        assertThat(note("a")).isEqualTo("note=a");
        awaitAnswer(1, "/readyz", 200);
        assertThat(get(1, "/metrics").body())
                .contains("weft_member_up{member=\"m1-1\"")
                .doesNotContain("m2-1");

        Command second = machines.get(1);
        String started = second.awaitLine("m2-1 started as pid ");
        Signals.send("KILL", Long.parseLong(started.substring(started.lastIndexOf(' ') + 1)));
        second.awaitLine("m2-1 exited with code 137");
        startMachine(4);
        machines.get(3).awaitLine("Joined");
        statusOnceReady();

        weft("drain", "m1-1", "--dir", dir).awaitSuccess();
        assertThat(statusOnceReady()).containsPattern("m1-1 .* drained +0 +0");
        awaitAnswer(1, "/readyz/m1-1", 503);
        Command first = machines.getFirst();
        List<ProcessHandle> children = first.process().children().toList();
        first.process().toHandle().destroy();
        assertThat(first.awaitExit()).isZero();
        assertThat(children).hasSize(2).noneMatch(ProcessHandle::isAlive);
        assertThat(note("b")).isEqualTo("note=ab");

        // The stopped machine has lost its name, and nobody needs it to start.
        names(2, 3);
        startMachine(5);
        machines.getLast().awaitLine("Joined");
        assertThat(note("c")).isEqualTo("note=abc");

        Command last = machines.getLast();
        last.process().toHandle().destroy();
        assertThat(last.awaitSuccess()).contains("m5-1 has no threads now");
        // It comes back on a new disk, which knows nothing of the stop.
        Files.move(dir.resolve("data/m5-1"), dir.resolve("old-disk"));
        startMachine(5);
        machines.getLast().awaitLine("Joined");
        awaitAnswer(5, "/readyz/m5-1", 200);

        names(1, 2, 3);
        startMachine(1);
        machines.getLast().awaitLine("Joined");
        assertThat(statusOnceReady())
                .as("an operator's drain is not taken back")
                .containsPattern("m1-1 .* drained +0 +0");
    }
}
