package dev.weft.store.cold;

import dev.weft.store.delta.Slice;
import dev.weft.store.disk.Disk;
import dev.weft.store.table.ColdEntry;
import dev.weft.store.table.ColdPart;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Values on their way to one place in a file. The tables still have them elsewhere, until each is {@linkplain #commitSome committed}. */
final class Batch {
    private static final int MOST_ENTRIES = 8192;
    private static final int COMMITS_IN_A_HOLD = 512;
    private static final int BUFFER_BYTES = 128 << 10;

    /** @param from where the value lies now, or 0 if it is warm */
    private record Item(Shelf shelf, ColdEntry entry, List<Slice> value, long from) {}

    private final List<Item> items = new ArrayList<>();
    private long bytes;
    private int committed;
    private long committedBytes;

    void add(Shelf shelf, ColdEntry entry, List<Slice> value) {
        items.add(new Item(shelf, entry, value, entry.location()));
        bytes += entry.fileBytes();
    }

    /** Adds those of the cold entries that the cache has, each with the changes that it has put off. */
    void addRead(Shelf shelf, List<ColdEntry> entries, ReadCache cache) {
        for (ColdEntry entry : entries) {
            Slice inFile = cache.take(entry.location());
            if (inFile != null && !shelf.isGone()) {
                try {
                    ColdPart.Taken present = shelf.table().cold.present(entry, inFile);
                    add(shelf, present.entry(), present.value());
                } catch (IllegalArgumentException _) {
                    shelf.lacks(entry.key()); // a change does not fit
                }
            }
        }
    }

    long bytes() {
        return bytes;
    }

    boolean isFull(long mostBytes) {
        return bytes >= mostBytes || items.size() >= MOST_ENTRIES;
    }

    /** Runs off the loop. */
    void write(Disk.File file, long offset) throws IOException {
        Out buffer = new Out((int) Math.min(bytes, 2 * BUFFER_BYTES));
        long at = offset;
        for (Item item : items) {
            byte[] head = ColdFile.head(item.entry, item.value);
            buffer.raw(head, 0, head.length);
            for (Slice piece : item.value) {
                if (buffer.size() + piece.length() > BUFFER_BYTES) {
                    at = flush(file, at, Slice.of(buffer));
                    at = flush(file, at, piece);
                    buffer.truncate(0);
                } else {
                    buffer.raw(piece.array(), piece.offset(), piece.length());
                }
            }
        }
        var _ = flush(file, at, Slice.of(buffer));
    }

    private static long flush(Disk.File file, long at, Slice part) throws IOException {
        file.write(at, part.array(), part.offset(), part.length());
        return at + part.length();
    }

    /** Points the next entries at their values, once the batch is durable from that location on. False after the last. */
    boolean commitSome(long location) {
        for (int end = Math.min(items.size(), committed + COMMITS_IN_A_HOLD); committed < end; committed++) {
            Item item = items.get(committed);
            ColdEntry written = item.entry.at(location + committedBytes);
            committedBytes += written.fileBytes();
            byte[] record =
                    item.shelf.isGone() ? null : item.shelf.table().cold.cool(item.shelf.shard(), written, item.from);
            if (record != null) {
                item.shelf.logLocally(record, Bytes.NONE);
            }
        }
        return committed < items.size();
    }
}
