package dev.weft.tests.operations;

import dev.weft.config.ClusterConfig;
import dev.weft.local.Installation;
import dev.weft.local.Role;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A running {@code weft console}, and requests to it. */
record Web(Command process, String url, String token) implements AutoCloseable {
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    record Answer(int status, String text) {
        JsonNode json() {
            return JsonMapper.shared().readTree(text);
        }

        String field(String name) {
            return json().path(name).asString();
        }
    }

    static Web start(TestCluster cluster, String... options) throws InterruptedException {
        return start(cluster, List.of(), options);
    }

    static Web start(TestCluster cluster, List<String> jvmOptions, String... options) throws InterruptedException {
        return start(cluster, List.of(TestCluster.APP), jvmOptions, options);
    }

    static Web startWith(TestCluster cluster, Path... app) throws InterruptedException {
        return start(cluster, List.of(app), List.of());
    }

    static Web start(TestCluster cluster, List<Path> app, List<String> jvmOptions, String... options)
            throws InterruptedException {
        return launch(cluster, command(cluster, app, jvmOptions, options));
    }

    static ProcessBuilder command(TestCluster cluster, List<Path> app, List<String> jvmOptions, String... options) {
        List<String> args = new ArrayList<>(List.of("console", "--dir=" + cluster.dir()));
        app.forEach(jar -> args.add("--app=" + jar));
        args.addAll(options.length == 0 ? List.of("--listen=127.0.0.1:0") : List.of(options));
        return Installation.current().command(Role.CONSOLE, jvmOptions, args);
    }

    static Web launch(TestCluster cluster, ProcessBuilder console) throws InterruptedException {
        Command process = Command.start(console);
        String line = process.awaitLine("; open ");
        return new Web(
                process,
                line.substring(line.lastIndexOf(' ') + 1),
                ClusterConfig.loadHttpTokens(cluster.dir()).operator());
    }

    Web withToken(String other) {
        return new Web(process, url, other);
    }

    Answer get(String path) throws IOException, InterruptedException {
        return send(request(path));
    }

    Answer post(String path) throws IOException, InterruptedException {
        return send(request(path).POST(HttpRequest.BodyPublishers.noBody()));
    }

    Answer post(String path, String body) throws IOException, InterruptedException {
        return send(request(path).POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    /** The body of a request for that call. */
    static String callOf(Class<?> type, String key, String method, Object... arguments) {
        return JsonMapper.shared()
                .writeValueAsString(Map.of("class", type.getName(), "key", key, "method", method, "args", arguments));
    }

    /** Runs a call that is safe to repeat, and tries again while the cluster cannot serve it. */
    Answer run(String body) throws Exception {
        return Await.until(
                () -> post("v1/run", body),
                answer -> answer.status() != 503 && !answer.text().startsWith("{\"state\":\"failed\""));
    }

    Answer call(String idempotencyKey, int waitSeconds, String body) throws IOException, InterruptedException {
        return postWithKey("v1/calls?wait=" + waitSeconds, idempotencyKey, body);
    }

    Answer postWithKey(String path, String idempotencyKey, String body) throws IOException, InterruptedException {
        return send(request(path)
                .header("Idempotency-Key", idempotencyKey)
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    private HttpRequest.Builder request(String path) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path));
        return token.isEmpty() ? request : request.header("Authorization", "Bearer " + token);
    }

    private static Answer send(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<String> response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
        return new Answer(response.statusCode(), response.body());
    }

    @Override
    public void close() {
        process.close();
    }
}
