package dev.weft.store.cold;

import dev.weft.loop.Loop;
import dev.weft.loop.log.LoopLog;
import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.store.delta.Slice;
import dev.weft.store.disk.Background;
import dev.weft.store.disk.Disk;
import dev.weft.store.memory.MemoryBudget;
import dev.weft.store.table.ColdEntry;
import dev.weft.store.table.ColdPart;
import dev.weft.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;

/**
 * A store's values on disk. Every method runs under the loop lock.
 *
 * <p>The {@link Cooler} writes values that are not used to the {@link ColdFiles}, and the {@link Cleaner} bounds those. {@link Reads} brings a value back for
 * a moment, which changes no table. An entry turns warm only when it is changed, or when calls have it read twice within about a minute.
 * So a pass through all of them pushes nothing out of memory.
 */
public final class ColdValues {
    private static final Logger LOG = LoopLog.of(ColdValues.class);

    private static final int READERS = 16;
    private static final int MOST_KEYS_AHEAD = 512;

    /** If a call's read takes this long, the other copies are asked too. So a stalled disk fails no call. */
    private static final long SLOW_NANOS = 250_000_000;

    private static final long SLOW_NANOS_PER_BYTE = 20;

    /** A stub notes its last read by these, in one byte. */
    private static final long TICK_NANOS = 30_000_000_000L;

    private static final int TICKS = 255;

    private final Loop loop;
    private final Disk disk;
    private final Shelves shelves;
    private final ColdSizes sizes;
    private final List<Background> workers;
    private final ColdFiles files;
    private final Reads reads;
    private final Cooler cooler;
    private final Cleaner cleaner;
    private final Rewriter rewriter;
    private final Scrubber scrubber;
    private Runnable onRoom = () -> {};
    private long blockingReads;

    /**
     * The shelves must be as the restart has found them.
     *
     * @param executor it may run several tasks at once
     * @param found see {@link ColdFile#list}
     */
    public ColdValues(
            Loop loop,
            Disk disk,
            Executor executor,
            Shelves shelves,
            MemoryBudget budget,
            ColdSizes sizes,
            SortedMap<Integer, Long> found,
            IntSet pointedInto) {
        this.loop = loop;
        this.disk = disk;
        this.shelves = shelves;
        this.sizes = sizes;
        workers = Stream.generate(() -> new Background(loop, executor))
                .limit(1 + READERS)
                .toList();
        int highest = Math.max(
                found.isEmpty() ? 0 : found.lastKey(),
                pointedInto.intStream().max().orElse(0));
        files = new ColdFiles(loop, disk, workers.getFirst(), shelves, sizes.file(), found, highest);
        reads = new Reads(loop, disk, workers.subList(1, workers.size()), sizes.cache());
        cooler = new Cooler(loop, shelves, files, budget, sizes, this::cooled);
        Walk.Reader reader = (shelf, entries, then) -> fetch(shelf, entries, false, true, then);
        cleaner = new Cleaner(loop, shelves, files, sizes, reads.cache, reader);
        rewriter = new Rewriter(loop, files, sizes, reads.cache, reader);
        scrubber = new Scrubber(loop, reads.cache, () -> new Walk(loop, shelves, sizes, reader, _ -> true));
        budget.count("cold reads", reads::heapBytes);
        budget.watchColdFiles(files::areFull);
        pointedInto.intStream().filter(file -> !found.containsKey(file)).forEach(file -> damaged(file, "it is gone"));
        watchFiles();
    }

    /** Starts no more work on the disk. */
    public void stop() {
        workers.forEach(Background::stop);
    }

    /** Must be given each shelf as it is made. */
    public void keep(Shelf shelf) {
        shelf.table().cold.keepBy(new ColdPart.Keeper() {
            @Override
            public void awaitsValue(Ref key) {
                loop.execute(() -> applyPutOffChanges(shelf, key));
            }

            @Override
            public void warmNow(Ref key) {
                warm(shelf, key, read(shelf, key));
            }
        });
    }

    /** Memory may have filled. */
    public void makeRoom() {
        cooler.look();
    }

    /** Whether writers should wait until it has made room. */
    public boolean isBehind() {
        return cooler.isBehind();
    }

    /** The action runs when it has made room, or has found that it cannot. */
    public void onRoom(Runnable action) {
        onRoom = action;
    }

    /** Has values leave once the warm ones take more than this, however small they are and whatever the budget. */
    public void keepWarmAtMost(long bytes) {
        cooler.keepWarmAtMost(bytes);
    }

    /** No more values leave memory once the files take this much. */
    public void limitFiles(long bytes) {
        files.limit(bytes);
    }

    public long fileBytes() {
        return files.bytes();
    }

    public long reads() {
        return reads.count();
    }

    public long blockingReads() {
        return blockingReads;
    }

    public int damagedFiles() {
        return cleaner.damagedFiles();
    }

    private void cooled() {
        watchFiles();
        onRoom.run();
    }

    private void watchFiles() {
        if (files.bytes() > 0) {
            cleaner.lookLater();
            scrubber.begin();
        }
    }

    public boolean isAtHand(ColdEntry entry) {
        return reads.cache.has(entry.location());
    }

    /** The present value of a cold key, in a new array. It blocks unless that {@link #isAtHand}. */
    public byte[] read(Shelf shelf, Ref key) {
        ColdPart cold = shelf.table().cold;
        ColdEntry entry = cold.find(key);
        if (entry == null) {
            throw new IllegalStateException(key + " is not cold");
        }
        Slice inFile = reads.cache.take(entry.location());
        try {
            if (inFile == null) {
                blockingReads++;
                inFile = reads.readNow(entry);
            }
        } catch (IOException e) {
            loop.execute(() -> failed(shelf, entry, e, true));
            throw new UncheckedIOException("the state of " + key + " cannot be read from " + disk, e);
        }
        return cold.complete(entry, inFile.toBytes());
    }

