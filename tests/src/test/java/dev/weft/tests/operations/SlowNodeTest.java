package dev.weft.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One node stands still for 300 ms in each 520, under short calls. Every tool must single it out. */
class SlowNodeTest {
    private static final Path APP = TestApps.of(SlowNodeTest.class);
    private static final String SLOW = "node-2";

    /** It lets the process run, and ends, once its input does. */
    private static final String STUTTER = """
            while kill -STOP "$0"; do
              read -t 0.3; kill -CONT "$0"; read -t 0.22
              (($? > 128)) || exit 0
            done""";

    private static TestCluster cluster;
    private static Web web;
    private static Process stutter;

    @Shared
    static class Tally {
        private long count;

        synchronized long add() {
            return ++count;
        }
    }

    static final class Traffic {
        private Traffic() {}

        public static void main(String[] args) throws InterruptedException {
            for (int i = 0; ; i++) {
                try {
                    Weft.get(Tally.class, "t" + i % 100).add();
                } catch (ThreadFailedError e) {
                    System.out.println(e); // a crowded machine may draw a stop out
                }
                Thread.sleep(20);
            }
        }
    }

    @BeforeAll
    static void start() throws Exception {
        cluster = TestCluster.start("SlowNodeTest", ClusterSpec.of(3, List.of(APP)));
        web = Web.startWith(cluster, APP);
        cluster.run(Traffic.class);
        stutter = new ProcessBuilder(
                        "bash",
                        "-c",
                        STUTTER,
                        "" + cluster.local().process(SLOW).pid())
                .start();
        Await.until(
                () -> named(web.get("v1/overview").json().get("members")),
                node -> node.path("slow").asBoolean(false)
                        && node.path("serves").asInt(-1) == 0);
    }

    @AfterAll
    static void stop() throws Exception {
        try (var _ = cluster;
                var _ = web) {
            if (stutter != null) {
                stutter.getOutputStream().close();
                stutter.waitFor();
            }
        }
    }

    private static JsonNode named(JsonNode rows) {
        return rows.valueStream()
                .filter(row -> row.get("name").asString().equals(SLOW))
                .findFirst()
                .orElse(JsonMapper.shared().missingNode());
    }

    private static String weft(Object... args) throws InterruptedException {
        Command command = Command.weft(args);
        command.awaitExit();
        return command.output();
    }

    private static JsonNode json(String output) {
        return JsonMapper.shared().readTree(output.substring(output.indexOf('{')));
    }

    @Test
    void bothStatusesAndTheMetricsNameIt() throws Exception {
        Await.until(
                () -> named(
                        json(weft("status", "--json", "--dir", cluster.dir())).get("members")),
                node -> node.path("slow").asBoolean(false));
        Await.until(
                () -> named(json(weft("cluster", "status", "--json", "--dir", cluster.dir()))
                        .get("processes")),
                node -> node.path("slow").asBoolean(false));
        assertThat(web.get("metrics").text())
                .contains(
                        "weft_slow{member=\"node-2\",role=\"node\"} 1", "weft_slow{member=\"node-1\",role=\"node\"} 0");
    }

    @Test
    void itsCallersSeeWhatItsOwnTimesHide() throws Exception {
        Await.until(
                () -> web.get("v1/slow?by=node").json().at("/nodes/0"),
                first -> first.path("name").asString("").equals(SLOW)
                        && first.at("/times/unreadMillis").asDouble(0) > 40
                        && first.at("/times/stalledPercent").asInt(0) > 30);
        assertThat(weft("slow", "--by", "node", "--dir", cluster.dir())).containsPattern("node-2 +machine-2 +slow +0 ");
    }

    @Test
    void thePageSinglesItOut() throws Exception {
        try (Page page = Page.launch()) {
            page.open(web);
            page.signIn(web.token());
            page.awaitText("trouble", "Slow, so other nodes serve their shards: node-2.");
            page.awaitText("health", "degraded");
            Await.until(() -> page.text("members"), shown -> shown.matches("(?s).*node-1\\s+up.*node-2\\s+slow.*"));
        }
    }
}
