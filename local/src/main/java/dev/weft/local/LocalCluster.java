package dev.weft.local;

import dev.weft.config.ClusterConfig;
import dev.weft.local.os.ProcessStat;
import dev.weft.membership.Restoration;
import dev.weft.placement.Location;
import dev.weft.placement.Speed;
import dev.weft.weave.AppCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Three controllers and some nodes on this machine's loopback, with everything in one folder. Nothing here restarts a
 * process unasked. Any number of threads and commands may work on one cluster at once.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration START_LIMIT = Duration.ofMinutes(5);
    private static final Duration EXIT_LIMIT = Duration.ofSeconds(60);
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration READY_POLL = Duration.ofMillis(100);

    /** More JVMs starting at once would starve the running ones of their leases. */
    private static final int STARTS_AT_ONCE = Math.max(8, Runtime.getRuntime().availableProcessors());

    private final Installation weft = Installation.current();
    private final Ports ports = new Ports();
    private final ClusterFolder folder;
    private final Lifetime lifetime;
    private final List<String> jvmOptions;
    private final BiConsumer<LocalProcess, ProcessBuilder> launchHook;
    private final Progress progress;

    private LocalCluster(
            Path dir,
            Lifetime lifetime,
            List<String> jvmOptions,
            BiConsumer<LocalProcess, ProcessBuilder> launchHook,
            Consumer<String> progress) {
        this.folder = new ClusterFolder(dir);
        this.lifetime = lifetime;
        this.jvmOptions = jvmOptions;
        this.launchHook = launchHook;
        this.progress = new Progress(progress);
    }

    /**
     * Starts whatever is not running, and returns when the cluster is ready, or only awaits the end of a restore. If it
     * fails, it stops what it started.
     */
    public static LocalCluster up(Path dir, ClusterSpec spec, Lifetime lifetime, Consumer<String> progress)
            throws InterruptedException {
        // Refuses a missing or broken jar, or more nodes than fit, before anything is written.
        UserError.ifRefused(() -> AppCode.load(spec.app()));
        Server.heapOption(spec.nodes());
        StartCache.makeIfMissing(progress);
        return upWithoutPreparing(dir, spec, lifetime, progress);
    }

    static LocalCluster upWithoutPreparing(Path dir, ClusterSpec spec, Lifetime lifetime, Consumer<String> progress)
            throws InterruptedException {
        LocalCluster cluster = new LocalCluster(dir, lifetime, spec.jvmOptions(), spec.launchHook(), progress);
        if (cluster.folder.isUsed() && cluster.processes().stream().noneMatch(LocalProcess::alive)) {
            // A console that has outlived the rest would keep the old code and keys.
            end(cluster.console().stream().toList(), LocalProcess::kill);
        }
        cluster.folder.locked(() -> {
            new Preparation(cluster.folder, cluster.ports, spec).run();
            return cluster;
        });
        cluster.startAll(cluster.processes(), true);
        cluster.restartIntoZones();
        return cluster;
    }

    /** A process that ran before the cluster had zones gets its own by a restart. One goes at a time, so the cluster serves on. */
    private void restartIntoZones() throws InterruptedException {
        Roster roster = folder.read();
        for (Roster.Entry entry : roster.entries()) {
            if (!Objects.equals(entry.zone(), roster.zoneFor(entry))) {
                progress.report("restarting " + entry.name() + " in " + roster.zoneFor(entry));
                stop(entry.name());
                start(entry.name());
                awaitReady(START_LIMIT);
            }
        }
    }

    /** An existing cluster, running or not. Processes started through it are detached. */
    public static LocalCluster open(Path dir, Consumer<String> progress) {
        LocalCluster cluster = new LocalCluster(dir, Lifetime.DETACHED, List.of(), (process, command) -> {}, progress);
        cluster.folder.read();
        return cluster;
    }

    public static LocalCluster open(Path dir) {
        return open(dir, line -> {});
    }

    /** Whether the folder was made by {@link #up}. */
    public static boolean exists(Path dir) {
        return new ClusterFolder(dir).isUsed();
    }

    public Path dir() {
        return folder.dir();
    }

    public ClusterConfig config() {
        return ClusterConfig.load(dir());
    }

    /** The controllers, then the nodes. */
    public List<LocalProcess> processes() {
        return everyProcess().stream()
                .filter(process -> process.role() != Role.CONSOLE)
                .toList();
    }

    /** Empty if it has never been started. */
    public Optional<LocalProcess> console() {
        return everyProcess().stream()
                .filter(process -> process.role() == Role.CONSOLE)
                .findAny();
    }

    /** Starts the web page and HTTP API, unless they run. They stop with the cluster. */
    public LocalProcess startConsole() throws InterruptedException {
        folder.locked(() -> {
            folder.write(folder.read().grownTo(Role.CONSOLE, 1, ports, _ -> Ports.HOST));
            return this;
        });
        startAll(List.of(console().orElseThrow()), false);
        return console().orElseThrow();
    }

    private List<LocalProcess> everyProcess() {
        Roster roster = folder.read();
        return roster.entries().stream()
                .map(entry -> folder.describe(roster, entry))
                .toList();
    }

    public LocalProcess process(String name) {
        Roster roster = folder.read();
        return folder.describe(roster, roster.entry(name));
    }

    /** The command that {@code bin/weft} would run with these arguments, for this cluster. */
    public ProcessBuilder tool(String... args) {
        List<String> words = new ArrayList<>(List.of(args));
        words.add("--dir=" + dir().toAbsolutePath());
        return weft.command(Role.TOOL, List.of(), words);
    }

    /** The command of a client with the cluster's application. Start it with {@link Lifetime#start}. */
    public ProcessBuilder client(String name, String mainClass, String... args) {
        return weft.client(dir(), folder.app(folder.read()), jvmOptions, name, mainClass, List.of(args));
    }

    /** Starts a dead process on whatever its data folder holds. Returns once it listens, which is before it serves. */
    public void start(String name) throws InterruptedException {
        LocalProcess process = process(name);
        if (process.alive()) {
            throw new UserError(name + " is already running, as pid " + process.pid());
        }
        startAll(List.of(process), false);
    }

    /** Starts new nodes, and returns them once they listen. Shards move to them in the background. */
    public List<LocalProcess> addNodes(int count) throws InterruptedException {
        Roster grown = folder.locked(() -> {
            Roster old = folder.read();
            int nodes = old.withRole(Role.NODE).size();
            if (count < 1 || count > ClusterConfig.MAX_NODES - nodes) {
                throw new UserError("1 to " + (ClusterConfig.MAX_NODES - nodes) + " nodes can be added, not " + count);
            }
            Roster roster = old.grownTo(Role.NODE, nodes + count, ports, _ -> Ports.HOST);
            folder.write(roster);
            return roster;
        });
        List<LocalProcess> added = grown.entries().stream()
                .skip(grown.entries().size() - count)
                .map(entry -> folder.describe(grown, entry))
                .toList();
        return startAll(added, false);
    }

    /** Processes that start from now on run this application. Those that run keep theirs. */
    public void installApp(List<Path> jars) {
        folder.locked(() -> {
            folder.write(folder.installApp(folder.read(), jars));
            return this;
        });
    }

    /** Every application that a node may be running. */
    public List<List<Path>> installedApps() {
        return folder.apps(folder.read());
    }

    /** For when every node runs the newest one. */
    public void removeEarlierApps() {
        folder.removeEarlierApps(folder.read());
    }

    /** Sends SIGKILL, and returns when the process is gone. */
    public void kill(String name) throws InterruptedException {
        end(List.of(process(name)), LocalProcess::kill);
    }

    /** Sends SIGTERM, and returns when the process is gone. */
    public void stop(String name) throws InterruptedException {
        stop(List.of(name));
    }

    void stop(List<String> names) throws InterruptedException {
        end(names.stream().map(this::process).toList(), LocalProcess::terminate);
    }

    public void pause(String name) {
        signal(name, "STOP");
    }

    public void resume(String name) {
        signal(name, "CONT");
    }

    /** Whether every object is served and has all its copies, and every controller has caught up. */
    public boolean ready() {
        return whyNotReady().isEmpty();
    }

    public Optional<String> whyNotReady() {
        try (Readiness readiness = new Readiness(this::config)) {
            return readiness.whyNot(processes());
        }
    }

    /** Whether it is ready, and by name the speed of each node that the controllers list. */
    public record Condition(Optional<String> whyNotReady, Map<String, Speed> nodeSpeeds) {}

    public Condition condition() {
        try (Readiness readiness = new Readiness(this::config)) {
            List<LocalProcess> processes = processes();
            return new Condition(readiness.whyNot(processes), readiness.nodeSpeeds(processes));
        }
    }

    /** Throws, with what is missing, if the cluster is not ready in time. */
    public void awaitReady(Duration limit) throws InterruptedException {
        await(limit, List.of(), Optional::isEmpty);
    }

    /**
     * Stops every process; the data stays. They are killed, all at once: whatever was acknowledged is on disk, and
     * nodes that left one by one would have their shards moved for nothing.
     */
    public void down() throws InterruptedException {
        end(everyProcess(), LocalProcess::kill);
        ports.close();
    }

    /** As {@link #down}, and also on an interrupted thread. */
    @Override
    public void close() {
        killUninterruptibly(everyProcess());
        ports.close();
    }

    private List<LocalProcess> startAll(List<LocalProcess> wanted, boolean untilReady) throws InterruptedException {
        var _ = config(); // refuses a copy that is not yet a cluster of its own
        List<Launch> launches = new CopyOnWriteArrayList<>();
        Runnable undo =
                () -> killUninterruptibly(launches.stream().map(Launch::process).toList());
        try (Undo unlessDone = new Undo(undo)) {
            ArrayDeque<LocalProcess> waiting = new ArrayDeque<>(wanted);
            List<Launch> starting = new ArrayList<>();
            long deadline = 0;
            while (!waiting.isEmpty() || !starting.isEmpty()) {
                while (!waiting.isEmpty() && starting.size() < STARTS_AT_ONCE) {
                    String name = waiting.remove().name();
                    unlessDone.unlessUndone(() -> launch(name).ifPresent(launch -> {
                        launches.add(launch);
                        starting.add(launch);
                    }));
                    deadline = System.nanoTime() + START_LIMIT.toNanos();
                }
                Thread.sleep(POLL);
                starting.removeIf(Launch::hasStarted);
                if (!starting.isEmpty() && System.nanoTime() - deadline > 0) {
                    LocalProcess slow = starting.getFirst().process();
                    throw new UserError(slow.name() + " did not start in time; see " + slow.log());
                }
                progress.report("starting processes: " + (launches.size() - starting.size()) + " of " + wanted.size()
                        + " are up");
            }
            if (untilReady) {
                await(START_LIMIT, launches, why -> why.isEmpty() || why.get().equals(Restoration.UNDER_WAY));
            }
            unlessDone.cancel();
        }
        if (lifetime == Lifetime.DETACHED) {
            // They have their ports now, and another command may have to start them again while this one runs.
            launches.forEach(launch -> ports.release(launch.process().address().port()));
        }
        return launches.stream().map(Launch::process).toList();
    }

    /** Empty if it is running. */
    private Optional<Launch> launch(String name) {
        return folder.locked(() -> {
            Roster roster = folder.read();
            Roster.Entry entry = roster.entry(name);
            if (folder.describe(roster, entry).alive()) {
                return Optional.empty();
            }
            if (!ports.tryReserve(entry.port())) {
                if (entry.role() == Role.CONTROLLER) {
                    throw new UserError(name + "'s port " + entry.port() + " is in use; free it, or move the cluster"
                            + " to other ports with `weft cluster down` and `weft cluster up`");
                }
                entry = entry.onPort(ports.reserveAny());
            }
            entry = entry.inZone(roster.zoneFor(entry));
            LocalProcess planned = folder.describe(roster, entry);
            long logOffset = planned.log().toFile().length();
            try (HeldProcess held = new HeldProcess(lifetime, command(planned, roster))) {
                long pid = held.pid();
                entry = entry.startedAs(
                        pid, ProcessStat.of(pid).map(ProcessStat::startTicks).orElse(0L));
                folder.write(roster.with(entry));
                held.letRun();
            }
            return Optional.of(new Launch(folder.describe(roster, entry), logOffset));
        });
    }

    private ProcessBuilder command(LocalProcess process, Roster roster) {
        List<Path> app = folder.app(roster);
        List<String> options = new ArrayList<>(jvmOptions);
        if (process.role() == Role.NODE) {
            int nodes = roster.withRole(Role.NODE).size();
            options.addFirst(Server.heapOption(nodes));
            options.addAll(0, Server.crowdingOptions(nodes));
        }
        Location location = new Location(process.machine(), process.zone());
        List<String> args = switch (process.role()) {
            case NODE -> Server.nodeArgs(dir(), process.name(), location, process.address(), process.dataDir(), app);
            case CONSOLE -> Server.consoleArgs(dir(), process.address(), app);
            default -> Server.controllerArgs(dir(), location, process.address(), process.dataDir());
        };
        ProcessBuilder command = weft.command(process.role(), options, args)
                .directory(dir().toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(process.log().toFile()));
        launchHook.accept(process, command);
        return command;
    }

    private void await(Duration limit, List<Launch> mustLive, Predicate<Optional<String>> enough)
            throws InterruptedException {
        long deadline = System.nanoTime() + limit.toNanos();
        try (Readiness readiness = new Readiness(this::config)) {
            while (true) {
                Optional<String> why = readiness.whyNot(processes());
                if (enough.test(why)) {
                    return;
                }
                mustLive.forEach(Launch::requireAlive);
                if (System.nanoTime() - deadline > 0) {
                    throw new UserError("the cluster is not ready after " + limit.toSeconds() + " s: " + why.get()
                            + "; its logs are in " + dir().resolve("logs"));
                }
                progress.report("waiting: " + why.get());
                Thread.sleep(READY_POLL);
            }
        }
    }

    private void signal(String name, String signal) {
        LocalProcess process = process(name);
        if (process.alive()) {
            Signals.send(signal, process.pid());
        }
    }

    private static void end(List<LocalProcess> processes, Consumer<LocalProcess> how) throws InterruptedException {
        processes.forEach(how);
        long deadline = System.nanoTime() + EXIT_LIMIT.toNanos();
        for (LocalProcess process : processes) {
            while (process.alive()) {
                if (System.nanoTime() - deadline > 0) {
                    throw new UserError(process.name() + " (pid " + process.pid() + ") does not stop; it may belong"
                            + " to another user, or hang on its disk");
                }
                Thread.sleep(5);
            }
        }
    }

    private static void killUninterruptibly(List<LocalProcess> processes) {
        try {
            end(processes, LocalProcess::kill);
        } catch (InterruptedException e) {
            killUninterruptibly(processes);
            Thread.currentThread().interrupt();
        }
    }
}
