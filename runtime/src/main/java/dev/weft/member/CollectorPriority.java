package dev.weft.member;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Ranks a concurrent collector's threads below the process's others. Short of cores, they would take most of its share for
 * as long as a cycle lasts, and interrupts would be late. Threads that the collector starts later inherit the rank.
 *
 * <p>The same threads work in pauses, which then last longer unless the kernel shares the cores by process. So it is done
 * only on request. The compilers keep theirs: code that stays interpreted costs far more than they do.
 */
public final class CollectorPriority {
    private static final List<String> THREAD_NAMES = List.of("Shenandoah", "G1 Main Marker", "G1 Conc");

    /** Of the fields after the name in proc_pid_stat(5). */
    private static final int NICE_FIELD = 16;

    private CollectorPriority() {}

    /** The JVM's own options for this need root. */
    public static void lowerIfWanted() {
        int step = Integer.getInteger("weft.collectorNiceness", 0);
        if (step <= 0) {
            return;
        }
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            List<String> command = new ArrayList<>(List.of("renice", Integer.toString(niceness() + step), "-p"));
            for (Path thread : threads) {
                if (isCollector(thread)) {
                    command.add(String.valueOf(thread.getFileName()));
                }
            }
            new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
        } catch (IOException e) {
            LoggerFactory.getLogger(CollectorPriority.class)
                    .info("could not lower the collector's priority: {}", e.getMessage());
        }
    }

    private static int niceness() throws IOException {
        String stat = Files.readString(Path.of("/proc/self/stat"), StandardCharsets.ISO_8859_1);
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD]);
    }

    private static boolean isCollector(Path thread) {
        try {
            String name = Files.readString(thread.resolve("comm"), StandardCharsets.ISO_8859_1);
            return THREAD_NAMES.stream().anyMatch(name::startsWith);
        } catch (IOException ended) {
            return false;
        }
    }
}
