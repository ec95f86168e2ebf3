package dev.weft.cli.admin;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.cli.common.Console;
import dev.weft.config.PrivateFiles;
import dev.weft.local.UserError;
import dev.weft.thread.LineFeed;
import dev.weft.thread.ObjectViews.Line;
import dev.weft.thread.api.RefusedCursorException;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code weft export --follow}: prints a class's changes until it is stopped, and keeps its cursor in a file. */
final class Following {
    /** The file is synced, so it is replaced no more often than this. */
    private static final Duration STORE_EVERY = Duration.ofMillis(200);

    /** With no changes, only the cursor's age is at stake. */
    private static final Duration REFRESH_EVERY = Duration.ofMinutes(1);

    /** A larger file is no cursor of any cluster's. */
    private static final long MOST_FILE_BYTES = 16 << 20;

    private final @Nullable Path file;
    private final @Nullable String firstCursor;

    /** Reads the file, if there is one. */
    Following(@Nullable Path file) {
        this.file = file;
        this.firstCursor = file == null ? null : read(file);
    }

    private static @Nullable String read(Path file) {
        try {
            if (Files.size(file) > MOST_FILE_BYTES) {
                throw new UserError(file + " is too large to be a cursor");
            }
            return new String(Files.readAllBytes(file), StandardCharsets.UTF_8).replace("\uFEFF", "");
        } catch (NoSuchFileException _) {
            if (!Files.isDirectory(file.toAbsolutePath().resolveSibling("."))) {
                throw new UserError("the folder of the cursor's file " + file + " does not exist");
            }
            return null;
        } catch (IOException e) {
            throw new UserError("cannot read the cursor in " + file + ": " + e, e);
        }
    }

    /** Returns only once the process is ending. An IOException is the output's. */
    void print(Tool tool, String type, Writer out) throws IOException, InterruptedException {
        try (LineFeed feed = tool.viewing(views -> views.changes(type, firstCursor, Long.MAX_VALUE))) {
            long storedNanos = System.nanoTime() - REFRESH_EVERY.toNanos();
            boolean hasPrinted = false;
            while (true) {
                List<Line> lines = feed.poll(STORE_EVERY);
                for (Line line : lines) {
                    out.append(line.json()).append('\n');
                }
                out.flush();
                hasPrinted |= !lines.isEmpty();
                if (System.nanoTime() - storedNanos >= (hasPrinted ? STORE_EVERY : REFRESH_EVERY).toNanos()) {
                    store(feed);
                    storedNanos = System.nanoTime();
                    hasPrinted = false;
                }
            }
        } catch (RefusedCursorException e) {
            throw new UserError(e.getMessage() + (file == null ? "" : " To do so, delete " + file + "."), e);
        } catch (RefusedError | IllegalStateException e) {
            throw new UserError(Console.plain(String.valueOf(e.getMessage())), e);
        } catch (ThreadFailedError _) {
            // A poll fails only once this process has left the cluster, as on Ctrl-C.
        }
    }

    /** If the output is a file, it is synced first. Else a power cut could leave the cursor ahead of it. */
    private void store(LineFeed feed) throws IOException {
        if (file != null) {
            if (Files.isRegularFile(Path.of("/dev/stdout"))) {
                FileDescriptor.out.sync();
            }
            try {
                PrivateFiles.replace(file, feed.cursor() + "\n");
            } catch (IOException e) {
                throw new UserError("cannot store the cursor in " + file + ": " + e, e);
            }
        }
    }
}
