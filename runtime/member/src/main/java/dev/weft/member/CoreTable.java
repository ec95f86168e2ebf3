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
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A file in which the busy members of one machine tell each other which core each is bound to, and how much of it that uses.
 *
 * <p>A process owns the row whose first byte it has locked. A row counts only while it is renewed, so that of a process that has
 * ended or is frozen soon leaves its core to others. Anything may stand in the file, since it only steers.
 */
final class CoreTable implements AutoCloseable {
    static final long FRESH_NANOS = 1_000_000_000;

    private static final int ROW_BYTES = Long.BYTES + Integer.BYTES + Float.BYTES;
    private static final int ROWS = 1_024;

    /** A leader uses that share of that core. One that is not bound has left it to a stranger, and keeps others from taking its place. */
    record Claim(int core, double share, boolean isBound) {}

    private final FileChannel channel;
    private final ByteBuffer rows = ByteBuffer.allocate(ROWS * ROW_BYTES);
    private int ownPosition = -1;

    CoreTable(Path file) throws IOException {
        channel = FileChannel.open(file, Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS), PrivateFiles.FILE);
    }

    /** Those of the other processes. Times are {@code System.nanoTime()}, which all of them share. */
    List<Claim> claims(long now) throws IOException {
        List<Claim> claims = new ArrayList<>();
        channel.read(rows.clear(), 0);
        for (rows.flip(); rows.remaining() >= ROW_BYTES; ) {
            boolean isOwn = rows.position() == ownPosition;
            long age = now - rows.getLong();
            int core = rows.getInt();
            double share = rows.getFloat();
            if (!isOwn && -FRESH_NANOS < age && age < FRESH_NANOS && Math.abs(share) > 0) {
                claims.add(new Claim(core, Math.abs(share), share > 0));
            }
        }
        return claims;
    }

    void claim(long now, Claim claim) throws IOException {
        for (int row = 0; ownPosition < 0; row++) {
            if (row == ROWS) {
                throw new IOException("over " + ROWS + " processes have a row");
            }
            if (channel.tryLock((long) row * ROW_BYTES, 1, false) != null) {
                ownPosition = row * ROW_BYTES;
            }
        }
        float signed = (float) (claim.isBound() ? claim.share() : -claim.share());
        channel.write(
                rows.clear().putLong(now).putInt(claim.core()).putFloat(signed).flip(), ownPosition);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
