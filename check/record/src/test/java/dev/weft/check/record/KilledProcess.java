package dev.weft.check.record;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Writes a record that was never closed, which a {@link Recorder} cannot do. */
public final class KilledProcess {
    private KilledProcess() {}

    public static void record(Path file, List<Event> events) throws IOException {
        Files.write(file, RecordFile.HEADER);
        Files.write(file, RecordFile.block(events), StandardOpenOption.APPEND);
    }
}
