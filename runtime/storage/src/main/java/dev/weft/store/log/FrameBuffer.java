package dev.weft.store.log;

import dev.weft.store.delta.Slice;
import dev.weft.store.disk.Disk;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Gathers the records of one {@link LogFrame}, behind room for its header. A huge body stays in its own array. */
final class FrameBuffer {
    private static final int FIRST_BYTES = 256;
    private static final int MAX_KEPT_BYTES = 1 << 20;

    /** All that comes before {@link #latest}. */
    private final List<Slice> earlier = new ArrayList<>();

    private int earlierBytes;
    private Out latest = new Out(FIRST_BYTES);

    FrameBuffer() {
        clear();
    }

    void add(RecordType type, int shard, Slice body) {
        add(type, shard, body.array(), body.offset(), body.length(), Bytes.NONE);
    }

    /** The record's body is that range, and then the rest. */
    void add(RecordType type, int shard, byte[] head, int offset, int length, byte[] rest) {
        type.writeHead(latest, shard, length + rest.length);
        add(head, offset, length);
        if (rest.length > 0) {
            add(rest, 0, rest.length);
        }
    }

    /** A buffer that has grown large is left as it is, since each doubling would copy it under the loop lock. */
    private void add(byte[] part, int offset, int length) {
        if (length > Bytes.HUGE) {
            setAside(Slice.of(latest));
            setAside(new Slice(part, offset, length));
            latest = new Out(FIRST_BYTES);
            return;
        }
        if (latest.size() > MAX_KEPT_BYTES) {
            setAside(Slice.of(latest));
            latest = new Out(2 * MAX_KEPT_BYTES);
        }
        latest.raw(part, offset, length);
    }

    private void setAside(Slice part) {
        earlierBytes = Math.addExact(earlierBytes, part.length());
        earlier.add(part);
    }

    /** With the header. */
    int size() {
        return Math.addExact(earlierBytes, latest.size());
    }

    int recordBytes() {
        return size() - LogFrame.SEALED_HEADER;
    }

    void clear() {
        earlier.clear();
        earlierBytes = 0;
        if (latest.array().length > MAX_KEPT_BYTES) {
            latest = new Out(FIRST_BYTES);
        }
        latest.truncate(LogFrame.SEALED_HEADER);
    }

    /** Fills in the header, and writes the frame to the disk. */
    void commit(Disk.File file, long offset, long segment, int owner, long salt, long start, long floor)
            throws IOException {
        List<Slice> parts = new ArrayList<>(earlier);
        parts.add(Slice.of(latest));
        Bytes.setI64(parts.getFirst().array(), LogFrame.HEADER, LogFrame.seal(salt, offset));
        new LogFrame(segment, FolderOwner.FORMAT, owner, start, floor, size() - LogFrame.HEADER, checksum(parts))
                .header()
                .copyTo(parts.getFirst().array(), 0);
        long at = offset;
        for (Slice part : parts) {
            file.write(at, part.array(), part.offset(), part.length());
            at += part.length();
        }
        file.sync();
    }

    private static int checksum(List<Slice> parts) {
        var crc = new CRC32C();
        int skipped = LogFrame.HEADER;
        for (Slice part : parts) {
            crc.update(part.array(), part.offset() + skipped, part.length() - skipped);
            skipped = 0;
        }
        return (int) crc.getValue();
    }
}
