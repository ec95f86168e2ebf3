package dev.weft.bench.operations;

import dev.weft.local.Installation;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.local.Role;
import dev.weft.local.UserError;
import dev.weft.model.Address;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;

/** Times each way to look at data. */
final class Data {
    private static final int PARCELS = 300_000;
    private static final String CURSOR = "\"cursor\":\"";
    private static final Pattern CUSTOMER = Pattern.compile("\"customer \\d+\"");

    private Data() {}

    static void run(LocalCluster cluster) throws Exception {
        try (Client client = new Client(cluster)) {
            client.ask("parcels " + PARCELS);
            Lab.print("scans of 300,000", client.ask("late-parcels " + PARCELS));
            Lab.print("  further ones", client.ask("late-parcels " + PARCELS));
            Lab.print("  beside them", client.ask("beside-scans " + PARCELS));
            Lab.time("a feed's first pass", () -> client.ask("follow-parcels " + PARCELS));
        }
        command(cluster, 1, "get", "app.Parcel[17]", "--json");
        command(cluster, PARCELS, "export", "app.Parcel", "--json");
        Lab.time("weft export --follow", () -> follow(cluster));
        Address console = cluster.startConsole().address();
        Lab.time("GET /v1/changes", () -> follow(console, token(cluster, "http.token")));
        backUpAndRestore(cluster);
        try (HttpLoad load = new HttpLoad(console, token(cluster, "dispatcher.token"), PARCELS)) {
            for (int round = 0; round < 5; round++) {
                Lab.print("HTTP reads that store nothing", load.rate() + " a second");
            }
        }
    }

    private static String token(LocalCluster cluster, String file) throws IOException {
        return Files.readString(cluster.dir().resolve(file)).strip();
    }

    private static void follow(LocalCluster cluster) throws InterruptedException {
        Process process = Lifetime.OWNED.start(cluster.tool("export", "app.Parcel", "--follow"));
        long lines = process.inputReader().lines().limit(PARCELS).count();
        process.destroyForcibly().waitFor();
        if (lines != PARCELS) {
            throw new UserError("weft export --follow ended after " + lines + " lines");
        }
    }

    private static void follow(Address console, String token) throws IOException, InterruptedException {
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            String cursor = "";
            for (long seen = 0; seen < PARCELS; ) {
                URI uri = URI.create("http://" + console + "/v1/changes/app.Parcel?wait=10&cursor=" + cursor);
                HttpRequest request = HttpRequest.newBuilder(uri)
                        .header("Authorization", "Bearer " + token)
                        .build();
                String body =
                        http.send(request, HttpResponse.BodyHandlers.ofString()).body();
                int end = body.lastIndexOf(CURSOR);
                if (end < 0) {
                    throw new UserError("wrong answer from /v1/changes: " + body);
                }
                seen += CUSTOMER.matcher(body).results().count();
                cursor = body.substring(end + CURSOR.length(), body.lastIndexOf('"'));
            }
        }
    }

    private static void backUpAndRestore(LocalCluster cluster) throws Exception {
        String file = cluster.dir().resolve("backup").toString();
        Lab.time("weft backup", () -> succeed(cluster.tool("backup", file)));
        Lab.on(Lab.spec(3), fresh -> {
            Lab.time("weft restore", () -> succeed(fresh.tool("restore", file)));
            try (Client client = new Client(fresh)) {
                client.ask("follow-parcels " + PARCELS);
            }
        });
    }

    private static void succeed(ProcessBuilder command) throws IOException, InterruptedException {
        Process process = command.redirectErrorStream(true).start();
        List<String> output = process.inputReader().lines().toList();
        if (process.waitFor() != 0) {
            throw new UserError(String.join("\n", output));
        }
    }

    private static void command(LocalCluster cluster, long lines, String name, String argument, String option)
            throws IOException, InterruptedException {
        long start = System.nanoTime();
        Process process = Installation.current()
                .command(Role.TOOL, List.of(), List.of(name, argument, option, "--dir=" + cluster.dir()))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (process.inputReader().lines().count() != lines || process.waitFor() != 0) {
            throw new UserError("wrong answer from weft " + name);
        }
        Lab.print("weft " + name, Lab.secondsSince(start));
    }
}
