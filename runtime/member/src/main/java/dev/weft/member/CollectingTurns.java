package dev.weft.member;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weft.config.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Has the processes that share some cores collect one after another. A cycle takes a whole core, whatever its priority, and two at
 * once delay a call far more than two in a row.
 *
 * <p>A turn is a lock on one byte of an empty file, so it ends with its process. It only steers: a process that cannot wait, or
 * cannot use the file, goes ahead without one.
 */
final class CollectingTurns {
    private static final int CORES_PER_TURN = 8;
    private static final long LOOK_NANOS = 50_000_000;

    private final Path file;
    private final long firstByte;
    private final int turns;

    CollectingTurns(Path file, long firstByte, int turns) {
        this.file = file;
        this.firstByte = firstByte;
        this.turns = turns;
    }

    /** Shared with this user's other processes that may run on the very same cores. */
    static CollectingTurns ofOwnCores() {
        return new CollectingTurns(
                Path.of(System.getProperty("java.io.tmpdir"), ".weft-collecting-" + System.getProperty("user.name")),
                Integer.toUnsignedLong(ownCores().hashCode()) << Short.SIZE,
                Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_TURN));
    }

    private static String ownCores() {
        try {
            return Files.readAllLines(Path.of("/proc/self/status"), StandardCharsets.ISO_8859_1).stream()
                    .filter(line -> line.startsWith("Cpus_allowed_list:"))
                    .findFirst()
                    .orElse("");
        } catch (IOException e) {
            return "";
        }
    }

    /** Runs the cycle once: in a turn, or without one as soon as it may no longer wait. */
    void run(Runnable cycle, BooleanSupplier mayWait) {
        boolean ran = false;
        // Closing the file ends the turn. Opened only for writing, a pipe in its place would block.
        try (FileChannel channel =
                FileChannel.open(file, Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS), PrivateFiles.FILE)) {
            while (!take(channel) && mayWait.getAsBoolean()) {
                LockSupport.parkNanos(LOOK_NANOS);
            }
            ran = true;
            cycle.run();
        } catch (IOException e) {
            if (!ran) {
                cycle.run();
            }
        }
    }

    private boolean take(FileChannel channel) throws IOException {
        for (int turn = 0; turn < turns; turn++) {
            if (channel.tryLock(firstByte + turn, 1, false) != null) {
                return true;
            }
        }
        return false;
    }
}
