package dev.weft.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderSyncTest {
    @Test
    void theNameOfEachFolderThatIsMadeIsSynced(@TempDir Path temporary) throws IOException {
        Path dir = temporary.toRealPath();
        Path events = dir.resolve("events");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            new FolderDisk(dir.resolve("data/node-1")).close();
            recording.dump(events);
        }
        assertThat(RecordingFile.readAllEvents(events))
                .map(event -> event.getString("path"))
                .contains(dir.toString(), dir.resolve("data").toString());
    }
}
