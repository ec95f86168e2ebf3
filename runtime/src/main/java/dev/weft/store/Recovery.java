package dev.weft.store;

import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a folder's log at the start.
 *
 * <p>Every undamaged frame is found, wherever it lies. Bad bytes after the last one are a torn tail, and ignored: new
 * frames go to a new file. A break in the positions, or a start later than the last frame's floor, is damage.
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private static final int PARALLEL_BYTES = 1 << 20;

    final FolderOwner identity;
    final Contents contents = new Contents();

    /** The files that have frames, oldest first. */
    final List<Segment> segments = new ArrayList<>();

    long nextSegment = 1;

    /** The position after the last record. */
    long end;

    Store.@Nullable Damage damage;

    private final Disk disk;
    private final List<Replay> replays = Replay.lanes();
    private final List<Segment> frameless = new ArrayList<>();
    private long start = -1;
    private long floor;
    private boolean broken;
    private int lastChecksum;
    private byte[] lastFrame = Bytes.NONE;
    private int lastOffset;

    private Recovery(Disk disk, FolderOwner identity) {
        this.disk = disk;
        this.identity = identity;
    }

    static Recovery run(Disk disk, FolderOwner identity, LogStore.Sizes sizes) throws IOException {
        boolean marked = identity.check(disk);
        Recovery found = new Recovery(disk, identity);
        found.read();
        if (!marked) {
            identity.write(disk);
        }
        Store.Damage damage = found.damage;
        if (damage != null) {
            LOG.error(
                    "The log in {} is damaged. Its files are kept as damaged-*, to delete once the cluster is ready. "
                            + "Shards to rebuild from other nodes: {} (cut short) and {} (lost)",
                    disk,
                    damage.shortened(),
                    damage.lost());
            Salvage.rewrite(disk, found, sizes);
            found = new Recovery(disk, identity);
            found.read();
            if (found.damage != null) {
                throw new IOException("the disk of " + disk + " does not return what was just written: replace it");
            }
            found.damage = damage;
        }
        found.settle();
        return found;
    }

    private void read() throws IOException {
        Out file = new Out();
        for (long number : Segment.list(disk)) {
            file.truncate(0);
            disk.read(Segment.name(number), file);
            Segment segment = new Segment(number, file.size());
            List<Replay.Batch> batches = new ArrayList<>();
            int last = 0;
            for (int offset = 0; offset <= file.size() - LogFrame.HEADER; ) {
                LogFrame frame = LogFrame.maybeRead(file, offset, number);
                if (frame == null) {
                    offset += LogFrame.ALIGNMENT;
                } else {
                    take(frame, new Slice(file.array(), offset + LogFrame.HEADER, frame.length()), batches);
                    last = offset;
                    offset += LogFrame.span(LogFrame.HEADER + frame.length());
                    segment.offset = offset;
                    segment.end = end;
                }
            }
            if (segment.end > 0) {
                lastOffset = last;
                lastFrame = Arrays.copyOfRange(file.array(), last, (int) Math.min(segment.offset, file.size()));
            }
            (file.size() > PARALLEL_BYTES ? replays.parallelStream() : replays.stream())
                    .forEach(replay -> batches.forEach(replay::apply));
            (segment.end > 0 ? segments : frameless).add(segment);
            nextSegment = number + 1;
        }
        Store.Damage behind = Replay.finish(replays, contents);
        if (broken
                || start > floor
                || !behind.shortened().isEmpty()
                || !behind.lost().isEmpty()) {
            damage = behind;
        }
    }

    private void take(LogFrame frame, Slice records, List<Replay.Batch> batches) throws IOException {
        if (frame.format() != FolderOwner.FORMAT) {
            throw FolderOwner.tooNew(disk, Integer.toString(frame.format()));
        }
        if (frame.owner() != identity.mark()) {
            throw identity.foreign(disk, "another node or cluster");
        }
        if (frame.start() + frame.length() == end && frame.checksum() == lastChecksum) {
            // Written again after a failure that it survived.
            return;
        }
        boolean gap = start >= 0 && frame.start() != end;
        broken |= gap;
        if (start < 0) {
            start = frame.start();
        }
        batches.add(new Replay.Batch(records, frame.start(), gap));
        end = frame.start() + frame.length();
        floor = frame.floor();
        lastChecksum = frame.checksum();
    }

    /** What was read may have been only in the page cache, even marked clean. It counts as durable from here on. */
    private void settle() throws IOException {
        if (!segments.isEmpty()) {
            try (Disk.File file = disk.open(segments.getLast().name())) {
                file.write(lastOffset, lastFrame, 0, lastFrame.length);
                file.sync();
            }
        }
        lastFrame = Bytes.NONE;
        for (Segment segment : frameless) {
            if (segments.isEmpty() || segment.number > segments.getLast().number) {
                disk.delete(segment.name());
            } else {
                // Not a spare, since later files were written.
                Salvage.setAside(disk, segment.number, this);
            }
        }
        disk.syncFolder();
    }
}
