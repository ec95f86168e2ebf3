package dev.weft.store;

import java.io.IOException;
import java.util.ArrayList;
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

    final Identity identity;

    /** The files that have frames, oldest first. */
    final List<Segment> segments = new ArrayList<>();

    long nextSegment = 1;

    /** The position after the last record. */
    long end;

    Store.@Nullable Damage damage;

    private final Disk disk;
    private final Replay replay = new Replay();
    private final List<Segment> frameless = new ArrayList<>();
    private long start = -1;
    private long floor;
    private boolean broken;
    private int lastChecksum;
    private Slice lastFrame = Slice.of(Bytes.NONE);

    private Recovery(Disk disk, Identity identity) {
        this.disk = disk;
        this.identity = identity;
    }

    static Recovery run(Disk disk, Identity identity, LogStore.Sizes sizes) throws IOException {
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

    Contents contents() {
        return replay.contents;
    }

    private void read() throws IOException {
        for (long number : Segment.list(disk)) {
            byte[] file = disk.read(Segment.name(number));
            Segment segment = new Segment(number, file.length);
            for (int offset = 0; offset <= file.length - LogFrame.HEADER; ) {
                LogFrame frame = LogFrame.maybeRead(file, offset, number);
                if (frame == null) {
                    offset += LogFrame.ALIGNMENT;
                } else {
                    lastFrame = new Slice(file, offset, LogFrame.HEADER + frame.length());
                    take(frame, new Slice(file, offset + LogFrame.HEADER, frame.length()));
                    offset += LogFrame.span(lastFrame.length());
                    segment.end = end;
                }
            }
            (segment.end > 0 ? segments : frameless).add(segment);
            nextSegment = number + 1;
        }
        Store.Damage behind = replay.finish();
        if (broken
                || start > floor
                || !behind.shortened().isEmpty()
                || !behind.lost().isEmpty()) {
            damage = behind;
        }
    }

    private void take(LogFrame frame, Slice records) throws IOException {
        if (frame.format() != Identity.FORMAT) {
            throw Identity.tooNew(disk, Integer.toString(frame.format()));
        }
        if (frame.owner() != identity.mark()) {
            throw identity.foreign(disk, "another node or cluster");
        }
        if (start < 0) {
            start = frame.start();
        } else if (frame.start() < end && frame.start() + frame.length() == end && frame.checksum() == lastChecksum) {
            // Written again after a failure that it survived.
            return;
        } else if (frame.start() != end) {
            broken = true;
            replay.gap();
        }
        replay.records(records, frame.start());
        end = frame.start() + frame.length();
        floor = frame.floor();
        lastChecksum = frame.checksum();
    }

    /** What was read may have been only in the page cache, even marked clean. It counts as durable from here on. */
    private void settle() throws IOException {
        if (!segments.isEmpty()) {
            try (Disk.File file = disk.open(segments.getLast().name())) {
                file.write(lastFrame.offset(), lastFrame.array(), lastFrame.offset(), lastFrame.length());
                file.sync();
            }
        }
        lastFrame = Slice.of(Bytes.NONE);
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
