package dev.weft.bench.operations;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Installation;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.local.UserError;
import dev.weft.local.os.ProcessStat;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** A feed of all of Kestrel's shipments. */
final class Feeds {
    private static final String READER = "dev.weft.bench.kestrel.FeedReader";
    private static final int PLANS_PER_SECOND = 7700;
    private static final int WINDOW_SECONDS = 8;

    private Feeds() {}

    private static List<Path> app() {
        return List.of(
                Installation.current().app("weft-kestrel"),
                Installation.current().app("weft-bench-kestrel"));
    }

    static void catchUp() throws Exception {
        for (int shipments : List.of(20_000, 2_000_000)) {
            Lab.on(ClusterSpec.of(3, app()), cluster -> {
                try (Client reader = new Client(cluster.client("reader", READER))) {
                    Lab.print("beside " + shipments + " shipments", reader.ask("catch-up " + shipments));
                }
            });
        }
    }

    static void besidePeak() throws Exception {
        // The ports of an owned cluster stay reserved, so a roll could not start its processes again.
        Lab.on(ClusterSpec.of(8, app()), Lifetime.DETACHED, cluster -> {
            Process load = startPeak(cluster);
            try (Client reader = new Client(cluster.client("reader", READER))) {
                reader.ask("follow 45");
                for (int round = 0; round < 3; round++) {
                    window(reader, "rest");
                    window(reader, "follow");
                }
                roll(cluster, reader);
                cluster.kill("node-1");
                Lab.print("after a kill", reader.ask("follow " + WINDOW_SECONDS));
                if (!load.isAlive()) {
                    throw new UserError("the load has ended too soon");
                }
                load.destroy();
                load.waitFor();
                Lab.print("at the end", reader.ask("compare"));
            }
        });
    }

    /** Returns once the objects are made. The load's own reports go to standard error. */
    private static Process startPeak(LocalCluster cluster) throws IOException {
        Process load = Lifetime.OWNED.start(cluster.tool("bench", "peak", "--rate=" + PLANS_PER_SECOND, "--seconds=900")
                .redirectErrorStream(true));
        BufferedReader output = load.inputReader();
        for (String line = ""; !line.contains("warm-up"); ) {
            line = output.readLine();
            if (line == null) {
                throw new UserError("the load did not begin");
            }
        }
        Thread.ofPlatform().daemon().start(() -> output.lines().forEach(System.err::println));
        return load;
    }

    /** The first seconds are not counted, since the reader catches up in those, or the nodes forget it. */
    private static void window(Client reader, String order) throws IOException {
        reader.ask(order + " 2");
        double before = cpuSeconds();
        long start = System.nanoTime();
        String figures = reader.ask(order + " " + WINDOW_SECONDS);
        double cores = (cpuSeconds() - before) * TimeUnit.SECONDS.toNanos(1) / (double) (System.nanoTime() - start);
        Lab.print("the reader " + order + "s", String.format(Locale.ROOT, "%.2f cores; %s", cores, figures));
    }

    /** Of the cluster, the load and the reader. */
    private static double cpuSeconds() {
        return ProcessHandle.current()
                .descendants()
                .flatMap(process -> ProcessStat.of(process.pid()).stream())
                .mapToDouble(ProcessStat::cpuSeconds)
                .sum();
    }

    private static void roll(LocalCluster cluster, Client reader) throws IOException, InterruptedException {
        long start = System.nanoTime();
        reader.ask("follow 1");
        Process roll = Lifetime.OWNED.start(
                cluster.tool("cluster", "roll", "--app=" + app().getFirst(), "--app=" + app().getLast())
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .redirectError(ProcessBuilder.Redirect.INHERIT));
        String figures;
        do {
            figures = reader.ask("follow-on 1");
        } while (!roll.waitFor(Duration.ZERO));
        if (roll.exitValue() != 0) {
            throw new UserError("the roll failed");
        }
        Lab.print("through a roll of " + Lab.secondsSince(start), figures);
    }
}
