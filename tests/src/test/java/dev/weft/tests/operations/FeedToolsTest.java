package dev.weft.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.config.ClusterConfig;
import dev.weft.local.ClusterSpec;
import dev.weft.local.os.Folders;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.Promises;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** {@code weft export --follow} and {@code /v1/changes}, and how long their cursors last. Neither has the application's classes. */
class FeedToolsTest {
    private static final String APP = """
            import dev.weft.*;

            public class App {
                @Shared HEAD {
                    FIELDS
                }

                public static void main(String[] args) {
                    for (String arg : args) {
                        if (arg.startsWith("-")) Weft.delete(NAME.class, arg.substring(1));
                        else { var one = Weft.get(NAME.class, arg); synchronized (one) { one.pallets++; } }
                    }
                }
            }
            """;

    @TempDir
    Path folder;

    private List<Path> app;
    private TestCluster cluster;

    private List<Path> compile(String name, String annotation, String fields) throws IOException {
        String source = APP.replace("HEAD", annotation + " static class NAME")
                .replace("NAME", name)
                .replace("FIELDS", fields);
        app = List.of(Programs.compile(Files.createTempDirectory(folder, name), "App", source));
        return app;
    }

    private TestCluster start(String name, int nodes) throws Exception {
        cluster = TestCluster.start(name, ClusterSpec.of(nodes, compile("Order", "", "int pallets; int note = 1;")));
        return cluster;
    }

    /** Adds a pallet to each key, or deletes one that follows a minus. */
    private void change(String... keys) throws InterruptedException {
        try (Command client = Command.start(cluster.local().client("writer", "App", keys))) {
            client.awaitSuccess();
        }
    }

    private Command weft(Object... words) {
        List<Object> all = new ArrayList<>(List.of(words));
        all.addAll(List.of("--dir", cluster.dir()));
        return Command.weft(all.toArray());
    }

    private Command follow(String type) {
        return weft("export", type, "--follow", "--cursor", folder.resolve("cursor"));
    }

    /** Asks until it has so many changes, and leaves the last cursor in the file. */
    private List<JsonNode> read(Web web, String type, int count) throws Exception {
        Path file = folder.resolve("cursor");
        List<JsonNode> changes = new ArrayList<>();
        while (changes.size() < count) {
            String cursor = Files.exists(file) ? Files.readString(file).strip() : "";
            Web.Answer answer = Await.until(
                    () -> changes.isEmpty()
                            ? web.get("v1/changes/" + type + "?wait=60&cursor=" + cursor)
                            : web.post("v1/changes/" + type + "?wait=60", cursor),
                    each -> each.status() != 503);
            assertThat(answer.json().path("changes")).as(answer.text()).isNotEmpty();
            answer.json().get("changes").forEach(changes::add);
            Files.writeString(file, answer.field("cursor"));
        }
        return changes;
    }

    private void assertRefused(Web web, String type, String cause) throws Exception {
        try (Command follower = follow(type)) {
            assertThat(follower.awaitExit()).isOne();
            assertThat(follower.output()).contains(cause);
        }
        String cursor = Files.readString(folder.resolve("cursor"));
        Web.Answer answer =
                Await.until(() -> web.post("v1/changes/" + type + "?wait=60", cursor), each -> each.status() != 503);
        assertThat(answer.status()).as(answer.text()).isEqualTo(410);
    }

    @Test
    void aCursorOutlastsItsReaderARestartAndEditsOfTheClassButNoRestore() throws Exception {
        try (TestCluster _ = start("FeedToolsTest-edits", 1);
                Web web = Web.startWith(cluster)) {
            change("a", "b\"", "c");
            assertThat(read(web, "Order", 3))
                    .extracting(change -> change.get("key").asString())
                    .containsExactlyInAnyOrder("a", "b\"", "c");
            String dispatcher = ClusterConfig.loadHttpTokens(cluster.dir()).dispatcher();
            assertThat(web.withToken(dispatcher).get("v1/changes/Order").status())
                    .isEqualTo(403);
            assertThat(web.get("v1/changes/Order?cursor=w1AAAA").status()).isEqualTo(410);
            assertThat(web.get("v1/changes/Nothing").status()).isEqualTo(400);

            change("-b\"");
            String before = Files.readString(folder.resolve("cursor"));
            try (Command follower = follow("Order")) {
                assertThat(follower.awaitLine("deleted"))
                        .matches("\\{\"class\":\"App\\$Order\",\"key\":\"b\\\\\"\",\"deleted\":true,\"version\":\\d+}");
                Await.until(() -> Files.readString(folder.resolve("cursor")).strip(), now -> !now.equals(before));
                assertThat(follower.output()).doesNotContain("pallets");
            }

            change("-c");
            cluster.restart(
                    compile("Load", "@RenamedFrom(\"App$Order\")", "int pallets; int note = 1; int added = 7;"));
            change("a");
            weft("backup", folder.resolve("backup")).awaitSuccess();
            assertThat(weft("restore", folder.resolve("backup")).awaitExit())
                    .as("a restore over objects")
                    .isOne();
            try (Command follower = follow("Load")) {
                assertThat(follower.awaitLine("\"key\":\"a\"")).contains("App$Load", "\"pallets\":2", "\"added\":7");
                assertThat(follower.awaitLine("\"key\":\"c\"")).contains("\"deleted\":true");
            }

            change("-a");
            weft("restore", folder.resolve("backup")).awaitSuccess();
            assertRefused(web, "Load", "a restore");
            Files.delete(folder.resolve("cursor"));
            assertThat(read(web, "Load", 1).getFirst().at("/state/pallets").asInt())
                    .isEqualTo(2);
        }
    }

    @Test
    void aCursorIsRefusedAfterALossOfData() throws Exception {
        try (TestCluster _ = start("FeedToolsTest-loss", 1);
                Web web = Web.startWith(cluster)) {
            change("kept");
            var _ = read(web, "Order", 1);
            Path disk = cluster.local().process("node-1").dataDir();
            cluster.local().stop("node-1");
            Folders.copy(disk, folder.resolve("old"));
            cluster.local().start("node-1");
            cluster.local().awaitReady(Command.PATIENCE);
            change("lost");
            var _ = read(web, "Order", 1);

            cluster.local().kill("node-1");
            Folders.delete(disk);
            Folders.copy(folder.resolve("old"), disk);
            cluster.local().start("node-1");
            // The loss can be accepted only once the node has told of it. Until then the reader waits.
            long start = System.nanoTime();
            try (Command waiting = follow("Order")) {
                while (waiting.process().isAlive()) {
                    weft("accept-data-loss", "--yes").awaitExit();
                    assertThat(Promises.since(start)).as(waiting.output()).isLessThan(Command.PATIENCE);
                }
            }
            assertRefused(web, "Order", "has lost saved data");
        }
    }
}
