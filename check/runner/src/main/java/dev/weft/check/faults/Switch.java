package dev.weft.check.faults;

import dev.weft.local.Undo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/**
 * A network namespace for each process, joined by a bridge that can drop packets. The bridge is in this process's own
 * namespace, whose traffic is never dropped.
 */
final class Switch {
    private static final String NETWORK = "10.213.";

    private final Path folder;
    private final List<String> hosts = new ArrayList<>();
    private final AtomicInteger filters = new AtomicInteger();

    Switch(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        Shell.run("ip", "link", "set", "lo", "up");
        // A bridge with no address of its own would take a port's, and change it as ports are added.
        Shell.run("ip", "link", "add", "hub", "address", "02:00:00:00:00:01", "type", "bridge");
        Shell.run("ip", "address", "add", NETWORK + "0.1/16", "dev", "hub");
        Shell.run("ip", "link", "set", "hub", "up");
    }

    /** The process's address. The first call plugs it in. */
    synchronized String host(String process) {
        boolean isNew = !hosts.contains(process);
        if (isNew) {
            hosts.add(process);
        }
        int number = hosts.indexOf(process);
        String host = NETWORK + (1 + number / 250) + "." + (1 + number % 250);
        if (isNew) {
            Path namespace = folder.resolve(process);
            Shell.run("touch", namespace);
            Shell.run("unshare", "--net=" + namespace, "ip", "link", "set", "lo", "up");
            Shell.run("ip", "link", "add", "port" + number, "type", "veth", "peer", "name", "eth0", "netns", namespace);
            Shell.run("ip", "link", "set", "port" + number, "master", "hub", "up");
            Shell.run("nsenter", "--net=" + namespace, "ip", "address", "add", host + "/16", "dev", "eth0");
            Shell.run("nsenter", "--net=" + namespace, "ip", "link", "set", "eth0", "up");
        }
        return host;
    }

    /** What to put before a command to run it as that process. */
    List<String> prefix(String process) {
        host(process);
        return List.of("nsenter", "--net=" + folder.resolve(process));
    }

    /** Drops this share of the packets from one group to the other, and back too if asked, until it is closed. */
    Undo drop(List<String> from, List<String> to, boolean bothWays, int percent) {
        String table = "bridge fault" + filters.incrementAndGet();
        Shell.run(
                "nft",
                "add table " + table + "; add chain " + table + " cut { type filter hook forward priority 0; }; "
                        + rule(table, from, to, percent) + (bothWays ? rule(table, to, from, percent) : ""));
        return new Undo(() -> Shell.run("nft", "delete table " + table));
    }

    /** Resets every connection that the process has. */
    void reset(String process) {
        Shell.run("nsenter", "--net=" + folder.resolve(process), "ss", "--kill", "--tcp", "state", "established");
    }

    synchronized void unplugAll() {
        hosts.forEach(process -> Shell.run("umount", folder.resolve(process)));
    }

    private String rule(String table, List<String> from, List<String> to, int percent) {
        return "add rule %s cut ip saddr %s ip daddr %s numgen random mod 100 <= %d drop; "
                .formatted(table, set(from), set(to), percent - 1);
    }

    private String set(List<String> processes) {
        return processes.stream().map(this::host).collect(Collectors.joining(", ", "{ ", " }"));
    }
}
