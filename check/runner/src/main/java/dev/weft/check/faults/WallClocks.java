package dev.weft.check.faults;

import dev.weft.local.UserError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.stream.Stream;

/** Gives processes a wall clock of their own, with libfaketime. The machine's clock is never set. */
final class WallClocks {
    private final Path folder;
    private final Path library;

    WallClocks(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        try (Stream<Path> architectures = Files.list(Path.of("/usr/lib"))) {
            library = architectures
                    .map(architecture -> architecture.resolve("faketime/libfaketimeMT.so.1"))
                    .filter(Files::exists)
                    .findFirst()
                    .orElseThrow(() -> new UserError("clock-jump needs libfaketime; install Debian's package"));
        }
        // The library leaves files there when its process is killed.
        Shell.run("mount", "-t", "tmpfs", "tmpfs", "/dev/shm");
    }

    /** The library slows every reading of a clock, so of the nodes and clients only the first have it. */
    static boolean canJump(String process) {
        return process.startsWith("controller-") || process.endsWith("-1");
    }

    void fit(String process, ProcessBuilder command) {
        if (canJump(process)) {
            set(process, 0);
            command.environment()
                    .putAll(Map.of(
                            "LD_PRELOAD", library.toString(),
                            "FAKETIME_TIMESTAMP_FILE", folder.resolve(process).toString(),
                            "FAKETIME_CACHE_DURATION", "1",
                            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                            "FAKETIME_FORCE_MONOTONIC_FIX", "0"));
        }
    }

    /** Takes effect within a second. */
    void set(String process, long offsetSeconds) {
        try {
            Path draft = Files.writeString(folder.resolve(process + ".new"), "%+d%n".formatted(offsetSeconds));
            Files.move(draft, folder.resolve(process), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
