package dev.weft.check.workload;

import dev.weft.check.record.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A time read in any process. On the reader's own machine it is exact; from another it is the wall clock's. */
record Moment(String machine, long nanoTime, long wallMillis) {
    private static final String MACHINE = bootId();

    static Moment now() {
        return new Moment(MACHINE, System.nanoTime(), System.currentTimeMillis());
    }

    long on(Clock clock) {
        return machine.equals(MACHINE) ? clock.at(nanoTime) : wallMillis * 1_000;
    }

    private static String bootId() {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).substring(0, 8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
