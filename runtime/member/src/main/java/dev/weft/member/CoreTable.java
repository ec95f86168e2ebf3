package dev.weft.member;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weft.config.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * A file in which the busy members of one machine tell each other which core each is bound to, and how much of it that uses.
 *
 * <p>A process owns the row whose first byte it has locked. A row counts only while it is renewed, so that of a process that has
 * ended or is frozen soon leaves its core to others. Anything may stand in the file, since it only steers.
 */
final class CoreTable implements AutoCloseable {
    static final long FRESH_NANOS = 700_000_000;

    private static final int ROW_BYTES = Long.BYTES + Integer.BYTES + Float.BYTES;
    private static final int ROWS = 1_024;

    private final FileChannel channel;
    private final ByteBuffer rows = ByteBuffer.allocate(ROWS * ROW_BYTES);
    private int ownPosition = -1;

    CoreTable(Path file) throws IOException {
        channel = FileChannel.open(file, Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS), PrivateFiles.FILE);
    }

    /** The share of each core that other processes have claimed. Times are {@code System.nanoTime()}, which all of them share. */
    Map<Integer, Double> claims(long now) throws IOException {
        Map<Integer, Double> claims = new HashMap<>();
        channel.read(rows.clear(), 0);
        for (rows.flip(); rows.remaining() >= ROW_BYTES; ) {
            boolean isOwn = rows.position() == ownPosition;
            long age = now - rows.getLong();
            int core = rows.getInt();
            double share = rows.getFloat();
            if (!isOwn && -FRESH_NANOS < age && age < FRESH_NANOS && share > 0) {
                claims.merge(core, share, Double::sum);
            }
        }
        return claims;
    }

    void claim(long now, int core, double share) throws IOException {
        for (int row = 0; ownPosition < 0; row++) {
            if (row == ROWS) {
                throw new IOException("over " + ROWS + " processes have a row");
            }
            if (channel.tryLock((long) row * ROW_BYTES, 1, false) != null) {
                ownPosition = row * ROW_BYTES;
            }
        }
        channel.write(
                rows.clear().putLong(now).putInt(core).putFloat((float) share).flip(), ownPosition);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
