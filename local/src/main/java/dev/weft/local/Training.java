package dev.weft.local;

import dev.weft.membership.client.Admin;
import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import dev.weft.warmup.WarmUp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/** Takes a small cluster through calls, an interrupt, a drain and a crash, while a controller and a node record what they load and run. */
final class Training {
    private static final int NODES = 4;
    private static final String VICTIM = "node-4";
    private static final Duration LIMIT = Duration.ofMinutes(2);
    private static final Duration HAND_OVER_LIMIT = Duration.ofSeconds(5);
    private static final Duration LOOK = Duration.ofMillis(100);
    private static final Duration MOVING = Duration.ofMillis(700);

    /** The processes that record, and the names under which {@code bin/launch} looks for their caches. */
    private static final Map<String, String> RECORDERS =
            Map.of("controller-1", "controller.aot", "node-1", "member.aot");

    private static final String PROFILED = "node-1";

    /** A profile is kept only for a method that the optimising compiler has reached, so it starts early. */
    private static final List<String> PROFILING = List.of(
            "-XX:TieredStopAtLevel=4",
            "-XX:CICompilerCount=6",
            "-XX:Tier4InvocationThreshold=2000",
            "-XX:Tier4CompileThreshold=6000");

    private static final List<String> UNPROFILED =
            List.of("-XX:TieredStopAtLevel=1", "-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTRecordTraining");

    /** The trial has a real crash. On a machine so slow that it lasts until a rehearsal, that would only draw it out. */
    private static final String NO_REHEARSAL = "-Dweft.rehearseCrash=false";

    /** The user's options may name ports, files or a collector that the caches must not depend on. */
    private static final List<String> USER_OPTIONS =
            List.of("WEFT_OPTS", "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

    private Training() {}

    /** Leaves the caches in the folder, or throws. */
    static void run(Path folder) throws IOException, InterruptedException {
        try (Scratch scratch = new Scratch("weft-prepare-")) {
            ClusterSpec spec = ClusterSpec.of(
                            NODES, List.of(Installation.current().app("weft-kestrel")))
                    .withLaunchHook((process, command) -> {
                        withoutUserOptions(command);
                        String cache = RECORDERS.get(process.name());
                        boolean profiled = process.name().equals(PROFILED);
                        // The role follows the JVM's options, of which the last counts.
                        int role = command.command().indexOf(process.role().toString());
                        command.command().addAll(role, profiled ? PROFILING : UNPROFILED);
                        command.command().add(role, NO_REHEARSAL);
                        if (cache != null) {
                            command.command().addAll(1, recording(folder.resolve(cache)));
                        }
                    });
            LocalCluster cluster = LocalCluster.upWithoutPreparing(scratch.dir(), spec, Lifetime.OWNED, _ -> {});
            exercise(cluster);
            cluster.stop(List.copyOf(RECORDERS.keySet()));
            if (!RECORDERS.values().stream().map(folder::resolve).allMatch(Files::exists)) {
                throw new UserError("the JVM wrote no cache");
            }
            scratch.discardLogs();
        }
    }

    /** Machine code is left out, since it would be this CPU's. */
    private static List<String> recording(Path cache) {
        return List.of(
                "-XX:AOTCacheOutput=" + cache,
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-AOTAdapterCaching",
                "-XX:-AOTStubCaching");
    }

    private static void exercise(LocalCluster cluster) throws IOException, InterruptedException {
        Process client = Lifetime.OWNED.start(withoutUserOptions(quickClient(cluster))
                .redirectError(cluster.dir().resolve("logs/sample.log").toFile()));
        CompletableFuture.delayedExecutor(LIMIT.toSeconds(), TimeUnit.SECONDS).execute(client::destroyForcibly);
        try (Undo _ = new Undo(() -> client.destroyForcibly().onExit().join())) {
            if (client.getInputStream().read() >= 0) {
                drainAndTakeBack(cluster);
                cluster.kill(VICTIM);
            }
            client.getOutputStream().close();
            if (client.waitFor() != 0) {
                throw new UserError("a trial cluster did not work");
            }
        }
    }

    /** So the recording node both gives and takes objects that have threads in them. */
    private static void drainAndTakeBack(LocalCluster cluster) throws InterruptedException {
        try (Admin admin = Admin.connect(cluster.config())) {
            admin.drain(PROFILED, LIMIT);
            awaitPrimaries(admin, count -> count == 0);
            admin.undrain(PROFILED, LIMIT);
            awaitPrimaries(admin, count -> count > 1);
        }
    }

    /** The objects follow their shards. If that takes too long, the caches only lack some of the code for it. */
    private static void awaitPrimaries(Admin admin, IntPredicate isReached) throws InterruptedException {
        long due = System.nanoTime() + HAND_OVER_LIMIT.toNanos();
        while (!isReached.test(primaries(admin.view(LIMIT).shards())) && System.nanoTime() - due < 0) {
            Thread.sleep(LOOK);
        }
        Thread.sleep(MOVING);
    }

    private static int primaries(Layout layout) {
        return layout.shards(entry -> entry.primary() != Node.NONE
                        && layout.node(entry.primary()).name().equals(PROFILED))
                .size();
    }

    private static ProcessBuilder quickClient(LocalCluster cluster) {
        ProcessBuilder command = cluster.client("sample", WarmUp.SAMPLE_CLASS);
        command.command().addAll(1, UNPROFILED);
        return command;
    }

    private static ProcessBuilder withoutUserOptions(ProcessBuilder command) {
        USER_OPTIONS.forEach(command.environment()::remove);
        return command;
    }
}
