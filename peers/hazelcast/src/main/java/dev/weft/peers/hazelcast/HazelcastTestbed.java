package dev.weft.peers.hazelcast;

import dev.weft.bench.Testbed;
import dev.weft.local.Lifetime;
import dev.weft.local.Ports;
import dev.weft.local.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Hazelcast members on loopback, each in its own JVM. */
final class HazelcastTestbed implements Testbed, AutoCloseable {
    /** The best settings found. The data is on the heap, so young collections must be small and frequent. */
    private static final List<String> JVM_OPTIONS = List.of(
            "-Xms2g",
            "-Xmx2g",
            "-XX:+AlwaysPreTouch",
            "-XX:+UseTransparentHugePages",
            "-XX:+UseG1GC",
            "-XX:ParallelGCThreads=4",
            "-XX:MaxGCPauseMillis=10",
            "-XX:MaxTenuringThreshold=1",
            "-XX:+UnlockExperimentalVMOptions",
            "-XX:G1NewSizePercent=2",
            "-Xlog:disable",
            "-Djdk.virtualThreadScheduler.parallelism=4",
            "-Djava.net.preferIPv4Stack=true",
            "--sun-misc-unsafe-memory-access=allow",
            "--add-opens=java.base/java.lang=ALL-UNNAMED",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "--add-opens=java.base/jdk.internal.ref=ALL-UNNAMED",
            "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
            "--add-opens=java.management/sun.management=ALL-UNNAMED",
            "--add-opens=jdk.management/com.sun.management.internal=ALL-UNNAMED");

    private final Path dir;
    private final Ports ports = new Ports();
    private final int firstPort = ports.reserveAny();
    private final List<Process> servers = new ArrayList<>();

    HazelcastTestbed(Path dir) {
        this.dir = dir;
    }

    /** Returns once all have joined the first. */
    void start(int nodes) throws IOException {
        // A private hosts file keeps name lookups on this machine.
        String hostName =
                Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).getFirst();
        Files.writeString(dir.resolve("hosts"), Ports.HOST + " localhost " + hostName + "\n");
        System.err.println("peer: starting " + nodes + " Hazelcast members");
        servers.add(startServer(firstPort));
        awaitJoined(servers.getFirst());
        while (servers.size() < nodes) {
            servers.add(startServer(ports.reserveAny()));
        }
        for (Process server : servers.subList(1, nodes)) {
            awaitJoined(server);
        }
    }

    private Process startServer(int port) {
        return Lifetime.OWNED.start(
                command(HazelcastServer.class, port).redirectError(ProcessBuilder.Redirect.INHERIT));
    }

    private static void awaitJoined(Process server) throws IOException {
        if (server.getInputStream().read() < 0) {
            throw new UserError("a Hazelcast member did not start; its last words are above");
        }
    }

    private ProcessBuilder command(Class<?> main, int port) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JVM_OPTIONS);
        command.add("-Djdk.net.hosts.file=" + dir.resolve("hosts"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
        command.addAll(List.of(dir.getFileName().toString(), "" + firstPort, "" + port));
        return new ProcessBuilder(command);
    }

    @Override
    public ProcessBuilder driver(String name) {
        return command(HazelcastPlanner.class, ports.reserveAny());
    }

    @Override
    public Map<String, Long> nodes() {
        return servers.stream().collect(Collectors.toMap(server -> "member-" + server.pid(), Process::pid));
    }

    @Override
    public void close() {
        servers.forEach(Process::destroyForcibly);
        servers.forEach(server -> server.onExit().join());
        ports.close();
    }
}
