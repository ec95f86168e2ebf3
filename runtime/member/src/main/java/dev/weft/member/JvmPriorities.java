package dev.weft.member;

import dev.weft.loop.Proc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Ranks the JVM's background threads below the process's others. Short of cores, they would take most of its share just
 * when it has most to do, and interrupts would be late. The JVM's own options for this need root.
 */
public final class JvmPriorities {
    private static final List<String> COLLECTOR = List.of("Shenandoah", "G1 Main Marker", "G1 Conc");
    private static final List<String> OPTIMISER = List.of("C2 Compiler");
    private static final int NICER_BY = 10;

    /** A process is warm once the optimiser has had under a twentieth of this much of its CPU time. */
    private static final long WINDOW_NANOS = 5_000_000_000L;

    private static final int WARM_SHARE = 20;
    private static final long LOOK_NANOS = 5_000_000_000L;
    private static final Path PROCESS = Path.of("/proc/self");

    private JvmPriorities() {}

    public static void lowerIfWanted() {
        // The same threads work in pauses, which then last longer unless the kernel shares the cores by process.
        if (Boolean.getBoolean("weft.lowerCollector")) {
            lower(COLLECTOR);
        }
        // A crash has a survivor compile its hot code again. Lowered at once, on full cores, it would stay cold.
        if (Boolean.getBoolean("weft.lowerColdOptimiser")) {
            lower(OPTIMISER);
        } else if (Boolean.getBoolean("weft.lowerWarmOptimiser")) {
            Thread.ofPlatform().name("weft-warmth").daemon().start(() -> {
                awaitWarmth();
                lower(OPTIMISER);
            });
        }
    }

    private static void awaitWarmth() {
        long compiled;
        do {
            long start = processNanos();
            compiled = optimiserNanos();
            while (processNanos() - start < WINDOW_NANOS) {
                LockSupport.parkNanos(LOOK_NANOS);
            }
        } while (optimiserNanos() - compiled > WINDOW_NANOS / WARM_SHARE);
    }

    private static long processNanos() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toNanos();
    }

    private static long optimiserNanos() {
        return threads(OPTIMISER).stream()
                .mapToLong(thread -> Proc.usage(thread).runNanos())
                .sum();
    }

    /** Threads that these start later inherit the rank. */
    private static void lower(List<String> names) {
        int niceness = Proc.stat(PROCESS).map(Proc.Stat::niceness).orElse(0);
        List<String> command = new ArrayList<>(List.of("renice", Integer.toString(niceness + NICER_BY), "-p"));
        threads(names).forEach(thread -> command.add(String.valueOf(thread.getFileName())));
        try {
            new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
        } catch (IOException e) {
            LoggerFactory.getLogger(JvmPriorities.class)
                    .info("could not lower the priority of the JVM's threads: {}", e.getMessage());
        }
    }

    private static List<Path> threads(List<String> names) {
        try (Stream<Path> all = Files.list(PROCESS.resolve("task"))) {
            return all.filter(thread -> Proc.stat(thread)
                            .filter(stat -> names.stream().anyMatch(stat.name()::startsWith))
                            .isPresent())
                    .toList();
        } catch (IOException e) {
            return List.of(); // it only steers
        }
    }
}
