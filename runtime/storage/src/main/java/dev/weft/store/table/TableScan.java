package dev.weft.store.table;

import dev.weft.store.delta.Rope;
import dev.weft.store.delta.Slice;
import dev.weft.wire.Out;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a changing table in hash order, for an {@link TableBuilder}.
 *
 * <p>A <em>section</em> is the entries of a range of hashes, as they were at one moment. It goes out in one chunk, or
 * in several if it has large values, whose pieces never change. A chunk is the source's stamp, the section's
 * range, bucket depth and length, the offset in it, and the bytes from there.
 *
 * <p>The first section is the {@linkplain GuestBlocks#image image of the guests}, if they have one. Its range is empty.
 */
public final class TableScan {
    /** The kind of an entry in a section that has a value. It is followed by its version, and its key and value after their lengths. */
    static final int VALUE = 0;

    /** The most that a small entry takes in a section, besides its key and value. */
    static final int ENTRY_OVERHEAD = 1 + Long.BYTES + 2 + 2;

    private final Table table;
    private final LongSupplier stamp;

    /** What is left of the present section. */
    private final ArrayDeque<Slice> parts = new ArrayDeque<>();

    private final Out buffer = new Out();
    private final Cursor entry = new Cursor();
    private final CellFetch ahead = new CellFetch();

    private long from;
    private long to;
    private int depth;
    private int length;
    private int sent;
    private boolean started;

    public TableScan(Table table, LongSupplier stamp) {
        this.table = table;
        this.stamp = stamp;
    }

    /** Writes the next chunk, of about that size at most. False if it was the last. */
    public boolean next(Out chunk, int maxBytes) {
        if (!started) {
            started = true;
            table.guests.image().forEach(this::add);
        }
        if (sent == length) {
            takeSection(maxBytes);
        }
        chunk.varint(stamp.getAsLong())
                .varint(from)
                .varint(to)
                .u8(depth)
                .varint(length)
                .varint(sent);
        for (int room = Math.max(1, maxBytes); room > 0 && !parts.isEmpty(); ) {
            Slice part = parts.removeFirst();
            int taken = Math.min(room, part.length());
            chunk.raw(part.array(), part.offset(), taken);
            if (taken < part.length()) {
                parts.addFirst(new Slice(part.array(), part.offset() + taken, part.length() - taken));
            }
            room -= taken;
            sent += taken;
        }
        return sent < length || to < Table.HASHES;
    }

    private void takeSection(int maxBytes) {
        if (to == Table.HASHES) {
            throw new IllegalStateException("the scan has ended");
        }
        from = to;
        Bucket bucket = table.bucket((int) from);
        depth = bucket.depth;
        to = (from | ((Table.HASHES >> depth) - 1)) + 1;
        length = 0;
        sent = 0;
        long[] entries = bucket.inHashOrder();
        int next = 0;
        while (next < entries.length && entries[next] >>> 32 < from) {
            next++;
        }
        Out small = buffer;
        small.truncate(0);
        for (int first = next; next < entries.length; next++) {
            if ((next - first) % CellFetch.MOST == 0) {
                touch(entries, next);
            }
            int before = small.size();
            Rope large = take((int) entries[next], small);
            long hash = entries[next] >>> 32;
            long after = (long) length + small.size() + (large == null ? 0 : large.length());
            if (after > maxBytes && next > first && hash != entries[next - 1] >>> 32) {
                small.truncate(before);
                to = hash;
                break;
            }
            if (large != null) {
                add(Slice.of(small));
                large.pieces().forEach(this::add);
                small = new Out();
            }
        }
        add(Slice.of(small));
    }

    /** Lets the cache misses of the next entries overlap. */
    private void touch(long[] entries, int next) {
        for (int i = next; i < Math.min(entries.length, next + CellFetch.MOST); i++) {
            table.cells.expect((int) entries[i], ahead);
        }
        ahead.fetch();
    }

    /** Appends the entry, but for a large value, which it returns. */
    private @Nullable Rope take(int address, Out section) {
        entry.at(table, address);
        entry.appendKey(section.u8(VALUE).i64(entry.version()).varint(entry.keyLength()))
                .varint(entry.valueLength());
        Rope large = entry.large();
        if (large == null) {
            entry.appendValue(section);
        }
        return large;
    }

    private void add(Slice part) {
        if (part.length() > 0) {
            parts.add(part);
            length = Math.addExact(length, part.length());
        }
    }
}
