package dev.weft.bench;

import dev.weft.bench.load.Region;
import dev.weft.config.ClusterConfig;
import dev.weft.local.ClusterSpec;
import dev.weft.local.LocalCluster;
import dev.weft.local.Scratch;
import dev.weft.local.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weft bench}. */
@Command(
        name = "bench",
        description = "Runs the Kestrel planner at a fixed rate, times it and checks every answer.",
        exitCodeOnInvalidInput = 1,
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {"0:The rate was held.", "2:The answers were right, but late.", "1:Anything else."})
public final class BenchCommand implements Callable<Integer> {
    private static final int DEFAULT_NODES = 8;

    @Mixin
    LoadOptions load = new LoadOptions();

    @Option(names = "--nodes", paramLabel = "N", description = "Of the fresh cluster. Default: " + DEFAULT_NODES + ".")
    @Nullable
    Integer nodes;

    @Option(names = "--kill-node", description = "Kills the busiest node a third of the way into the window.")
    boolean killNode;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Uses this running cluster, whose --app are weft-kestrel.jar and weft-bench-kestrel.jar.")
    @Nullable
    Path dir;

    @Option(
            names = "--region",
            paramLabel = "K",
            description = "Runs that share a cluster each need their own objects and hot keys. Default: 0.")
    int region;

    @Option(
            names = "--parts",
            paramLabel = "N",
            description = "This many runs share the region, each with its own --part and share of the rate.")
    int parts = 1;

    @Option(names = "--part", paramLabel = "K", description = "From 0, which makes the objects. Default: 0.")
    int part;

    @Option(
            names = "--start-at",
            paramLabel = "UNIX_SECONDS",
            description = "Warms up until then, so that runs on several machines time the same window.")
    @Nullable
    Long startAt;

    @Option(
            names = "--fault-at",
            split = ",",
            paramLabel = "S",
            description = "The seconds of the window at which you will inject faults.")
    List<Double> faultSeconds = new ArrayList<>();

    @Option(names = "--out", paramLabel = "FILE", description = "Also writes the figures there, for `weft bench-sum`.")
    @Nullable
    Path out;

    @Override
    public Integer call() throws IOException, InterruptedException {
        check();
        Report report;
        try (Scratch scratch = new Scratch("weft-bench-")) {
            WeftTestbed testbed = dir != null
                    ? new WeftTestbed(dir, Optional.empty())
                    : fresh(scratch.startCluster(ClusterSpec.of(nodeCount(), WeftTestbed.app())));
            report = new Bench(testbed, load, region, new Part(part, parts), schedule()).run(scratch.dir());
            if (report.violations() == 0) {
                scratch.discardLogs();
            }
        }
        int code = report.conclude(System.out);
        if (out != null) {
            ReportFile.write(out, report);
        }
        return code;
    }

    private static WeftTestbed fresh(LocalCluster cluster) {
        return new WeftTestbed(cluster.dir(), Optional.of(cluster));
    }

    private int nodeCount() {
        return nodes != null ? nodes : DEFAULT_NODES;
    }

    private Schedule schedule() {
        return new Schedule(
                killNode
                        ? List.of(load.seconds / 3.0)
                        : faultSeconds.stream().sorted().toList(),
                killNode,
                Optional.ofNullable(startAt).map(Instant::ofEpochSecond));
    }

    private void check() {
        load.check();
        LoadOptions.requireRange("--region", region, 0, Region.MAX_NUMBER);
        LoadOptions.requireRange("--parts", parts, 1, Part.MAX_COUNT);
        LoadOptions.requireRange("--part", part, 0, parts - 1);
        if (parts > 1 && (dir == null || startAt == null || load.objects > Part.MAX_OBJECTS)) {
            throw new UserError("--parts needs --dir, --start-at, and at most " + Part.MAX_OBJECTS + " objects");
        }
        if (dir != null && (killNode || nodes != null)) {
            throw new UserError("--nodes and --kill-node are for a fresh cluster; with --dir, inject faults yourself"
                    + " and announce them with --fault-at");
        }
        if (killNode && (nodeCount() < 3 || !faultSeconds.isEmpty())) {
            throw new UserError("--kill-node needs 3 nodes or more, and no --fault-at");
        }
        if (!faultSeconds.stream().allMatch(at -> at >= 0 && at < load.seconds)) {
            throw new UserError("--fault-at takes seconds of the window, from 0 to below " + load.seconds);
        }
        if (startAt != null) {
            long now = Instant.now().getEpochSecond();
            LoadOptions.requireRange("--start-at", startAt, now, now + 86_400);
            if (load.rates.size() > 1) {
                throw new UserError("--start-at times one window, so give one rate");
            }
        }
        if (out != null && !Files.isDirectory(out.resolveSibling("."))) {
            throw new UserError("the folder of --out " + out + " does not exist; make it first");
        }
        if (dir != null) {
            ClusterConfig.load(dir);
        }
    }
}
