package dev.weft.store.log;

import dev.weft.store.disk.Disk;
import dev.weft.wire.Out;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All that can be read of a file. A bad sector shows as a read error, so each block that gives one is left as zeros. */
final class FileBytes {
    private static final Logger LOG = LoggerFactory.getLogger(FileBytes.class);

    /** The page cache fails a whole page for one sector. */
    private static final int BLOCK = 4096;

    final Out bytes = new Out();

    /** The offset after the last block that could not be read; 0 if all could. */
    private long unreadableTo;

    /** Reads another file into the same buffer. Only a want of permission, which is no damage, is thrown. */
    void read(Disk disk, String name) throws IOException {
        bytes.truncate(0);
        unreadableTo = 0;
        try {
            int size = Math.toIntExact(disk.size(name));
            bytes.reserve(size);
            bytes.truncate(size);
            disk.read(name, 0, bytes.array(), 0, size);
        } catch (AccessDeniedException e) {
            throw new IOException(
                    "this user may not read " + name + " in " + disk + ": give the folder's files to the node's user",
                    e);
        } catch (IOException e) {
            LOG.error("Cannot read all of {} in {}: {}. The disk may be failing", name, disk, "" + e);
            unreadableTo = bytes.size() == 0 ? Long.MAX_VALUE : 0;
            readBlocks(disk, name);
        }
    }

    boolean unreadableAfter(long offset) {
        return unreadableTo > offset;
    }

    private void readBlocks(Disk disk, String name) {
        for (int at = 0; at < bytes.size(); at += BLOCK) {
            int length = Math.min(BLOCK, bytes.size() - at);
            try {
                disk.read(name, at, bytes.array(), at, length);
            } catch (IOException badSector) {
                Arrays.fill(bytes.array(), at, at + length, (byte) 0);
                unreadableTo = (long) at + length;
            }
        }
    }
}
