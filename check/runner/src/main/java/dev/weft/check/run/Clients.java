package dev.weft.check.run;

import dev.weft.check.record.Ids;
import dev.weft.check.record.Load;
import dev.weft.local.Installation;
import dev.weft.local.Lifetime;
import dev.weft.local.UserError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** The client processes of a check. Each writes its record and its log into the workload's folder. */
public final class Clients implements AutoCloseable {
    private static final String PACKAGE = "dev.weft.check.workload.";
    private static final Duration EXIT_LIMIT = Duration.ofMinutes(2);

    private final Path clusterDir;
    private final Workload workload;
    private final BiConsumer<String, ProcessBuilder> launchHook;
    private final Map<String, Load> loads = new LinkedHashMap<>();
    private final Map<String, Process> processes = new ConcurrentHashMap<>();

    /** Of each client's latest start. It makes that file once it has joined. */
    private final Map<String, Path> records = new ConcurrentHashMap<>();

    private final AtomicInteger starts = new AtomicInteger();

    public Clients(Path clusterDir, Workload workload, BiConsumer<String, ProcessBuilder> launchHook) {
        this.clusterDir = clusterDir;
        this.workload = workload;
        this.launchHook = launchHook;
        for (int i = 1; i <= workload.clients(); i++) {
            int lane = workload.part() * Workload.MAX_CLIENTS + i;
            loads.put("client-" + lane, workload.load(lane, 0));
        }
    }

    public List<String> names() {
        return List.copyOf(loads.keySet());
    }

    public Process process(String name) {
        return Objects.requireNonNull(processes.get(name));
    }

    /** Returns once all have joined the cluster. */
    public void startAll() throws InterruptedException {
        names().forEach(this::launch);
        for (String name : names()) {
            if (!awaitJoin(name)) {
                throw exited(name);
            }
        }
    }

    /** For after a power cut: {@code weft run} refuses to start while the whole cluster is down. Returns once all have joined. */
    public void startThoseTurnedAway() throws InterruptedException {
        for (String name : names()) {
            if (!awaitJoin(name)) {
                launch(name);
                if (!awaitJoin(name)) {
                    throw exited(name);
                }
            }
        }
    }

    /** False if it has exited before it joined. */
    private boolean awaitJoin(String name) throws InterruptedException {
        Path record = Objects.requireNonNull(records.get(name));
        long deadline = System.nanoTime() + EXIT_LIMIT.toNanos();
        while (!Files.exists(record) && !process(name).waitFor(Duration.ofMillis(20))) {
            if (System.nanoTime() - deadline > 0) {
                throw new UserError(name + " does not join; see " + log(name));
            }
        }
        return Files.exists(record);
    }

    /** Starts a dead client again. It carries on the same work, with a new record. */
    public void start(String name) {
        launch(name);
    }

    /** Lets the clients finish their operations, and waits until they have exited. */
    public void finish() throws IOException, InterruptedException {
        for (Load load : loads.values()) {
            Files.createFile(load.stopFile());
        }
        for (String name : names()) {
            awaitExit(name);
        }
    }

    /** Takes every lock and reads every cell. All the clients of all parts must have finished. */
    public void sweep() throws InterruptedException {
        launch("sweeper", "Sweep", workload.load(0, Ids.MAX_CLIENT));
        awaitExit("sweeper");
    }

    @Override
    public void close() {
        processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    }

    private void launch(String name) {
        int start = starts.incrementAndGet();
        if (start >= Workload.NUMBERS_PER_PART) {
            throw new UserError(
                    "clients have been started " + start + " times, the most for one check; run it for less long");
        }
        int lane = Objects.requireNonNull(loads.get(name)).lane();
        Load load = workload.load(lane, workload.part() * Workload.NUMBERS_PER_PART + start);
        records.put(name, load.record());
        launch(name, "Client", load);
    }

    private void launch(String name, String main, Load load) {
        ProcessBuilder command = Installation.current()
                .client(clusterDir, List.of(Workload.app()), List.of(), name, PACKAGE + main, List.of(load.toArgs()))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log(name).toFile()));
        launchHook.accept(name, command);
        processes.put(name, Lifetime.OWNED.start(command));
    }

    private void awaitExit(String name) throws InterruptedException {
        if (!process(name).waitFor(EXIT_LIMIT)) {
            throw new UserError(name + " does not end; see " + log(name));
        }
        if (process(name).exitValue() != 0) {
            throw exited(name);
        }
    }

    private UserError exited(String name) {
        try {
            List<String> lines = Files.readAllLines(log(name));
            return new UserError(name + " exited with code " + process(name).exitValue() + ". The end of " + log(name)
                    + ":\n  " + String.join("\n  ", lines.subList(Math.max(0, lines.size() - 8), lines.size())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path log(String name) {
        return workload.folder().resolve(name + ".log");
    }
}
