package dev.weft.local;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;

/**
 * One start of a process.
 *
 * @param logOffset where this start's output begins in the log
 */
record Launch(LocalProcess process, long logOffset) {
    private static final int LINES_SHOWN = 8;

    /** Throws if it has died. */
    boolean hasStarted() {
        requireAlive();
        return Server.saysStarted(output());
    }

    void requireAlive() {
        if (!process.alive()) {
            List<String> lines =
                    output().lines().filter(line -> !line.startsWith("\t")).toList();
            throw new UserError(process.name() + " stopped while starting. The end of " + process.log() + ":\n  "
                    + String.join("\n  ", lines.subList(Math.max(0, lines.size() - LINES_SHOWN), lines.size())));
        }
    }

    private String output() {
        try (InputStream log = Files.newInputStream(process.log())) {
            log.skipNBytes(logOffset);
            return new String(log.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