    /** See {@link dev.weft.store.Store.Copy#fetch}. With {@code mends}, a value that cannot be read is asked of the other copies at once. */
    public boolean fetch(Shelf shelf, Iterable<Ref> keys, boolean mends, Runnable then) {
        ColdPart cold = shelf.table().cold;
        List<ColdEntry> missing = new ArrayList<>();
        long bytes = 0;
        int looked = 0;
        for (Ref key : keys) {
            ColdEntry entry = cold.find(key);
            if (entry != null && !isAtHand(entry)) {
                missing.add(entry);
                bytes += entry.fileBytes();
            }
            if (missing.isEmpty() || bytes >= sizes.step() || ++looked == MOST_KEYS_AHEAD) {
                break;
            }
        }
        return missing.isEmpty() || fetch(shelf, missing, false, mends, then);
    }

    /** True if there are none. Otherwise it reads them, and the action runs later. */
    public boolean fetchAll(Shelf shelf, List<ColdEntry> missing, Runnable then) {
        return missing.isEmpty() || fetch(shelf, missing, false, true, then);
    }

    /** See {@link dev.weft.store.Store.Copy#fetchForCall}. */
    public void fetchForCall(Shelf shelf, ColdEntry entry, Runnable then) {
        boolean warms = !reads.isUnderWay(entry) && wasReadLately(shelf, entry.key());
        Loop.Timer slow = loop.schedule(SLOW_NANOS + entry.length() * SLOW_NANOS_PER_BYTE, () -> {
            if (isStill(shelf, entry)) {
                shelf.lacks(entry.key());
            }
        });
        var _ = fetch(shelf, List.of(entry), true, true, () -> {
            slow.cancel();
            if (warms && isStill(shelf, entry) && isAtHand(entry) && shelves.isLogSound() && cooler.hasRoomToWarm()) {
                warmUnlessMalformed(shelf, entry);
            }
            then.run();
        });
    }

    private boolean wasReadLately(Shelf shelf, Ref key) {
        int now = 1 + Math.floorMod(Math.floorDiv(loop.nanoTime(), TICK_NANOS), TICKS);
        int last = shelf.table().cold.noteRead(key, now);
        return last != 0 && Math.floorMod(now - last, TICKS) <= 1;
    }

    private boolean fetch(Shelf shelf, List<ColdEntry> entries, boolean isUrgent, boolean mends, Runnable then) {
        reads.fetch(entries, isUrgent, (entry, failure) -> failed(shelf, entry, failure, mends), then);
        return false;
    }

    private void applyPutOffChanges(Shelf shelf, Ref key) {
        ColdEntry entry = shelf.withPutOffChanges(key);
        if (entry == null) {
            return;
        }
        if (!cooler.hasRoomToWarm() && shelf.table().cold.sparesMemory(entry)) {
            var _ = reads.cache.take(entry.location()); // an unseen value would hold up other reads
            rewriter.add(shelf, key);
        } else if (isAtHand(entry)) {
            warmUnlessMalformed(shelf, entry);
        } else {
            var _ = fetch(shelf, List.of(entry), true, true, () -> applyPutOffChanges(shelf, key));
        }
    }

    private void warmUnlessMalformed(Shelf shelf, ColdEntry entry) {
        byte[] value;
        try {
            value = read(shelf, entry.key());
        } catch (IllegalArgumentException e) {
            LOG.error("A change of {} does not fit its value here, which is asked of the other copies", entry.key(), e);
            shelf.lacks(entry.key());
            return;
        }
        warm(shelf, entry.key(), value);
    }

    /** Takes another copy's value, if the entry is cold and has that version, or had it before some changes that are put off. The value must never change. */
    public void mend(Shelf shelf, Ref key, long version, byte[] value) {
        ColdPart cold = shelf.table().cold;
        ColdEntry entry = cold.find(key);
        if (entry != null && entry.version() == version && !cooler.hasRoomToWarm()) {
            mendOnDisk(shelf, entry, Slice.of(value));
        } else if (entry != null) {
            byte[] present = cold.completeFrom(entry, version, value);
            if (present != null) {
                warm(shelf, key, present);
            }
        }
    }

    /** It is at hand for whoever waits. If it cannot be written, it is asked for again. */
    private void mendOnDisk(Shelf shelf, ColdEntry entry, Slice value) {
        reads.cache.add(entry.location(), value);
        var _ = reads.cache.take(entry.location());
        rewriter.mended(shelf, entry);
    }

    private void warm(Shelf shelf, Ref key, byte[] value) {
        byte[] record = shelf.table().cold.warm(shelf.shard(), key, value);
        shelf.logLocally(record, Records.length(record, 0) > record.length ? value : Bytes.NONE);
        cooler.look();
    }

    /** An entry that has moved since may have had its file deleted. */
    private void failed(Shelf shelf, ColdEntry entry, IOException failure, boolean mends) {
        if (isStill(shelf, entry)) {
            damaged(ColdEntry.file(entry.location()), "" + failure);
            if (mends) {
                shelf.lacks(entry.key());
            }
        }
    }

    private static boolean isStill(Shelf shelf, ColdEntry entry) {
        return !shelf.isGone() && entry.equals(shelf.table().cold.find(entry.key()));
    }

    private void damaged(int file, String why) {
        if (cleaner.noteDamaged(file)) {
            LOG.error(
                    "Cannot read all of {} in {}: {}. Its states are fetched from their other copies. The disk may be failing",
                    ColdFile.name(file),
                    disk,
                    why);
        }
    }
}
