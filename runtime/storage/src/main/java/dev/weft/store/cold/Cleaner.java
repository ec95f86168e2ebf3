package dev.weft.store.cold;

import dev.weft.loop.Loop;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.List;

/**
 * Bounds the files at one and a half times their live values, and gets rid of damaged ones. It <em>empties</em> such a file by writing
 * the values that can be read to another. Each that cannot is asked of the other copies.
 */
final class Cleaner {
    private static final long LOOK_NANOS = 1_000_000_000;

    /** The files that are emptied together have about this part of all live bytes at most, since those take twice the room meanwhile. */
    private static final int EMPTIED_ONE_IN = 32;

    private final Loop loop;
    private final Shelves shelves;
    private final ColdFiles files;
    private final ColdSizes sizes;
    private final ReadCache cache;
    private final Walk.Reader reader;
    private final IntSet damaged = new IntOpenHashSet();

    /** A look is due, or files are being emptied. */
    private boolean isAtWork;

    private boolean mustCount = true;

    Cleaner(Loop loop, Shelves shelves, ColdFiles files, ColdSizes sizes, ReadCache cache, Walk.Reader reader) {
        this.loop = loop;
        this.shelves = shelves;
        this.files = files;
        this.sizes = sizes;
        this.cache = cache;
        this.reader = reader;
    }

    /** Returns whether that is news. */
    boolean noteDamaged(int file) {
        files.close(file);
        boolean isNews = damaged.add(file);
        lookLater();
        return isNews;
    }

    int damagedFiles() {
        return damaged.size();
    }

    /** It keeps looking for as long as there are files. */
    void lookLater() {
        if (!isAtWork && !(files.sizes().isEmpty() && damaged.isEmpty())) {
            isAtWork = true;
            loop.schedule(LOOK_NANOS, this::look);
        }
    }

    private void look() {
        List<Shelf> all = shelves.all();
        long live =
                all.stream().mapToLong(shelf -> shelf.table().cold.fileBytes()).sum();
        if (!mustCount && damaged.isEmpty() && !isWasteful(live)) {
            rest();
            return;
        }
        mustCount = false;
        Int2LongMap liveByFile = liveByFile(all);
        for (int file : List.copyOf(files.sizes().keySet())) {
            if (!liveByFile.containsKey(file)) {
                files.retire(file);
            }
        }
        damaged.retainAll(liveByFile.keySet());
        IntSet doomed = new IntOpenHashSet(damaged);
        if (isWasteful(live)) {
            addEmptiest(liveByFile, Math.max(sizes.file(), live / EMPTIED_ONE_IN), doomed);
        }
        if (doomed.isEmpty()) {
            rest();
        } else {
            doomed.forEach(files::close);
            mustCount = true;
            goOn(new Walk(loop, shelves, sizes, reader, doomed::contains), new Batch());
        }
    }

    static Int2LongMap liveByFile(List<Shelf> all) {
        Int2LongOpenHashMap sum = new Int2LongOpenHashMap();
        all.forEach(shelf -> shelf.table().cold.bytesByFile().forEach((file, bytes) -> sum.addTo(file, bytes)));
        return sum;
    }

    private boolean isWasteful(long live) {
        return files.bytes() > live + live / 2 + (live == 0 ? 0 : sizes.file() / 4);
    }

    private void addEmptiest(Int2LongMap liveByFile, long mostLiveBytes, IntSet doomed) {
        List<Integer> emptiestFirst = files.sizes().keySet().stream()
                .sorted(Comparator.comparingDouble(file -> liveShare(liveByFile, file)))
                .toList();
        long left = mostLiveBytes;
        for (int file : emptiestFirst) {
            if (left > 0 && liveShare(liveByFile, file) < 2.0 / 3) {
                doomed.add(file);
                left -= liveByFile.get(file);
            }
        }
    }

    private double liveShare(Int2LongMap liveByFile, int file) {
        return (double) liveByFile.get(file) / Math.max(1, files.sizes().getOrDefault(file, 0L));
    }

    private void goOn(Walk walk, Batch batch) {
        walk.readSome((shelf, entries) -> batch.addRead(shelf, entries, cache), () -> {
            if (!walk.isAtEnd() && !batch.isFull(sizes.batch())) {
                goOn(walk, batch);
            } else if (batch.bytes() == 0) {
                rest();
            } else {
                // It frees more than it takes, so it may use most of the log's reserve.
                files.append(batch, sizes.file() / 4, worked -> written(walk, worked));
            }
        });
    }

    private void written(Walk walk, boolean worked) {
        if (!worked) {
            rest();
        } else if (walk.isAtEnd()) {
            loop.schedule(LOOK_NANOS / 16, this::look);
        } else {
            goOn(walk, new Batch());
        }
    }

    private void rest() {
        isAtWork = false;
        lookLater();
    }
}
