package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.config.ClusterConfig;
import dev.weft.local.ClusterSpec;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.local.os.Folders;
import dev.weft.loop.Loop;
import dev.weft.model.PatchedState;
import dev.weft.model.Ref;
import dev.weft.replication.DeletedKeys;
import dev.weft.store.Store;
import dev.weft.store.log.LogStore;
import dev.weft.tests.harness.Command;
import dev.weft.thread.change.SubmissionKeys;
import dev.weft.thread.change.TransactionKeys;
import dev.weft.thread.resident.LifeMark;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Leaves a cluster's folder and a backup with the {@link Archive}. IDs, outcomes and cursors expire within days, so {@link FixtureWriter} runs this
 * with a wall clock that is a century ahead.
 */
final class ArchiveWriter {
    private ArchiveWriter() {}

    /** The arguments are the cluster's folder, the application and the backup's file. */
    public static void main(String[] args) throws Exception {
        Path dir = Path.of(args[0]);
        ClusterSpec spec =
                ClusterSpec.of(3, List.of(Path.of(args[1]))).withJvmOptions(List.of("-XX:MaxDirectMemorySize=12m"));
        try (LocalCluster cluster = LocalCluster.up(dir, spec, Lifetime.OWNED, _ -> {})) {
            movePorter(cluster, 1);
            callDurably(dir, args[1]);
            Command.start(cluster.client("archive", Archive.Write.class.getName()))
                    .awaitSuccess();
            Command.weft("backup", args[2], "--dir", dir).awaitSuccess();
            try (Command runners = Command.start(cluster.client("runners", Runner.Write.class.getName()))) {
                runners.awaitLine("cut the power now");
                List<ProcessHandle> all = cluster.processes().stream()
                        .flatMap(process -> ProcessHandle.of(process.pid()).stream())
                        .toList();
                all.forEach(ProcessHandle::destroyForcibly);
                all.forEach(process -> process.onExit().join());
            }
            assertThat(kindsIn(cluster))
                    .contains("cold", "guest", "patched", "head", "page", "ID 1", "ID 2", "deletion", "life mark");
        }
    }

    /** The first trip makes the porter's life mark, and each later one reads it. */
    static void movePorter(LocalCluster cluster, int trip) throws InterruptedException {
        try (Command porter = Command.start(cluster.client("porter", Archive.Move.class.getName(), "" + trip))) {
            String node = porter.awaitLine(Archive.Move.WAITS).substring(Archive.Move.WAITS.length());
            Command.weft("drain", node, "--dir", cluster.dir()).awaitSuccess();
            porter.awaitSuccess();
            Command.weft("drain", "--cancel", node, "--dir", cluster.dir()).awaitSuccess();
            cluster.awaitReady(Command.PATIENCE);
        }
    }

    private static void callDurably(Path dir, String app) throws IOException, InterruptedException {
        try (Command console = Command.weft("console", "--dir", dir, "--app", app, "--listen=127.0.0.1:0");
                HttpClient http = HttpClient.newHttpClient()) {
            String line = console.awaitLine("; open ");
            String body = """
                    {"class": "%s", "key": "%s", "method": "pass", "args": ["a caller"], "durable": true}""".formatted(Archive.Door.class.getName(), Archive.DURABLE_CALL);
            HttpResponse<String> answer = http.send(
                    HttpRequest.newBuilder(URI.create(line.substring(line.lastIndexOf(' ') + 1) + "v1/calls"))
                            .header(
                                    "Authorization",
                                    "Bearer "
                                            + ClusterConfig.loadHttpTokens(dir).operator())
                            .header("Idempotency-Key", "durable")
                            .POST(HttpRequest.BodyPublishers.ofString(body))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            assertThat(answer.statusCode()).as(answer.body()).isEqualTo(202);
        }
    }

    /** What the nodes' folders hold. It reads copies of them, since to open one changes it. */
    private static Set<String> kindsIn(LocalCluster cluster) throws IOException {
        Set<String> kinds = new HashSet<>();
        for (LocalProcess node : cluster.processes().subList(3, 6)) {
            Path copy = Files.createTempDirectory("weft-fixture").resolve("data");
            Folders.copy(node.dataDir(), copy);
            try (LogStore store =
                    LogStore.open(new IdleLoop(), copy, cluster.config().id().toString(), node.name())) {
                kinds.add(store.coldUse().values() > 0 ? "cold" : "warm");
                for (int shard : store.shards()) {
                    Store.Copy values = store.copy(shard);
                    kinds.add(values.guests().bytes() > 0 ? "guest" : "no guest");
                    values.refs(new byte[0]).forEach(key -> kinds.add(kindOf(key, values.firstByte(key))));
                }
            } finally {
                Folders.delete(copy.getParent());
            }
        }
        return kinds;
    }

    private static String kindOf(Ref key, int format) {
        if (SubmissionKeys.isHead(key)) {
            return "head";
        } else if (SubmissionKeys.isPage(key)) {
            return "page";
        } else if (TransactionKeys.isId(key)) {
            return "ID " + format;
        } else if (DeletedKeys.isBlock(key)) {
            return "deletion";
        } else if (LifeMark.isOne(key)) {
            return "life mark";
        }
        return key.type().equals(Archive.Register.class.getName()) && format == PatchedState.FORMAT
                ? "patched"
                : "other";
    }

    /** A store that is only read needs no task to run. */
    private static final class IdleLoop implements Loop {
        @Override
        public Held lock() {
            return () -> {};
        }

        @Override
        public Thread newThread(Runnable body, Gate gate) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long nanoTime() {
            return 0;
        }

        @Override
        public void execute(Runnable task) {}

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            return () -> {};
        }

        @Override
        public void atBatchEnd(Runnable task) {}
    }
}
