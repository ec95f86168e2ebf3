package dev.weft.tests.telemetry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Weft;
import dev.weft.config.ClusterConfig;
import dev.weft.local.ClusterSpec;
import dev.weft.local.Installation;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import dev.weft.tests.manual.TracedPlan;
import dev.weft.tests.telemetry.Collector.Span;
import java.io.File;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class TelemetryTest {
    /** The module, the SDK with its OTLP exporter, SLF4J and Logback are the application's own jars. */
    private static final List<Path> APP = Stream.concat(
                    Stream.of(
                            TestCluster.APP,
                            Installation.current().app("weft-telemetry"),
                            TestCluster.APP.resolveSibling("logback/logback-classic.jar"),
                            TestCluster.APP.resolveSibling("logback/logback-core.jar")),
                    Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                            .map(Path::of)
                            .filter(jar -> jar.getFileName()
                                    .toString()
                                    .matches("(opentelemetry-(?!proto)|okhttp|okio|kotlin-stdlib|slf4j-api).*")))
            .toList();

    @AutoClose
    private static Collector collector;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws Exception {
        collector = new Collector();
        List<String> options = List.of("-D" + Sdk.COLLECTOR + "=" + collector.url());
        cluster = TestCluster.start("TelemetryTest", ClusterSpec.of(5, APP).withJvmOptions(options));
    }

    @Test
    void contextFollowsAThreadAndOneTraceShowsItsHopsOnFiveNodes() throws Exception {
        try (Command client = cluster.run(Plans.class)) {
            assertThat(client.awaitSuccess())
                    .containsOnlyOnce("its entry mdc:large was not sent")
                    .doesNotContain("telemetry failed");
            assertIsRoute(trace(client, "route "));

            List<Span> queue = collector.await(trace(client, "queue "), 4);
            assertThat(queue)
                    .filteredOn(span -> span.name().equals("Stop.look"))
                    .singleElement()
                    .satisfies(
                            span -> assertThat(Long.parseLong(span.attributes().get("weft.lock_wait_ms")))
                                    .isBetween(1L, span.millis() + 100));
            assertThat(queue).filteredOn(Span::failed).extracting(Span::name).containsExactly("Stop.run");
            assertThat(collector.all())
                    .as("Weft begins no trace of its own")
                    .filteredOn(span -> span.attributes().containsKey("weft.node"))
                    .noneMatch(span -> span.parent().isEmpty());
        }
    }

    @Test
    void anEmbeddedClientTracesWithAnSdkThatConfiguresItself() throws Exception {
        ProcessBuilder java = embedded(Plans.class, APP);
        java.environment().put("OTEL_JAVA_GLOBAL_AUTOCONFIGURE_ENABLED", "true");
        java.environment().put("OTEL_EXPORTER_OTLP_PROTOCOL", "http/protobuf");
        java.environment().put("OTEL_EXPORTER_OTLP_ENDPOINT", collector.url());
        java.environment().put("OTEL_RESOURCE_ATTRIBUTES", "process=embedded");
        java.environment().put("OTEL_METRICS_EXPORTER", "none");
        java.environment().put("OTEL_LOGS_EXPORTER", "none");
        try (Command client = Command.start(java)) {
            client.awaitSuccess();
            assertIsRoute(trace(client, "route "));
        }
    }

    @Test
    void theManualsExamplesTraceAPlan() throws Exception {
        try (Command client = Command.start(embedded(TracedPlan.class, APP))) {
            assertThat(client.awaitSuccess().lines())
                    .contains("unlocked 17 in the caller's trace", "locked 17 in the caller's trace");
        }
    }

    @Test
    void aCallOverHttpContinuesItsCallersTrace() throws Exception {
        String trace = "0af7651916cd43dd8448eb211c80319c";
        List<Object> args = new ArrayList<>(List.of("console", "--dir", cluster.dir(), "--listen=127.0.0.1:0"));
        APP.forEach(jar -> args.add("--app=" + jar));
        try (Command console = Command.weft(args.toArray());
                HttpClient http = HttpClient.newHttpClient()) {
            String line = console.awaitLine("; open ");
            URI calls = URI.create(line.substring(line.lastIndexOf(' ') + 1) + "v1/calls?wait=60");
            String token = ClusterConfig.loadHttpTokens(cluster.dir()).operator();
            String body = "{\"class\":\"%s\",\"key\":\"http\",\"method\":\"describe\"}".formatted(Stop.class.getName());
            HttpRequest.Builder request = HttpRequest.newBuilder(calls)
                    .header("Authorization", "Bearer " + token)
                    .POST(HttpRequest.BodyPublishers.ofString(body));
            HttpRequest traced = request.copy()
                    .header("Idempotency-Key", "traced")
                    .header("traceparent", "00-" + trace + "-b7ad6b7169203331-01")
                    .header("baggage", "tenant=acme")
                    .build();
            HttpRequest garbled = request.header("Idempotency-Key", "garbled")
                    .header("traceparent", "nonsense")
                    .build();

            assertThat(http.send(traced, BodyHandlers.ofString()).body()).contains("succeeded", trace, "acme");
            assertThat(http.send(garbled, BodyHandlers.ofString()).body())
                    .contains("succeeded")
                    .doesNotContain(trace, "acme");
            assertThat(collector.await(trace, 3)).extracting(Span::name).contains("Stop.describe");
        }
    }

    @Test
    void aClientWithoutTheModulePassesNothingFromOneCallToTheNext() throws Exception {
        List<Path> jars =
                APP.stream().filter(jar -> !jar.endsWith("weft-telemetry.jar")).toList();
        try (Command client = Command.start(embedded(Plans.WithoutTheModule.class, jars))) {
            assertThat(client.awaitExit()).as(client::output).isZero();
        }
    }

    private static ProcessBuilder embedded(Class<?> main, List<Path> jars) {
        String classPath = Stream.concat(jars.stream(), Stream.of(TestCluster.locationOf(Weft.class)))
                .map(Path::toString)
                .collect(Collectors.joining(File.pathSeparator));
        return new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-javaagent:" + Installation.current().app("weft-agent"),
                "-cp",
                classPath,
                main.getName(),
                cluster.dir().toString());
    }

    private static String trace(Command client, String prefix) throws InterruptedException {
        return client.awaitLine(prefix).substring(prefix.length());
    }

    /** Each span is the only child of the one before. */
    private static void assertIsRoute(String trace) throws InterruptedException {
        List<Span> spans = collector.await(trace, 9);
        List<Span> chain = new ArrayList<>();
        for (String parent = "";
                chain.size() < spans.size();
                parent = chain.getLast().id()) {
            String wanted = parent;
            List<Span> children =
                    spans.stream().filter(span -> span.parent().equals(wanted)).toList();
            assertThat(children).as("children in %s", spans).hasSize(1);
            chain.add(children.getFirst());
        }
        assertThat(chain)
                .extracting(Span::name)
                .containsExactly(
                        "plan",
                        "Weft.start",
                        "Stop.visit",
                        "Stop.visit",
                        "Stop.visit",
                        "Stop.visit",
                        "Stop.visit",
                        "Stop.confirm",
                        "audit");
        List<Span> hops = chain.subList(2, 7);
        assertThat(hops).extracting(Span::process).doesNotHaveDuplicates();
        assertThat(hops)
                .extracting(span -> span.attributes().get("weft.node"))
                .containsExactlyInAnyOrder("node-1", "node-2", "node-3", "node-4", "node-5");
        Span callback = chain.get(7);
        assertThat(callback.process()).isEqualTo(hops.getFirst().process());
        assertThat(callback.attributes())
                .containsEntry("weft.key", hops.getFirst().attributes().get("weft.key"));
        assertThat(chain.get(1).attributes()).containsEntry("weft.thread.name", "plan-1");
        assertThat(chain.subList(1, 8).stream()
                        .map(span -> span.attributes().get("weft.thread.id"))
                        .distinct())
                .hasSize(1);
    }
}
