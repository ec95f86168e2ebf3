package dev.weft.check.faults;

import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.local.UserError;
import dev.weft.membership.client.Admin;
import dev.weft.placement.DrainRules;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Drains a check's nodes as an operator would. */
final class Drains implements AutoCloseable {
    private static final Duration LIMIT = Duration.ofMinutes(1);
    private static final Duration READY_LIMIT = Duration.ofMinutes(2);

    /** Some of the workload's frames cannot move, and follow each other for ever. So a drain mostly waits for this. */
    private static final String DEADLINE_SECONDS = "15";

    private static final Pattern FAILED = Pattern.compile("failed on \\S+: ([-0-9 ]+), which could not move");

    private final List<String> named = new ArrayList<>();
    private final LocalCluster cluster;
    private final String node;
    private final Admin admin;

    Drains(LocalCluster cluster, String node) {
        this.cluster = cluster;
        this.node = node;
        admin = Admin.connect(cluster.config());
    }

    /** Runs {@code weft drain} once the cluster is ready. False if that has no room for the node's copies. A drain that fails ends the check. */
    boolean empty() throws IOException, InterruptedException {
        cluster.awaitReady(READY_LIMIT);
        String whyNot = DrainRules.whyNot(admin.view(LIMIT).shards(), List.of(node));
        if (whyNot != null) {
            System.err.println(node + " is not drained, since " + whyNot);
            return false;
        }
        Process tool = Lifetime.OWNED.start(
                cluster.tool("drain", "--deadline", DEADLINE_SECONDS, node).redirectErrorStream(true));
        try (InputStream output = tool.getInputStream()) {
            String text = new String(output.readAllBytes(), StandardCharsets.UTF_8).strip();
            FAILED.matcher(text).results().forEach(line -> named.add(line.group(1)));
            text.lines().filter(line -> line.contains("cannot move")).forEach(System.err::println);
            if (tool.waitFor() != 0) {
                throw new UserError("the drain of " + node + " has failed: " + text);
            }
            return true;
        }
    }

    /** The IDs of the threads that the command has said it failed, since they could not move. Spaces are between them. */
    String named() {
        return String.join(" ", named);
    }

    /** Returns as the first shards begin to move. */
    void begin() {
        admin.drain(node, LIMIT);
    }

    /** Takes the drain back. */
    @Override
    public void close() {
        try (admin) {
            admin.undrain(node, LIMIT);
        }
    }
}
