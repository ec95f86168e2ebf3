package dev.weft.tests.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.Ports;
import dev.weft.local.Signals;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sets up a cluster as the manual does, with loopback addresses for machines. */
class MachineCommandTest {
    @TempDir
    Path dir;

    private final List<Command> machines = new ArrayList<>();
    private final Ports ports = new Ports();

    @AfterEach
    void stopAll() {
        machines.forEach(Command::close);
        ports.close();
    }

    private void startMachine(int number) {
        machines.add(Command.weft(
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
                "--port",
                ports.reserveAny()));
    }

    private String note(String text) throws InterruptedException {
        return Command.weft("run", "--dir", dir, "--app", TestCluster.APP, Note.class.getName(), text)
                .awaitSuccess();
    }

    private String statusOnceReady() throws InterruptedException {
        return Command.weft("status", "--dir", dir, "--wait", Command.PATIENCE.toSeconds())
                .awaitSuccess();
    }

    @Test
    void machinesServeRestartTheirNodesAndCanBeReplaced() throws Exception {
        String controllers = IntStream.rangeClosed(1, 3)
                .mapToObj(number -> "127.0.0." + number + ":" + ports.reserveAny())
                .collect(Collectors.joining(","));
        Command.weft("init", "--dir", dir, "--controllers", controllers, "--nodes", 3)
                .awaitSuccess();
        IntStream.rangeClosed(1, 3).forEach(this::startMachine);
        assertThat(statusOnceReady()).contains("m1-1", "m2-1", "m3-1", "leading");
        assertThat(note("a")).isEqualTo("note=a");

        Command second = machines.get(1);
        String started = second.awaitLine("m2-1 started as pid ");
        Signals.send("KILL", Long.parseLong(started.substring(started.lastIndexOf(' ') + 1)));
        second.awaitLine("m2-1 exited with code 137");
        startMachine(4);
        machines.get(3).awaitLine("Joined");
        statusOnceReady();

        Command.weft("drain", "m1-1", "--dir", dir).awaitSuccess();
        assertThat(statusOnceReady()).containsPattern("m1-1 .* drained +0 +0");
        Command first = machines.getFirst();
        List<ProcessHandle> children = first.process().children().toList();
        first.process().toHandle().destroy();
        assertThat(first.awaitExit()).isZero();
        assertThat(children).hasSize(2).noneMatch(ProcessHandle::isAlive);
        assertThat(note("b")).isEqualTo("note=ab");
    }
}
