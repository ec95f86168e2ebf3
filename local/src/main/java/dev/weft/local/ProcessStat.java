package dev.weft.local;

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
    private static final double TICKS_PER_SECOND = 100;

    /** Empty once the process is gone. */
    public static Optional<ProcessStat> of(long pid) {
        try {
            String stat = Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
            // Index 0 is field 3 of proc_pid_stat(5); the name before it may hold spaces.
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            return Optional.of(new ProcessStat(
                    pid,
                    fields[0].charAt(0),
                    (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) / TICKS_PER_SECOND,
                    Integer.parseInt(fields[17]),
                    Long.parseLong(fields[19]),
                    residentBytes(pid)));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private static long residentBytes(long pid) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + pid + "/status"), StandardCharsets.ISO_8859_1).stream()
                .filter(line -> line.startsWith("VmRSS:"))
                .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("[^0-9]", "")))
                .sum();
    }

    /** A dying process keeps its ports and file locks until its last thread is gone. */
    public boolean hasEnded() {
        return (state == 'Z' || state == 'X') && threads <= 1;
    }
}
