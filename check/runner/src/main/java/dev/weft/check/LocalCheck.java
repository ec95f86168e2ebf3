package dev.weft.check;

import dev.weft.check.faults.FaultKind;
import dev.weft.check.faults.Lab;
import dev.weft.check.faults.Nemesis;
import dev.weft.check.faults.Stage;
import dev.weft.check.faults.Victim;
import dev.weft.check.run.Clients;
import dev.weft.check.run.Watch;
import dev.weft.check.run.Workload;
import dev.weft.local.ClusterSpec;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.local.Role;
import dev.weft.local.Server;
import dev.weft.local.Undo;
import dev.weft.local.UserError;
import dev.weft.local.os.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;

/** A check on a fresh cluster on this machine, with faults. Its data is removed afterwards; its logs stay. */
record LocalCheck(
        Workload workload,
        int nodes,
        int coldNodes,
        int zones,
        boolean root,
        Set<FaultKind> kinds,
        List<Victim> victims) {
    private static final Duration RAMP_UP = Duration.ofSeconds(4);

    /** A few large cells, or some hundred small ones. */
    private static final String COLD_OPTION = "-Dweft.warmKilobytes=128";

    /** Returns what cut it short, if anything did. The record is worth judging even then. */
    Optional<String> run(Duration time, int leastFaults) throws IOException, InterruptedException {
        Path dir = workload.folder().resolve("cluster");
        Optional<Lab> lab = root
                ? Optional.of(new Lab(workload.folder().resolve("lab"), kinds.contains(FaultKind.CLOCK_JUMP)))
                : Optional.empty();
        ClusterSpec spec = ClusterSpec.of(nodes, List.of(Workload.app()))
                .withMachines(Math.max(Math.max(3, zones), nodes / 2))
                .withZones(zones);
        if (lab.isPresent()) {
            spec = spec.withHosts(lab.get()::host);
        }
        List<String> cold = IntStream.rangeClosed(1, coldNodes)
                .mapToObj(number -> Role.NODE + "-" + number)
                .toList();
        spec = spec.withLaunchHook((process, command) -> {
            if (cold.contains(process.name())) {
                command.command().add(1, COLD_OPTION);
            }
            lab.ifPresent(it -> it.fit(process, command));
        });
        Runnable removeData = () -> {
            if (LocalCluster.exists(dir)) {
                LocalCluster.open(dir).close();
            }
            lab.ifPresent(Lab::close);
            Folders.delete(workload.folder().resolve("lab"));
            Folders.delete(dir.resolve("data"));
        };
        try (Undo _ = new Undo(removeData);
                LocalCluster cluster = LocalCluster.up(dir, spec, Lifetime.OWNED, LocalCheck::progress);
                Watch watch = new Watch(cluster.config(), workload);
                Clients clients = new Clients(dir, workload, (name, command) -> {
                    command.command().addAll(1, Server.crowdingOptions(nodes));
                    lab.ifPresent(it -> it.fit(name, command));
                })) {
            Nemesis nemesis = new Nemesis(
                    new Stage(cluster, clients, lab),
                    watch,
                    workload.clock(),
                    workload.folder(),
                    workload.seed(),
                    kinds,
                    victims);
            clients.startAll();
            try {
                Thread.sleep(RAMP_UP);
                nemesis.run(time, leastFaults);
                progress("letting the clients finish");
                clients.finish();
                clients.sweep();
                return Optional.empty();
            } catch (UserError e) {
                return Optional.of(String.valueOf(e.getMessage()));
            } catch (ExecutionException e) {
                return Optional.of(String.valueOf(e.getCause()));
            }
        }
    }

    private static void progress(String line) {
        System.err.println(line);
    }
}
