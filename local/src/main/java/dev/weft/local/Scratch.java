package dev.weft.local;

import dev.weft.local.os.Folders;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A temporary folder, and perhaps a cluster in it. Both go when it is closed or the JVM exits. The cluster's logs stay
 * only if it is closed before {@link #discardLogs}, which is to say after a failure.
 */
public final class Scratch implements AutoCloseable {
    private final Path dir;
    private final Undo undo;
    private volatile boolean failed;
    private boolean logsDiscarded;

    public Scratch(String prefix) {
        Path parent = Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));
        try {
            dir = Files.createTempDirectory(parent, prefix).toAbsolutePath();
        } catch (IOException e) {
            throw new UserError("cannot make a folder in " + parent + "; set TMPDIR to one that you may write", e);
        }
        undo = new Undo(this::remove);
    }

    public Path dir() {
        return dir;
    }

    /** Reports its progress on standard error. */
    public LocalCluster startCluster(ClusterSpec spec) throws InterruptedException {
        Consumer<String> progress = line -> System.err.println("weft: " + line);
        progress.accept("starting " + spec.nodes() + " nodes and the controllers in " + dir);
        return LocalCluster.up(dir, spec, Lifetime.OWNED, progress);
    }

    public void discardLogs() {
        logsDiscarded = true;
    }

    @Override
    public void close() {
        failed = !logsDiscarded && !Undo.isExiting();
        undo.close();
    }

    private void remove() {
        if (LocalCluster.exists(dir)) {
            LocalCluster.open(dir).close();
        }
        Path logs = dir.resolve("logs");
        if (failed && Files.exists(logs)) {
            Stream.of(Objects.requireNonNull(dir.toFile().listFiles()))
                    .map(File::toPath)
                    .filter(path -> !path.equals(logs))
                    .forEach(Folders::delete);
            System.err.println("weft: the cluster's logs are kept in " + logs);
        } else {
            Folders.delete(dir);
        }
    }
}
