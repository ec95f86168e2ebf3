package dev.weft.tests.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.config.ClusterConfig;
import dev.weft.local.Installation;
import dev.weft.local.Role;
import dev.weft.local.Signals;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three real controllers carry a {@link Swarm} of a thousand busy nodes through faults. It needs eight cores and 10 GB. */
@Tag("long")
class SwarmTest {
    private static final int NODES = 1_000;
    private static final Duration SOON = Duration.ofSeconds(15);
    private static final Duration MINUTE = Duration.ofSeconds(60);
    private static final Pattern SENT = Pattern.compile("sent (\\d+) KB/s");

    private final List<Command> controllers = new ArrayList<>();
    private final List<String> addresses = new ArrayList<>();
    private Command swarm;
    private Admin admin;

    @TempDir
    private Path folder;

    @AfterEach
    void stop() {
        controllers.forEach(Command::close);
        if (swarm != null) {
            swarm.close();
            admin.close();
        }
    }

    @Test
    void noFaultEvictsAHealthyMemberAndTheLossOfEveryLeaseIsOverInAMinute() throws Exception {
        start();
        awaitWell("the start", Duration.ofMinutes(2));
        assertThat(status().evictions()).isEmpty();

        admin.awaitReady(MINUTE);
        awaitWell("it was ready", SOON);
        long epoch = figure("epoch");
        Thread.sleep(12_000);
        assertThat(figure("epoch"))
                .as(() -> "saves and rates make no epoch:\n" + tail(swarm, 80))
                .isEqualTo(epoch);
        for (Command controller : controllers) {
            assertThat(lastNumber(SENT, controller.output())).as("KB/s at rest").isLessThan(NODES / 2);
        }

        askForTheStatusFromEachMachine();

        swarm.send("silence");
        Thread.sleep(1_000);
        awaitWell("four silent nodes", SOON);

        int leader = status().leader();
        controllers.get(leader).close();
        swarm.send("silence");
        Thread.sleep(1_000);
        awaitWell("the leader's death and four more", SOON);
        controllers.set(leader, startController(leader));
        admin.await(now -> now.controllers().stream().allMatch(ClusterStatus.ControllerInfo::caughtUp), MINUTE);
        assertThat(figure("lapses")).isZero();

        freeze(controllers, 5_000);
        awaitWell("a pause of all controllers", SOON);
        assertThat(figure("expelled")).isZero();
        assertThat(status().evictions()).hasSize(8);

        long fence = figure("fence");
        signal("STOP", List.of(swarm));
        admin.await(now -> now.members().isEmpty(), MINUTE);
        signal("CONT", List.of(swarm));
        while (figure("fence") == fence) {
            Thread.sleep(100);
        }
        awaitWell("the loss of every lease", MINUTE);
        assertThat(figure("expelled")).as("each joins again once").isEqualTo(NODES - 8);
        assertThat(controllers).allSatisfy(each -> assertThat(each.output()).doesNotContain("Handed over"));
    }

    /** As when the metrics of all machines are read at once. */
    private void askForTheStatusFromEachMachine() {
        try (var machines = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int machine = 0; machine < NODES / 4; machine++) {
                machines.execute(this::status);
            }
        }
    }

    private void start() throws IOException, InterruptedException {
        for (int index = 0; index < 3; index++) {
            try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                addresses.add("127.0.0.1:" + free.getLocalPort());
            }
        }
        Command.weft("init", "--dir", cluster(), "--nodes", NODES, "--controllers", String.join(",", addresses))
                .awaitSuccess();
        for (int index = 0; index < 3; index++) {
            controllers.add(startController(index));
        }
        Path home = Installation.current().home();
        List<String> options = List.of(
                "@" + home.resolve("conf/common.options"),
                "-Xms8g",
                "-Xmx8g",
                "-Xmn2g",
                "-XX:+UseParallelGC",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "-cp",
                Programs.classPath(TestCluster.APP, home.resolve("lib/*")));
        swarm = Programs.java(options, Swarm.class.getName(), cluster().toString(), "127.0.0.1", "0", "" + NODES);
        admin = Admin.connect(ClusterConfig.load(cluster()));
        swarm.awaitLine("epoch=");
    }

    private Path cluster() {
        return folder.resolve("cluster");
    }

    private Command startController(int index) {
        List<String> words =
                List.of("controller", "--dir=" + cluster(), "--listen=" + addresses.get(index), "--machine=c" + index);
        return Command.start(Installation.current().command(Role.CONTROLLER, List.of(), words));
    }

    private static void freeze(List<Command> processes, long millis) throws InterruptedException {
        signal("STOP", processes);
        Thread.sleep(millis);
        signal("CONT", processes);
    }

    private static void signal(String name, List<Command> processes) {
        processes.forEach(each -> Signals.send(name, each.process().pid()));
    }

    private ClusterStatus status() {
        return admin.status(MINUTE);
    }

    private void awaitWell(String after, Duration limit) throws InterruptedException {
        long start = System.nanoTime();
        while (!swarm.output().endsWith(" well")) {
            assertThat(Duration.ofNanos(System.nanoTime() - start))
                    .as(() -> "the time since " + after + ":\n" + tail(swarm, 20)
                            + controllers.stream().map(each -> tail(each, 20)).toList())
                    .isLessThan(limit);
            Thread.sleep(100);
        }
        IO.println("Well " + (System.nanoTime() - start) / 1_000_000 + " ms after " + after);
    }

    private static String tail(Command process, int count) {
        List<String> lines = process.output().lines().toList();
        return lines.stream().skip(Math.max(0, lines.size() - count)).collect(Collectors.joining("\n", "", "\n"));
    }

    private long figure(String name) {
        return lastNumber(Pattern.compile(name + "=(\\d+)"), swarm.output());
    }

    private static long lastNumber(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        return Long.parseLong(matcher.results().toList().getLast().group(1));
    }
}
