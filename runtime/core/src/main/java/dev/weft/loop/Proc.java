package dev.weft.loop;

import java.io.FileInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;

/** Reads what Linux says of a process or a thread, from its folder in {@code /proc}. */
public final class Proc {
    private static final double TICKS_PER_SECOND = 100;
    private static final int LONGEST_FILE_BYTES = 2_048;

    /** Fields of proc_pid_stat(5). The state is {@code R} for one that runs or waits for a core. */
    public record Stat(String name, char state, double cpuSeconds, int niceness, int threads, long startTicks) {}

    /** How long a thread has had a core, and how long it has waited for one. */
    public record Usage(long runNanos, long waitNanos) {
        static final Usage NONE = new Usage(0, 0);
    }

    private Proc() {}

    /** Empty if it has ended, or cannot be read. */
    public static Optional<Stat> stat(Path folder) {
        String line = read(folder.resolve("stat"));
        if (line.isEmpty()) {
            return Optional.empty();
        }
        // The name may hold spaces and brackets. Index 0 is field 3, which follows it.
        int nameEnd = line.lastIndexOf(')');
        String[] fields = line.substring(nameEnd + 2).split(" ", -1);
        return Optional.of(new Stat(
                line.substring(line.indexOf('(') + 1, nameEnd),
                fields[0].charAt(0),
                (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) / TICKS_PER_SECOND,
                Integer.parseInt(fields[16]),
                Integer.parseInt(fields[17]),
                Long.parseLong(fields[19])));
    }

    /** Zero if the thread has ended, or cannot be read. */
    public static Usage usage(Path folder) {
        String[] fields = read(folder.resolve("schedstat")).split(" ", -1);
        return fields.length < 2 ? Usage.NONE : new Usage(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    }

    /** The kernel gives such a file in one read. A busy loop asks ten times a second, and a channel would take it through far more code. */
    private static String read(Path file) {
        byte[] bytes = new byte[LONGEST_FILE_BYTES];
        try (var in = new FileInputStream(file.toString())) {
            return new String(bytes, 0, Math.max(0, in.read(bytes)), StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            return "";
        }
    }
}
