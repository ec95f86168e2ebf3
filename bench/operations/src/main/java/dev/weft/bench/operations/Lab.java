package dev.weft.bench.operations;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Installation;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.local.Role;
import dev.weft.local.Scratch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Fresh clusters, and the output. */
final class Lab {
    private Lab() {}

    interface Trial {
        void run(LocalCluster cluster) throws Exception;
    }

    static Path app() {
        return Installation.current().app("weft-bench-operations");
    }

    static ClusterSpec spec(int nodes) {
        return ClusterSpec.of(nodes, List.of(app()));
    }

    static void on(ClusterSpec spec, Trial trial) throws Exception {
        on(spec, Lifetime.OWNED, trial);
    }

    static void on(ClusterSpec spec, Lifetime lifetime, Trial trial) throws Exception {
        try (Scratch scratch = new Scratch("weft-operations-")) {
            trial.run(LocalCluster.up(scratch.dir(), spec, lifetime, _ -> {}));
            scratch.discardLogs();
        }
    }

    static LocalCluster up(Path dir, ClusterSpec spec) throws InterruptedException {
        return LocalCluster.up(dir, spec, Lifetime.OWNED, _ -> {});
    }

    static List<LocalProcess> nodes(LocalCluster cluster) {
        return cluster.processes().stream()
                .filter(process -> process.role() == Role.NODE)
                .toList();
    }

    static long mostResidentMegabytes(LocalCluster cluster) {
        return nodes(cluster).stream()
                .mapToLong(node -> node.stat().orElseThrow().residentBytes() / 1_000_000)
                .max()
                .orElseThrow();
    }

    /** The cores that this process may use. */
    static List<String> cores() throws IOException {
        String ranges = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .findFirst()
                .orElseThrow()
                .replaceAll("[^0-9,-]", "");
        return Stream.of(ranges.split(",", -1))
                .map(range -> List.of(range.split("-", -1)))
                .flatMapToInt(ends ->
                        IntStream.rangeClosed(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast())))
                .mapToObj(Integer::toString)
                .toList();
    }

    interface Step {
        void run() throws IOException, InterruptedException;
    }

    static void time(String name, Step step) throws IOException, InterruptedException {
        long start = System.nanoTime();
        step.run();
        print(name, secondsSince(start));
    }

    static String secondsSince(long startNanos) {
        return String.format(Locale.ROOT, "%.2f s", (System.nanoTime() - startNanos) / 1e9);
    }

    static void printRatio(String name, double wovenMillis, double plainMillis) {
        print(
                name,
                String.format(
                        Locale.ROOT,
                        "woven %.1f ms, unwoven %.1f ms, ratio %.2f",
                        wovenMillis,
                        plainMillis,
                        wovenMillis / plainMillis));
    }

    static void print(String name, String figure) {
        System.out.printf("%-30s %s%n", name, figure);
    }
}
