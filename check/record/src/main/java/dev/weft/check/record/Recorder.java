package dev.weft.check.record;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Writes a {@link RecordFile} on its own thread, so that a thread that is interrupted or dead cannot harm it. */
public final class Recorder implements AutoCloseable {
    private static final Duration WRITE_GAP = Duration.ofMillis(10);
    private static final int WRITES_PER_SYNC = 50;

    private final Queue<Event> queue = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Void> writer;

    /** Creates the file. {@code onDisk} hears of each event once it would survive a power cut. */
    public Recorder(Path file, String process, Consumer<Event> onDisk) throws IOException {
        FileOutputStream out = new FileOutputStream(Files.createFile(file).toFile());
        out.write(RecordFile.HEADER);
        add(new Event.Opened(process));
        writer = CompletableFuture.runAsync(
                () -> writeUntilClosed(out, onDisk),
                Thread.ofPlatform().name("recorder").daemon()::start);
    }

    public void add(Event event) {
        queue.add(event);
    }

    @Override
    public void close() {
        add(new Event.Closed());
        writer.join();
    }

    private void writeUntilClosed(FileOutputStream out, Consumer<Event> onDisk) {
        try (out) {
            List<Event> unsynced = new ArrayList<>();
            boolean closed = false;
            for (int round = 1; !closed; round++) {
                LockSupport.parkNanos(WRITE_GAP.toNanos());
                List<Event> batch = new ArrayList<>();
                for (Event event; !closed && (event = queue.poll()) != null; ) {
                    batch.add(event);
                    closed = event instanceof Event.Closed;
                }
                if (!batch.isEmpty()) {
                    out.write(RecordFile.block(batch));
                    unsynced.addAll(batch);
                }
                if (closed || round % WRITES_PER_SYNC == 0) {
                    out.getFD().sync();
                    unsynced.forEach(onDisk);
                    unsynced.clear();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
