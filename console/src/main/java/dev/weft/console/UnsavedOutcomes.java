package dev.weft.console;

import dev.weft.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Bounds the heap that ended calls take until their outcomes are saved. Results come faster than they can be saved, and their size
 * is not known before the call has run. So one that finds no room waits in a temporary file, which only its owner can read.
 */
final class UnsavedOutcomes {
    /** One of up to this length is covered by its call's place in the {@link Room}. */
    private static final int SMALL_CHARS = 2 << 10;

    /** It is used once. */
    interface Kept {
        /** Waits for room, which is free again when the saver ends. */
        void saveWith(Consumer<String> saver);
    }

    private final Semaphore room;
    private final Path folder;

    UnsavedOutcomes(long chars, Path folder) {
        this.room = new Semaphore(Math.clamp(chars, HttpLimits.MAX_BODY_BYTES, Integer.MAX_VALUE), true);
        this.folder = folder;
    }

    Kept keep(String outcome) {
        int chars = outcome.length();
        if (chars <= SMALL_CHARS) {
            return saver -> saver.accept(outcome);
        }
        if (!room.hasQueuedThreads() && room.tryAcquire(chars)) {
            return saver -> inRoom(chars, () -> saver.accept(outcome));
        }
        try {
            Path file = write(outcome);
            int checksum = Bytes.checksum(outcome);
            return saver -> {
                room.acquireUninterruptibly(chars);
                inRoom(chars, () -> saver.accept(takeBack(file, checksum)));
            };
        } catch (IOException e) {
            String lost =
                    Outcomes.withoutResult(outcome, "the console had no room for it in its heap or in a file: " + e);
            return saver -> saver.accept(lost);
        }
    }

    private void inRoom(int chars, Runnable action) {
        try {
            action.run();
        } finally {
            room.release(chars);
        }
    }

    private Path write(String outcome) throws IOException {
        Path file = Files.createTempFile(folder, "weft-outcome-", ".json");
        try {
            return Files.writeString(file, outcome);
        } catch (IOException e) {
            Files.delete(file);
            throw e;
        }
    }

    private static String takeBack(Path file, int checksum) {
        try {
            byte[] outcome = Files.readAllBytes(file);
            Files.delete(file);
            if (Bytes.checksum(outcome) != checksum) {
                throw new IOException(file + " is damaged");
            }
            return new String(outcome, StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
