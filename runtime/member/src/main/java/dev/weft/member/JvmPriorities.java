package dev.weft.member;

import dev.weft.loop.Proc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Ranks the JVM's background threads below the process's others. Short of cores, they would take most of its share just
 * when it has most to do, and interrupts would be late. The JVM's own options for this need root.
 */
public final class JvmPriorities {
    private static final List<String> COLLECTOR = List.of("Shenandoah", "G1 Main Marker", "G1 Conc");
    private static final List<String> OPTIMISER = List.of("C2 Compiler");
    private static final List<String> QUICK_COMPILER = List.of("C1 Compiler");
    private static final int NICER_BY = 10;

    /** Interpreted code is slow too, so this compiler keeps twice the share of the others: a fifth of a loop's. */
    private static final int QUICK_COMPILER_NICER_BY = 7;

    private static final Path PROCESS = Path.of("/proc/self");

    private JvmPriorities() {}

    public static void lowerIfWanted() {
        // The same threads work in pauses, which then last longer unless the kernel shares the cores by process.
        if (Boolean.getBoolean("weft.lowerCollector")) {
            lower(COLLECTOR, NICER_BY);
        }
        // Both are busiest after a start or a crash, and would leave the loop a third of its process's share.
        if (Boolean.getBoolean("weft.lowerCompilers")) {
            lower(OPTIMISER, NICER_BY);
            lower(QUICK_COMPILER, QUICK_COMPILER_NICER_BY);
        }
    }

    /** Threads that these start later inherit the rank. */
    private static void lower(List<String> names, int by) {
        int niceness = Proc.stat(PROCESS).map(Proc.Stat::niceness).orElse(0);
        List<String> command = new ArrayList<>(List.of("renice", Integer.toString(niceness + by), "-p"));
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
