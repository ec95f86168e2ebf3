package dev.weft.store.log;

import dev.weft.store.Store;
import dev.weft.store.cold.ColdFile;
import dev.weft.store.delta.Slice;
import dev.weft.store.disk.Disk;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;

/**
 * Writes what could be read from a damaged log as a new one, and only then sets the old files aside. After a crash
 * half way, the next start finds damage and does it again.
 */
final class Salvage {
    private final Disk disk;
    private final Recovery found;
    private final LogStore.Sizes sizes;
    private final FrameBuffer frame = new FrameBuffer();
    private final long floor;
    private long number;
    private long position;

    private Salvage(Disk disk, Recovery found, LogStore.Sizes sizes) {
        this.disk = disk;
        this.found = found;
        this.sizes = sizes;
        this.number = found.nextSegment;
        // A gap on purpose, so that any old file left in place counts as damage.
        this.floor = found.end + 1;
        this.position = floor;
    }

    static void rewrite(Disk disk, Recovery found, LogStore.Sizes sizes) throws IOException {
        long[] old = Segment.list(disk);
        new Salvage(disk, found, sizes).writeContents();
        // The lost part of the log may have pointed into these.
        Set<Integer> unknown = new TreeSet<>(ColdFile.list(disk).keySet());
        unknown.removeAll(found.contents.coldFiles());
        for (int file : unknown) {
            disk.rename(ColdFile.name(file), "damaged-" + found.nextSegment + "-" + ColdFile.name(file));
        }
        for (long number : old) {
            setAside(disk, number, found);
        }
    }

    static void setAside(Disk disk, long segment, Recovery found) throws IOException {
        disk.rename(Segment.name(segment), "damaged-" + found.nextSegment + "-" + Segment.name(segment));
        disk.syncFolder();
    }

    private void writeContents() throws IOException {
        frame.add(RecordType.NODE_META, 0, Slice.of(found.contents.meta()));
        for (var entry : found.contents.copies().entrySet()) {
            int shard = entry.getKey();
            frame.add(RecordType.SNAPSHOT, shard, Slice.of(Bytes.NONE));
            Store.Scan scan = entry.getValue().scan();
            for (boolean more = true; more; ) {
                if (frame.size() >= sizes.maxSegment()) {
                    writeFile();
                }
                Out chunk = new Out();
                more = scan.next(chunk, sizes.chunk());
                frame.add(RecordType.SNAPSHOT_CHUNK, shard, Slice.of(chunk));
            }
            frame.add(RecordType.SNAPSHOT_END, shard, Slice.of(entry.getValue().meta));
        }
        writeFile();
    }

    private void writeFile() throws IOException {
        try (Disk.File file = disk.open(Segment.name(number))) {
            frame.commit(file, 0, number++, found.identity.mark(), found.salt(), position, floor);
        }
        disk.syncFolder();
        position += frame.recordBytes();
        frame.clear();
    }
}
