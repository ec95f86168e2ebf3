package dev.weft.local;

import dev.weft.config.PrivateFiles;
import dev.weft.local.os.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The JVM's caches of loaded and linked classes, for this installation and JDK. {@code bin/launch} names their folder
 * after what they depend on, so a stale one is never found. Everything works without them, only slower.
 *
 * <p>The folder appears whole or not at all. An empty one says that making it failed, so that not every start tries again.
 */
public final class StartCache {
    private static final String FOLDER_PROPERTY = "weft.cache";

    /** A cache's folder is named by a checksum. Anything else beside it is not Weft's to delete. */
    private static final String OWN_NAMES = "[0-9]+|draft";

    private StartCache() {}

    /** Never fails, and does nothing in an installation that this user may not change. */
    public static void makeIfMissing(Consumer<String> progress) throws InterruptedException {
        String folder = System.getProperty(FOLDER_PROPERTY);
        if (folder == null
                || Files.exists(Path.of(folder))
                || !Files.isWritable(Installation.current().home())) {
            return;
        }
        try {
            make(Path.of(folder), false, progress);
        } catch (UserError e) {
            if (Undo.isExiting()) {
                throw e;
            }
            progress.accept(e.getMessage() + "; processes will start more slowly until `weft prepare` succeeds");
        }
    }

    /** Makes it afresh, or throws. */
    public static void make(Consumer<String> progress) throws InterruptedException {
        String folder = System.getProperty(FOLDER_PROPERTY);
        if (folder == null) {
            throw new UserError("this process was not started by bin/weft; use that");
        }
        make(Path.of(folder), true, progress);
    }

    private static synchronized void make(Path folder, boolean afresh, Consumer<String> progress)
            throws InterruptedException {
        Path root = Objects.requireNonNull(folder.getParent());
        try {
            Files.createDirectories(root);
            try (FileChannel lock = FileChannel.open(
                            root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    FileLock _ = lock.lock()) {
                if (afresh || !Files.exists(folder)) {
                    progress.accept("preparing for fast starts, once for this installation");
                    // Processes that run keep their mapping of a deleted cache.
                    list(root).stream()
                            .filter(path -> path.toFile().getName().matches(OWN_NAMES))
                            .forEach(Folders::delete);
                    fill(Files.createDirectory(root.resolve("draft")), folder);
                }
            }
        } catch (IOException | UncheckedIOException | UserError e) {
            String why = e instanceof UserError ? e.getMessage() : e.toString();
            throw new UserError("cannot prepare " + root + ": " + why, e);
        }
    }

    private static void fill(Path draft, Path folder) throws IOException, InterruptedException {
        try {
            Training.run(draft);
            for (Path file : list(draft)) {
                PrivateFiles.sync(file);
            }
            Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException | RuntimeException e) {
            if (!Undo.isExiting()) {
                Files.createDirectories(folder);
            }
            throw e;
        } finally {
            Folders.delete(draft);
        }
    }

    private static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.toList();
        }
    }
}
