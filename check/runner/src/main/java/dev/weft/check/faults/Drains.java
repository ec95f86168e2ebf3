package dev.weft.check.faults;

import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.membership.client.Admin;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** Drains a check's nodes as an operator would. */
final class Drains implements AutoCloseable {
    private static final Duration LIMIT = Duration.ofMinutes(1);

    private final LocalCluster cluster;
    private final String node;
    private final Admin admin;

    Drains(LocalCluster cluster, String node) {
        this.cluster = cluster;
        this.node = node;
        admin = Admin.connect(cluster.config());
    }

    /** Runs {@code weft drain}. Returns whether the node may be stopped; a cluster that has no room for its copies refuses. */
    boolean empty() throws IOException, InterruptedException {
        Process tool = Lifetime.OWNED.start(cluster.tool("drain", node).redirectErrorStream(true));
        try (InputStream output = tool.getInputStream()) {
            String text = new String(output.readAllBytes(), StandardCharsets.UTF_8).strip();
            boolean isEmpty = tool.waitFor() == 0;
            if (!isEmpty) {
                System.err.println("the drain of " + node + " has failed: " + text);
            }
            return isEmpty;
        }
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
