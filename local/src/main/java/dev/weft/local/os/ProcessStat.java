package dev.weft.local.os;

import dev.weft.loop.Proc;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * What Linux says of a process.
 *
 * @param startTicks when it started, counted from boot, so that neither a reused pid nor a changed wall clock misleads
 */
public record ProcessStat(long pid, char state, double cpuSeconds, int threads, long startTicks, long residentBytes) {
    /** Empty once the process is gone. */
    public static Optional<ProcessStat> of(long pid) {
        Path folder = Path.of("/proc/" + pid);
        try {
            long resident = residentBytes(folder);
            return Proc.stat(folder)
                    .map(stat -> new ProcessStat(
                            pid, stat.state(), stat.cpuSeconds(), stat.threads(), stat.startTicks(), resident));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private static long residentBytes(Path folder) throws IOException {
        return Files.readAllLines(folder.resolve("status"), StandardCharsets.ISO_8859_1).stream()
                .filter(line -> line.startsWith("VmRSS:"))
                .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("[^0-9]", "")))
                .sum();
    }

    /** A dying process keeps its ports and file locks until its last thread is gone. */
    public boolean hasEnded() {
        return (state == 'Z' || state == 'X') && threads <= 1;
    }
}
