package dev.weft.bench.operations;

import dev.weft.bench.operations.app.Archive;
import dev.weft.local.ClusterSpec;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.local.UserError;
import dev.weft.local.os.Folders;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Three nodes that each keep ten times as much as their memory holds, beside a few live objects. */
final class ColdData {
    private static final int HEAP_MEGABYTES = 192;
    private static final int SHIPMENTS = (int) (10 * ((2L * HEAP_MEGABYTES) << 20) / Archive.BYTES);
    private static final Duration READY_LIMIT = Duration.ofMinutes(10);

    private ColdData() {}

    static ClusterSpec spec() {
        return Lab.spec(3)
                .withJvmOptions(
                        List.of("-Xmx" + HEAP_MEGABYTES + "m", "-XX:MaxDirectMemorySize=" + HEAP_MEGABYTES + "m"));
    }

    static void run(LocalCluster cluster) throws IOException, InterruptedException {
        try (Client client = new Client(cluster)) {
            client.ask("busy-plans 12");
            plans(client, "live plans, before");
            Lab.time("filing " + SHIPMENTS, () -> client.ask("file " + SHIPMENTS));
            plans(client, "live plans, after");
            Lab.print("keys of 10 objects", client.ask("keys"));
            for (int round = 0; round < 3; round++) {
                dropFromPageCache(cluster);
                Lab.print("cold call", client.ask("cold-calls " + SHIPMENTS));
            }
        }
        cluster.kill("node-1");
        startAgain(cluster, "ready after a kill");
        cluster.kill("node-2");
        Folders.delete(cluster.process("node-2").dataDir());
        startAgain(cluster, "  after a lost disk");
        for (LocalProcess node : Lab.nodes(cluster)) {
            cluster.kill(node.name());
        }
        startAgain(cluster, "  after a kill of all");
        try (Client client = new Client(cluster)) {
            Lab.time("a scan that checks all", () -> client.ask("audit " + SHIPMENTS));
        }
    }

    private static void plans(Client client, String name) throws IOException {
        for (int round = 0; round < 3; round++) {
            Lab.print(name, client.ask("plans 6"));
        }
    }

    private static void startAgain(LocalCluster cluster, String name) throws IOException, InterruptedException {
        Lab.time(name, () -> {
            for (LocalProcess node : Lab.nodes(cluster)) {
                if (!node.alive()) {
                    cluster.start(node.name());
                }
            }
            cluster.awaitReady(READY_LIMIT);
        });
    }

    /** So that a cold call reads from the device. */
    private static void dropFromPageCache(LocalCluster cluster) throws IOException, InterruptedException {
        for (LocalProcess node : Lab.nodes(cluster)) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(node.dataDir(), "cold-*")) {
                for (Path file : files) {
                    Process dd = new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0").start();
                    if (dd.waitFor() != 0 && Files.exists(file)) {
                        throw new UserError("dd could not drop " + file + " from the page cache");
                    }
                }
            }
        }
    }
}
