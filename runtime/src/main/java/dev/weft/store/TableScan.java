package dev.weft.store;

import dev.weft.wire.Out;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Reads a changing table in hash order, for an {@link Image}.
 *
 * <p>A <em>section</em> is the entries of a range of hashes, as they were at one moment. It goes out in one chunk, or
 * in several if it has large values, which the table lends unchanging. A chunk is the source's stamp, the section's
 * range, bucket depth and length, the offset in it, and the bytes from there.
 */
final class TableScan implements Store.Scan {
    private final Table table;
    private final LongSupplier stamp;

    /** What is left of the present section. */
    private final ArrayDeque<Slice> parts = new ArrayDeque<>();

    private long from;
    private long to;
    private int depth;
    private int length;
    private int sent;

    TableScan(Table table, LongSupplier stamp) {
        this.table = table;
        this.stamp = stamp;
    }

    @Override
    public boolean next(Out chunk, int maxBytes) {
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
        Out inline = new Out(Math.min(maxBytes, bucket.bytes()));
        long previous = -1;
        for (long entry : bucket.inHashOrder()) {
            long hash = entry >>> 31;
            int slot = (int) entry & Integer.MAX_VALUE;
            if (hash < from) {
                continue;
            }
            Slice key = bucket.key(slot);
            Slice value = bucket.value(slot);
            long after = (long) length + inline.size() + key.length() + value.length() + 8;
            if (after > maxBytes && previous >= 0 && hash != previous) {
                to = hash;
                break;
            }
            previous = hash;
            key.write(inline);
            byte[] large = bucket.lend(slot);
            if (large == null) {
                value.write(inline);
            } else {
                add(Slice.of(inline.varint(large.length)));
                add(Slice.of(large));
                inline = new Out();
            }
        }
        add(Slice.of(inline));
    }

    private void add(Slice part) {
        if (part.length() > 0) {
            parts.add(part);
            length = Math.addExact(length, part.length());
        }
    }
}
