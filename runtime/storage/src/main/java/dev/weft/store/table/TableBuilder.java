package dev.weft.store.table;

import dev.weft.store.delta.Slice;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.List;

/**
 * A table being put together from a {@link TableScan}'s chunks and the changes made meanwhile.
 *
 * <p>Hashes below {@link #filled} are as the source has them at {@link #stamp}, so changes to them are applied. Changes
 * to a section that is partly here wait for the rest. Changes to higher hashes are dropped: later chunks include them.
 */
public final class TableBuilder {
    public final Table table;

    /** The log position of the record that began it. */
    public final long base;

    private boolean started;
    private long stamp;
    private long filled;

    private byte[] partial = Bytes.NONE;
    private int partialBytes;
    private long partialTo;
    private final List<byte[]> waiting = new ArrayList<>();

    public TableBuilder(Pages pages, long base) {
        this.table = new Table(pages);
        this.base = base;
    }

    public long stamp() {
        return stamp;
    }

    public boolean complete() {
        return filled == Table.HASHES;
    }

    public void install(Slice chunk) {
        In in = chunk.in();
        long takenAt = in.varint();
        long from = in.varint();
        long to = in.varint();
        int depth = in.u8();
        int length = in.count();
        int offset = in.count();
        if (from != filled || offset != partialBytes || to <= from || to > Table.HASHES) {
            throw new IllegalArgumentException("a chunk for hash " + from + " came where " + filled + " was due");
        }
        if (started && takenAt != stamp) {
            throw new IllegalArgumentException("a chunk taken at stamp " + takenAt + " came at stamp " + stamp);
        }
        if (in.remaining() > length - offset || (offset > 0 && length != partial.length)) {
            throw new IllegalArgumentException("malformed chunk: it does not fit its section");
        }
        started = true;
        stamp = takenAt;
        Slice bytes = Slice.next(in, in.remaining());
        if (bytes.length() == length) {
            load(bytes, to, depth, false);
            return;
        }
        if (offset == 0) {
            partial = new byte[length];
            partialTo = to;
        }
        bytes.copyTo(partial, offset);
        partialBytes += bytes.length();
        if (partialBytes == length) {
            load(Slice.of(partial), to, depth, true);
            partial = Bytes.NONE;
            partialBytes = 0;
            waiting.forEach(change -> Change.apply(table, change, 0, change.length, true));
            waiting.clear();
        }
    }

    public void apply(long changeStamp, Slice change, boolean keep) {
        if (started && change.length() > 0) {
            long hash = Integer.toUnsignedLong(Table.hash(change.in()));
            if (hash < filled) {
                Change.apply(table, change.array(), change.offset(), change.length(), keep);
            } else if (hash < partialTo) {
                waiting.add(change.toBytes());
            }
        }
        stamp = changeStamp;
    }

    private void load(Slice section, long to, int depth, boolean keep) {
        // Taking the source's shape first saves moving each entry through a series of splits.
        table.splitTo((int) filled, depth);
        for (In in = section.in(); in.remaining() > 0; ) {
            Cursor cursor = table.cursor.seek(in);
            int length = in.count();
            cursor.put(in.array(), in.skip(length), length, keep && length > section.length() / 2);
        }
        filled = to;
    }
}
