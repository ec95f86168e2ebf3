package dev.weft.controller.ratis;

import dev.weft.controller.quorum.Consensus.Position;
import dev.weft.controller.quorum.Consensus.Saved;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The log that Ratis has left in one group's folder, read as far as its checksums hold. */
final class StoredLog {
    private static final Logger log = LoggerFactory.getLogger(StoredLog.class);
    private static final Pattern SEGMENT = Pattern.compile("log_(inprogress_|[0-9]+-)[0-9]+");

    private final Path folder;
    private final TreeMap<Long, LogEntryProto> byIndex = new TreeMap<>();
    private final List<byte[]> entries = new ArrayList<>();
    private TermIndex last = TermIndex.valueOf(0, -1);
    private byte[] snapshot = new byte[0];
    private boolean damaged;

    /** Throws if a file or folder cannot be opened, as for want of permission or descriptors. That is no damage. */
    StoredLog(Path folder) throws IOException {
        this.folder = folder;
        readEach(list(folder.resolve("sm"), SimpleStateMachineStorage.SNAPSHOT_REGEX), this::readSnapshot);
        readEach(list(folder.resolve("current"), SEGMENT), this::readSegment);
        for (LogEntryProto next;
                (next = byIndex.get(last.getIndex() + 1)) != null && next.getTerm() >= last.getTerm(); ) {
            last = TermIndex.valueOf(next);
            if (next.hasStateMachineLogEntry()) {
                entries.add(next.getStateMachineLogEntry().getLogData().toByteArray());
            }
        }
        damaged |= byIndex.higherKey(last.getIndex()) != null;
    }

    /** What the folder holds under such names, which is nothing if the folder is missing. */
    static List<Path> list(Path folder, Pattern names) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> names.matcher(file.toFile().getName()).matches())
                    .sorted()
                    .toList();
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }

    Path folder() {
        return folder;
    }

    boolean isDamaged() {
        return damaged;
    }

    Saved saved() {
        long era = UUID.fromString(folder.toFile().getName()).getMostSignificantBits();
        // A log that does not reach its era's first state must not displace the era before.
        boolean hasState = snapshot.length > 0 || !entries.isEmpty();
        return hasState ? new Saved(new Position(era, last.getTerm(), last.getIndex()), snapshot, entries) : Saved.NONE;
    }

    private void readEach(List<Path> files, Reader reader) throws IOException {
        for (Path file : files) {
            try {
                reader.read(file);
            } catch (FileSystemException e) {
                throw e;
            } catch (IOException | RuntimeException e) {
                log.warn("Ignoring the rest of the damaged file {}: {}", file, e.toString());
                damaged = true;
            }
        }
    }

    private void readSnapshot(Path file) throws IOException {
        TermIndex upTo = SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile());
        if (upTo.compareTo(last) > 0) {
            snapshot = InstanceFolders.unseal(file);
            last = upTo;
        }
    }

    private void readSegment(Path file) throws IOException {
        // Ratis takes a file whose size it cannot learn to be empty, and deletes it. This throws instead.
        if (Files.size(file) > 0) {
            LogSegment.readSegmentFile(
                    file.toFile(),
                    LogSegmentPath.matchLogSegment(file).getStartEnd(),
                    RatisSettings.LARGEST_ENTRY,
                    CorruptionPolicy.EXCEPTION,
                    null,
                    entry -> byIndex.put(entry.getIndex(), entry));
        }
    }

    private interface Reader {
        void read(Path file) throws IOException;
    }
}
