package dev.weft.store.log;

import dev.weft.store.Store;
import dev.weft.store.cold.ColdFile;
import dev.weft.store.delta.Slice;
import dev.weft.store.disk.Disk;
import dev.weft.store.table.Pages;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a folder's log at the start.
 *
 * <p>Every undamaged frame is found, wherever it lies. Bad bytes after the last one are a torn tail, and ignored: new
 * frames go to a new file. A break in the positions, a start later than the last frame's floor, or a read error is damage.
 *
 * <p>No value ever lies at the very start of a file. So only a header there may refuse the folder, or say which format
 * and salt the file's frames have. Whatever else looks like a frame and does not match is passed over.
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private static final int PARALLEL_BYTES = 1 << 20;

    final FolderOwner identity;
    final Contents contents = new Contents(new Pages());

    /** The files that have frames, oldest first. */
    final List<Segment> segments = new ArrayList<>();

    long nextSegment = 1;

    /** The position after the last record. */
    long end;

    /** By the last frame, the log is needed from here on. A later start that finds less of it reports damage. */
    long floor;

    Store.@Nullable Damage damage;

    /** See {@link ColdFile#list}. */
    SortedMap<Integer, Long> coldFiles = new TreeMap<>();

    private final Disk disk;
    private final List<Replay> replays = Replay.lanes(contents.pages);
    private final List<Segment> frameless = new ArrayList<>();

    /** Those of the frameless files that look like spares. */
    private final List<Segment> spares = new ArrayList<>();

    /** Empty while nothing has shown the folder to be newer than format 1. */
    private OptionalLong salt;

    private long start = -1;
    private boolean broken;

    /** Frames may be hidden after the last one found. */
    private boolean tailUnreadable;

    private byte[] lastFrame = Bytes.NONE;
    private Slice lastRecords = Slice.of(Bytes.NONE);
    private int lastOffset;

    private Recovery(Disk disk, FolderOwner identity, OptionalLong salt, long offHeapBytes) {
        contents.pages.limit(offHeapBytes);
        this.disk = disk;
        this.identity = identity;
        this.salt = salt;
    }

    /** The values must find room as they are read, so this needs the limit on the memory outside the heap. */
    static Recovery run(Disk disk, FolderOwner identity, LogStore.Sizes sizes, long offHeapBytes) throws IOException {
        OptionalLong marked = identity.check(disk);
        Recovery found = new Recovery(disk, identity, marked, offHeapBytes);
        found.read();
        if (found.salt.isEmpty()) {
            found.salt = OptionalLong.of(new SecureRandom().nextLong());
        }
        if (!found.salt.equals(marked) || !identity.isCurrent(disk)) {
            identity.write(disk, found.salt());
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
            found = new Recovery(disk, identity, found.salt, offHeapBytes);
            found.read();
            if (found.damage != null) {
                throw new IOException("the disk of " + disk + " does not return what was just written: replace it");
            }
            found.damage = damage;
        }
        found.settle();
        found.coldFiles = ColdFile.list(disk);
        return found;
    }

    /** What new frames are sealed with. */
    long salt() {
        return salt.orElseThrow();
    }

    private void read() throws IOException {
        FileBytes file = new FileBytes();
        for (long number : Segment.list(disk)) {
            file.read(disk, Segment.name(number));
            Segment segment = new Segment(number, file.bytes.size());
            List<Replay.Batch> batches = findFrames(file.bytes, segment);
            (segment.size > PARALLEL_BYTES ? replays.parallelStream() : replays.stream())
                    .forEach(replay -> batches.forEach(replay::apply));
            broken |= file.unreadableAfter(0);
            tailUnreadable = file.unreadableAfter(segment.offset) || (tailUnreadable && segment.end == 0);
            (segment.end > 0 ? segments : frameless).add(segment);
            if (segment.end == 0 && isSpare(file.bytes, segment)) {
                spares.add(segment);
            }
            nextSegment = number + 1;
        }
        if (tailUnreadable) {
            replays.forEach(
                    replay -> replay.apply(new Replay.Batch(Slice.of(Bytes.NONE), FolderOwner.FORMAT, end, true)));
        }
        Store.Damage behind = Replay.finish(replays, contents);
        if (broken
                || start > floor
                || !behind.shortened().isEmpty()
                || !behind.lost().isEmpty()) {
            damage = behind;
        }
    }

    /** A spare is all zeros, or is a retired file that still starts with a header of its former number. */
    private static boolean isSpare(Out file, Segment segment) {
        LogFrame first = LogFrame.maybeRead(file, 0);
        if (first != null) {
            return first.segment() < segment.number;
        }
        for (int at = 0; at < file.size(); at++) {
            if (file.array()[at] != 0) {
                return false;
            }
        }
        return true;
    }

    private List<Replay.Batch> findFrames(Out file, Segment segment) throws IOException {
        boolean sealed = isSealed(file);
        // If a file of format 1 were written again, its old values could pass for frames.
        segment.reusable = sealed;
        List<Replay.Batch> batches = new ArrayList<>();
        LogFrame last = null;
        for (int offset = 0; offset <= file.size() - LogFrame.HEADER; ) {
            LogFrame frame = Bytes.i64(file.array(), offset) == segment.number ? ownFrame(file, offset, sealed) : null;
            if (frame == null) {
                offset += LogFrame.ALIGNMENT;
            } else {
                take(frame, frame.records(file, offset), batches);
                last = frame;
                lastOffset = offset;
                offset += LogFrame.span(LogFrame.HEADER + frame.length());
                segment.offset = offset;
                segment.end = end;
            }
        }
        if (last != null) {
            lastFrame = Arrays.copyOfRange(file.array(), lastOffset, lastOffset + LogFrame.HEADER + last.length());
            lastRecords = new Slice(lastFrame, lastFrame.length - lastRecords.length(), lastRecords.length());
        }
        return batches;
    }

    /** Whether the file's frames are sealed. It also learns their salt. */
    private boolean isSealed(Out file) throws IOException {
        LogFrame first = LogFrame.maybeRead(file, 0);
        if (first == null) {
            return salt.isPresent();
        }
        identity.check(disk, first);
        if (first.sealed() && first.bodyIsWhole(file, 0)) {
            salt = OptionalLong.of(first.salt(file, 0));
        }
        return first.sealed();
    }

    private @Nullable LogFrame ownFrame(Out file, int offset, boolean sealed) {
        LogFrame frame = LogFrame.maybeRead(file, offset);
        boolean own = frame != null
                && frame.sealed() == sealed
                && frame.owner() == identity.mark()
                && (!frame.sealed() || salt.equals(OptionalLong.of(frame.salt(file, offset))))
                && frame.bodyIsWhole(file, offset);
        return own ? frame : null;
    }

    private void take(LogFrame frame, Slice records, List<Replay.Batch> batches) {
        boolean writtenAgain = frame.start() + records.length() == end && records.sameBytes(lastRecords);
        lastRecords = records;
        if (writtenAgain) {
            // The first writing failed, but survived.
            return;
        }
        boolean gap = start >= 0 && frame.start() != end;
        broken |= gap;
        if (start < 0) {
            start = frame.start();
        }
        batches.add(new Replay.Batch(records, frame.format(), frame.start(), gap));
        end = frame.start() + records.length();
        floor = frame.floor();
    }

    /** What was read may have been only in the page cache, even marked clean. It counts as durable from here on. */
    private void settle() throws IOException {
        if (!segments.isEmpty()) {
            try (Disk.File file = disk.open(segments.getLast().name())) {
                file.write(lastOffset, lastFrame, 0, lastFrame.length);
                file.sync();
            }
        }
        for (Segment segment : frameless) {
            boolean last = segments.isEmpty() || segment.number > segments.getLast().number;
            if (last && spares.contains(segment)) {
                disk.delete(segment.name());
            } else {
                // Later files were written, or this one holds something that could not be read.
                Salvage.setAside(disk, segment.number, this);
            }
        }
        disk.syncFolder();
    }
}
