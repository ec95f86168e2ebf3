package dev.weft.controller.ratis;

import dev.weft.config.PrivateFiles;
import dev.weft.controller.quorum.Consensus.Group;
import dev.weft.controller.quorum.Consensus.Position;
import dev.weft.controller.quorum.Consensus.Saved;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller's disk: one Ratis folder for each seat, at {@code SEAT/GROUP}. Ratis never reopens one. They are read
 * here, as far as their checksums hold, only to offer a first state to a new era.
 */
final class SeatFolders {
    private static final Logger log = LoggerFactory.getLogger(SeatFolders.class);

    private final Path root;

    SeatFolders(Path root) {
        this.root = root;
    }

    static RaftGroupId groupId(Group group) {
        return RaftGroupId.valueOf(new UUID(group.era(), group.nonce()));
    }

    Path folder(long seatId) {
        return root.resolve("seat-" + HexFormat.of().toHexDigits(seatId));
    }

    /** Returns the newest log, and deletes the others. No seat may be open. */
    Saved keepNewest() throws IOException {
        PrivateFiles.createFolder(root);
        List<Path> seats = list(root);
        Saved newest = Saved.NONE;
        Path kept = null;
        for (Path seat : seats) {
            Saved saved = read(seat);
            if (saved.position().compareTo(newest.position()) > 0) {
                newest = saved;
                kept = seat;
            }
        }
        for (Path seat : seats) {
            if (!seat.equals(kept)) {
                FileUtils.deleteFully(seat);
            }
        }
        return newest;
    }

    /** The snapshot file's contents: a checksum, then the state. */
    static byte[] seal(byte[] state) {
        return new Out().i32(Bytes.checksum(state)).raw(state, 0, state.length).toBytes();
    }

    static byte[] unseal(Path file) throws IOException {
        In in = new In(Files.readAllBytes(file));
        if (in.remaining() >= Integer.BYTES) {
            int expected = in.i32();
            byte[] state = in.raw(in.remaining());
            if (Bytes.checksum(state) == expected) {
                return state;
            }
        }
        throw new IOException(file + " fails its checksum");
    }

    private static Saved read(Path seat) {
        try {
            List<Path> groups = list(seat);
            return groups.isEmpty() ? Saved.NONE : readGroup(groups.getFirst());
        } catch (IOException | IllegalArgumentException e) {
            log.warn("Ignoring the damaged log in {}: {}", seat, e.toString());
            return Saved.NONE;
        }
    }

    private static Saved readGroup(Path group) throws IOException {
        long era = UUID.fromString(group.toFile().getName()).getMostSignificantBits();
        TermIndex last = TermIndex.valueOf(0, -1);
        byte[] snapshot = new byte[0];
        for (Path file : list(group.resolve("sm"))) {
            if (SimpleStateMachineStorage.SNAPSHOT_REGEX
                    .matcher(file.toFile().getName())
                    .matches()) {
                TermIndex upTo = SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile());
                try {
                    if (upTo.compareTo(last) > 0) {
                        snapshot = unseal(file);
                        last = upTo;
                    }
                } catch (IOException e) {
                    log.warn("Ignoring a damaged snapshot: {}", e.toString());
                }
            }
        }
        Map<Long, LogEntryProto> byIndex = readSegments(group.resolve("current"));
        List<byte[]> entries = new ArrayList<>();
        for (LogEntryProto next;
                (next = byIndex.get(last.getIndex() + 1)) != null && next.getTerm() >= last.getTerm(); ) {
            last = TermIndex.valueOf(next);
            if (next.hasStateMachineLogEntry()) {
                entries.add(next.getStateMachineLogEntry().getLogData().toByteArray());
            }
        }
        // A log that does not reach its era's first state must not displace the era before.
        boolean hasState = snapshot.length > 0 || !entries.isEmpty();
        return hasState ? new Saved(new Position(era, last.getTerm(), last.getIndex()), snapshot, entries) : Saved.NONE;
    }

    private static Map<Long, LogEntryProto> readSegments(Path folder) throws IOException {
        Map<Long, LogEntryProto> byIndex = new HashMap<>();
        for (Path file : list(folder)) {
            try {
                LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
                if (segment != null) {
                    LogSegment.readSegmentFile(
                            file.toFile(),
                            segment.getStartEnd(),
                            RatisSettings.LARGEST_ENTRY,
                            CorruptionPolicy.EXCEPTION,
                            null,
                            entry -> byIndex.put(entry.getIndex(), entry));
                }
            } catch (IOException | RuntimeException e) {
                log.warn("Ignoring the rest of the damaged log segment {}: {}", file, e.toString());
            }
        }
        return byIndex;
    }

    private static List<Path> list(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }
}
