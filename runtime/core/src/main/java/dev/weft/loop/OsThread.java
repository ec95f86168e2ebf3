package dev.weft.loop;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** What the kernel knows of a carrier. Java cannot tell a thread that waits for a class from one that waits for a core. */
final class OsThread {
    private static final long PATIENCE_MILLIS = 100;

    /**
     * Reads files for the watchdog. To open one takes a Java monitor, for which a virtual thread may be next in line. That thread may get a
     * carrier only once the watchdog has acted, so the watchdog must never queue there itself.
     */
    private static final ExecutorService READER = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform()
                    .name("weft-proc")
                    .daemon()
                    .inheritInheritableThreadLocals(false)
                    .factory());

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
        return statOf(Path.of("/proc/self"))
                .filter(process -> Niceness.lower(id(), process.niceness()))
                .isPresent();
    }

    Proc.Usage usage() {
        return Proc.usage(folder);
    }

    /** Whether it waits for anything but a core. If that is unknown, a needless carrier costs less than unserved sockets. */
    boolean isBlocked() {
        Optional<Proc.Stat> stat = statOf(folder);
        return stat.isEmpty() || stat.get().state() != 'R';
    }

    private static Optional<Proc.Stat> statOf(Path folder) {
        try {
            return READER.submit(() -> Proc.stat(folder)).get(PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException | InterruptedException _) {
            return Optional.empty();
        } catch (ExecutionException e) {
            throw new IllegalStateException(e.getCause());
        }
    }
}
