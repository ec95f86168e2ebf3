package dev.weft.store.cold;

import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.store.table.ColdEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/** Takes the cold entries that have put off changes or have been mended, and find no room in memory. It writes each to a file again, so it stays cold. */
final class Rewriter {
    private static final long GATHER_NANOS = 20_000_000;
    private static final long REST_NANOS = 1_000_000_000;
    private static final int MOST_IN_A_STEP = 512;

    private record Item(Shelf shelf, Ref key) {}

    private final Loop loop;
    private final ColdFiles files;
    private final ReadCache cache;
    private final Walk.Reader reader;
    private final int stepBytes;
    private final SequencedSet<Item> waiting = new LinkedHashSet<>();
    private Batch mended = new Batch();
    private boolean isAtWork;
    private int tablesBeingRead;

    Rewriter(Loop loop, ColdFiles files, ColdSizes sizes, ReadCache cache, Walk.Reader reader) {
        this.loop = loop;
        this.files = files;
        this.cache = cache;
        this.reader = reader;
        this.stepBytes = sizes.batch() / 4;
    }

    void add(Shelf shelf, Ref key) {
        waiting.add(new Item(shelf, key));
        goOn(GATHER_NANOS);
    }

    /** The cache has just been given the value of an entry that cannot be read. One that is dropped here is asked for again. */
    void mended(Shelf shelf, ColdEntry entry) {
        if (!mended.isFull(4L * stepBytes)) {
            mended.addRead(shelf, List.of(entry), cache);
            goOn(GATHER_NANOS);
        }
    }

    private void goOn(long afterNanos) {
        if (!isAtWork && (!waiting.isEmpty() || mended.bytes() > 0)) {
            isAtWork = true;
            loop.schedule(afterNanos, this::step);
        }
    }

    private void step() {
        Batch batch = mended;
        mended = new Batch();
        Map<Shelf, List<ColdEntry>> taken = files.isAtLimit() ? Map.of() : takeSome();
        tablesBeingRead = taken.size();
        if (taken.isEmpty()) {
            write(taken, batch);
        }
        taken.forEach((shelf, entries) -> reader.fetch(shelf, entries, () -> {
            batch.addRead(shelf, entries, cache);
            if (--tablesBeingRead == 0) {
                write(taken, batch);
            }
        }));
    }

    private void write(Map<Shelf, List<ColdEntry>> taken, Batch batch) {
        if (batch.bytes() == 0) {
            ended(taken, taken.isEmpty() && !files.isAtLimit());
        } else {
            files.append(batch, worked -> ended(taken, worked));
        }
    }

    private Map<Shelf, List<ColdEntry>> takeSome() {
        Map<Shelf, List<ColdEntry>> taken = new LinkedHashMap<>();
        long bytes = 0;
        for (int i = 0; i < MOST_IN_A_STEP && bytes < stepBytes && !waiting.isEmpty(); i++) {
            Item item = waiting.removeFirst();
            ColdEntry entry = item.shelf.withPutOffChanges(item.key);
            if (entry != null) {
                taken.computeIfAbsent(item.shelf, _ -> new ArrayList<>()).add(entry);
                bytes += entry.fileBytes();
            }
        }
        return taken;
    }

    /** One that has been changed again meanwhile still has its old place. */
    private void ended(Map<Shelf, List<ColdEntry>> taken, boolean worked) {
        int others = waiting.size();
        taken.forEach((shelf, entries) -> entries.stream()
                .filter(entry -> shelf.withPutOffChanges(entry.key()) != null)
                .forEach(entry -> waiting.add(new Item(shelf, entry.key()))));
        isAtWork = false;
        goOn(!worked ? REST_NANOS : others == 0 ? GATHER_NANOS : 0);
    }
}
