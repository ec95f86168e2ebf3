package dev.weft.loop;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** What the kernel knows of a carrier. Java cannot tell a thread that waits for a class from one that waits for a core. */
final class OsThread {
    private final long javaId;
    private final Path stat;

    /** Looked up once, and not on the way to a loop's start. */
    private static final class Bean {
        static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    }

    private OsThread(long javaId, Path stat) {
        this.javaId = javaId;
        this.stat = stat;
    }

    static OsThread current() {
        try {
            return new OsThread(
                    Thread.currentThread().threadId(),
                    Path.of("/proc/thread-self").toRealPath().resolve("stat"));
        } catch (IOException e) {
            throw new UncheckedIOException("Weft runs on Linux, with /proc mounted", e);
        }
    }

    long cpuNanos() {
        return Bean.THREADS.getThreadCpuTime(javaId);
    }

    /** How long it has had a core, and how long it has waited for one. */
    record Usage(long runNanos, long waitNanos) {
        static final Usage NONE = new Usage(0, 0);
    }

    Usage usage() {
        try {
            String[] fields = Files.readString(stat.resolveSibling("schedstat")).split(" ", -1);
            return new Usage(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        } catch (IOException e) {
            return Usage.NONE; // it only steers
        }
    }

    /** Whether it waits for anything but a core. */
    boolean isBlocked() {
        try {
            String line = Files.readString(stat, StandardCharsets.ISO_8859_1);
            return line.charAt(line.lastIndexOf(')') + 2) != 'R';
        } catch (IOException e) {
            // Out of file descriptors, say. A needless carrier costs less than unserved sockets.
            return true;
        }
    }
}
