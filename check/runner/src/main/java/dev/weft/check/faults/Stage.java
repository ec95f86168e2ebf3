package dev.weft.check.faults;

import dev.weft.check.run.Clients;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.local.Role;
import dev.weft.local.UserError;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;

/** Every process of a local check by name, whether node, controller or client. */
public record Stage(LocalCluster cluster, Clients clients, Optional<Lab> lab) {
    List<String> names() {
        return Stream.concat(cluster.processes().stream().map(LocalProcess::name), clients.names().stream())
                .toList();
    }

    List<String> named(Role role) {
        return names().stream().filter(name -> name.startsWith(role + "-")).toList();
    }

    List<String> allBut(List<String> some) {
        return names().stream().filter(name -> !some.contains(name)).toList();
    }

    List<String> machineOf(String process) {
        return sharing(LocalProcess::machine, process);
    }

    List<String> zoneOf(String process) {
        return sharing(LocalProcess::zone, process);
    }

    private List<String> sharing(Function<LocalProcess, String> place, String process) {
        String its = place.apply(cluster.process(process));
        return cluster.processes().stream()
                .filter(other -> place.apply(other).equals(its))
                .map(LocalProcess::name)
                .toList();
    }

    Path dataDir(String process) {
        return cluster.process(process).dataDir();
    }

    boolean alive(String process) {
        return isClient(process)
                ? clients.process(process).isAlive()
                : cluster.process(process).alive();
    }

    /** One command signals them all, so that they stop together. */
    void signal(String signal, List<String> processes) {
        List<Object> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
        for (String process : processes) {
            if (!alive(process)) {
                throw new UserError(process + " has died by itself; see its log");
            }
            command.add(
                    isClient(process)
                            ? clients.process(process).pid()
                            : cluster.process(process).pid());
        }
        if (!processes.isEmpty()) {
            Shell.run(command.toArray());
        }
    }

    void kill(List<String> processes) throws InterruptedException {
        signal("KILL", processes);
        for (String process : processes) {
            while (alive(process)) {
                Thread.sleep(5);
            }
        }
    }

    /** Starts those that are dead, all at once. */
    void start(List<String> processes) throws InterruptedException, ExecutionException {
        List<Callable<String>> starts = processes.stream()
                .filter(process -> !alive(process))
                .<Callable<String>>map(process -> () -> {
                    if (isClient(process)) {
                        clients.start(process);
                    } else {
                        cluster.start(process);
                    }
                    return process;
                })
                .toList();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<String> start : threads.invokeAll(starts)) {
                start.get();
            }
        }
    }

    private boolean isClient(String process) {
        return clients.names().contains(process);
    }
}
