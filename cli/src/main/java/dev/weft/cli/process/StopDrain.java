package dev.weft.cli.process;

import dev.weft.cli.common.Console;
import dev.weft.config.ClusterConfig;
import dev.weft.config.PrivateFiles;
import dev.weft.local.Installation;
import dev.weft.local.Lifetime;
import dev.weft.local.Role;
import dev.weft.membership.client.Admin;
import dev.weft.membership.client.AdminException;
import dev.weft.placement.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/**
 * Drains a machine's nodes before they stop, and takes them back at its next start. A note in its data folder names them. It is written
 * before the drain begins, and leaves out a node that an operator had drained.
 */
final class StopDrain {
    private static final Duration ANSWER_LIMIT = Duration.ofSeconds(5);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    private final Path dir;
    private final ClusterConfig config;
    private final Path note;
    private final List<String> nodes;

    /** Guarded by this, as the note is. */
    private boolean isStopping;

    StopDrain(Path dir, ClusterConfig config, Path note, List<String> nodes) {
        this.dir = dir;
        this.config = config;
        this.note = note;
        this.nodes = nodes;
    }

    /** Returns once the controllers have taken back the nodes that the last stop drained. One that no longer runs here stays drained. */
    void takeBack() throws IOException, InterruptedException {
        if (!Files.exists(note)) {
            return;
        }
        try (Admin admin = Admin.connect(config)) {
            while (!tryToTakeBack(admin)) {
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }

    private synchronized boolean tryToTakeBack(Admin admin) throws IOException {
        if (isStopping) {
            return true;
        }
        try {
            for (String node : noted()) {
                if (nodes.contains(node)) {
                    admin.undrain(node, ANSWER_LIMIT);
                    Console.say(node + " may hold objects again");
                }
            }
        } catch (AdminException _) {
            return false; // the cluster may be starting too
        }
        Files.delete(note);
        PrivateFiles.sync(note.resolveSibling("."));
        return true;
    }

    /** Returns within about that time, drained or not. Threads that are still on the nodes after half of it are failed. */
    synchronized void drain(Duration limit) {
        isStopping = true;
        long due = System.nanoTime() + limit.toNanos();
        try {
            List<String> known = writeNote();
            if (known.isEmpty()) {
                return;
            }
            Console.say("draining " + String.join(", ", known) + " before the stop");
            List<String> args = new ArrayList<>(
                    List.of("drain", "--dir=" + dir, "--deadline=" + Math.max(1, limit.toSeconds() / 2)));
            args.addAll(known);
            // A JVM that is ending can no longer join a cluster, so the command runs in one of its own.
            Process drain = Lifetime.OWNED.start(
                    Installation.current().command(Role.TOOL, List.of(), args).inheritIO());
            boolean hasEnded = drain.waitFor(Duration.ofNanos(due - System.nanoTime()));
            if (!hasEnded || drain.exitValue() != 0) {
                drain.destroyForcibly();
                Console.say("stopping without a full drain");
            }
        } catch (IOException | AdminException e) {
            Console.say("stopping without a drain: " + e.getMessage());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns this machine's nodes that the cluster knows. */
    private List<String> writeNote() throws IOException {
        List<Node> known;
        try (Admin admin = Admin.connect(config)) {
            known = admin.view(ANSWER_LIMIT).shards().nodes().stream()
                    .filter(node -> nodes.contains(node.name()))
                    .toList();
        }
        TreeSet<String> toTakeBack = new TreeSet<>(noted());
        known.stream().filter(node -> !node.draining()).forEach(node -> toTakeBack.add(node.name()));
        if (!toTakeBack.isEmpty()) {
            PrivateFiles.replace(note, String.join("\n", toTakeBack) + "\n");
        }
        return known.stream().map(Node::name).toList();
    }

    private List<String> noted() throws IOException {
        return Files.exists(note) ? Files.readAllLines(note) : List.of();
    }
}
