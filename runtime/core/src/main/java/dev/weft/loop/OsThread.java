package dev.weft.loop;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.Optional;

/** What the kernel knows of a carrier. Java cannot tell a thread that waits for a class from one that waits for a core. */
final class OsThread {
    private final long javaId;
    private final Path folder;

    /** Looked up once, and not on the way to a loop's start. */
    private static final class Bean {
        static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    }

    private OsThread(long javaId, Path folder) {
        this.javaId = javaId;
        this.folder = folder;
    }

    static OsThread current() {
        try {
            return new OsThread(
                    Thread.currentThread().threadId(),
                    Path.of("/proc/thread-self").toRealPath());
        } catch (IOException e) {
            throw new UncheckedIOException("Weft runs on Linux, with /proc mounted", e);
        }
    }

    int id() {
        return Integer.parseInt(String.valueOf(folder.getFileName()));
    }

    long cpuNanos() {
        return Bean.THREADS.getThreadCpuTime(javaId);
    }

    /** See {@link Niceness}. */
    boolean lower() {
        return Niceness.lower(
                id(), Proc.stat(Path.of("/proc/self")).map(Proc.Stat::niceness).orElse(0));
    }

    Proc.Usage usage() {
        return Proc.usage(folder);
    }

    /** Whether it waits for anything but a core. If that is unknown, a needless carrier costs less than unserved sockets. */
    boolean isBlocked() {
        Optional<Proc.Stat> stat = Proc.stat(folder);
        return stat.isEmpty() || stat.get().state() != 'R';
    }
}
