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
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller's disk: one Ratis folder for each Raft instance, at {@code INSTANCE/GROUP}. Ratis never reopens one. They are read
 * here, as far as their checksums hold, only to offer a first state to a new era. Whatever else lies beside them is
 * left alone.
 */
final class InstanceFolders {
    private static final Logger log = LoggerFactory.getLogger(InstanceFolders.class);

    private static final Pattern INSTANCE = Pattern.compile("seat-[0-9a-f]{16}");
    private static final Pattern GROUP = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
    private static final Pattern ANY = Pattern.compile(".*", Pattern.DOTALL);

    private final Path root;

    InstanceFolders(Path root) {
        this.root = root;
    }

    static RaftGroupId groupId(Group group) {
        return RaftGroupId.valueOf(new UUID(group.era(), group.nonce()));
    }

    Path folder(long instanceId) {
        return root.resolve("seat-" + HexFormat.of().toHexDigits(instanceId));
    }

    /**
     * Returns the newest log. Of the others, it deletes those that were read whole, and sets the damaged ones aside. If
     * a file cannot be opened, it throws and changes nothing, since that log may be intact and the newest. No Raft
     * instance may be open.
     */
    Saved keepNewest() throws IOException {
        PrivateFiles.createFolder(root);
        List<Path> instances = StoredLog.list(root, INSTANCE);
        List<StoredLog> logs = new ArrayList<>();
        for (Path instance : instances) {
            for (Path group : StoredLog.list(instance, GROUP)) {
                logs.add(new StoredLog(group));
            }
        }
        logs.sort(Comparator.comparing(stored -> stored.saved().position()));
        boolean found = !logs.isEmpty() && !logs.getLast().saved().position().equals(Position.NONE);
        Saved newest = found ? logs.removeLast().saved() : Saved.NONE;
        for (StoredLog older : logs) {
            if (older.isDamaged()) {
                setAside(older.folder());
            } else {
                FileUtils.deleteFully(older.folder());
            }
        }
        for (Path instance : instances) {
            if (StoredLog.list(instance, ANY).isEmpty()) {
                Files.deleteIfExists(instance);
            }
        }
        return newest;
    }

    private void setAside(Path group) throws IOException {
        Path aside = IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> root.resolve("damaged-" + number + "-" + group.getFileName()))
                .filter(path -> !Files.exists(path))
                .findFirst()
                .orElseThrow();
        Files.move(group, aside);
        log.warn("A damaged log is kept as {}, to delete once the cluster is ready", aside);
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
}
