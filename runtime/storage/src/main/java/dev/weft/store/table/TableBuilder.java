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
 * The guests' section comes first, and changes to the guests wait for it in the same way.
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
    private final List<Waiting> waiting = new ArrayList<>();

    private record Waiting(long stamp, Slice change) {}

    public TableBuilder(Pages pages, long base) {
        this.table = new Table(pages);
        this.base = base;
    }

    public long stamp() {
        return stamp;
    }

    /** What it has in the heap for a section that is not in the table yet. With large values, that can be a whole shard. */
    public long pendingBytes() {
        return partial.length;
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
        boolean isGuests = to == 0 && (!started || guestsArePartial());
        if (from != filled || offset != partialBytes || (to <= from && !isGuests) || to > Table.HASHES) {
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
            waiting.forEach(waiter -> place(waiter.stamp, waiter.change, true));
            waiting.clear();
        }
    }

    public void apply(long changeStamp, Slice change, boolean keep) {
        if (started && change.length() > 0) {
            place(changeStamp, change, keep);
        }
        stamp = changeStamp;
    }

    private void place(long changeStamp, Slice change, boolean keep) {
        if (Change.hasKey(change.array(), change.offset(), change.length())) {
            long hash = Integer.toUnsignedLong(Change.hashOfKey(change.in()));
            if (hash < filled) {
                Change.apply(table, changeStamp, change, keep);
            } else if (hash < partialTo) {
                putOff(changeStamp, change);
            }
        } else if (guestsArePartial()) {
            putOff(changeStamp, change);
        } else {
            for (Slice replayed : Change.applyToGuests(table.guests, changeStamp, change.in())) {
                place(changeStamp, replayed, false);
            }
        }
    }

    private void putOff(long changeStamp, Slice change) {
        waiting.add(new Waiting(changeStamp, Slice.of(change.toBytes())));
    }

    private boolean guestsArePartial() {
        return partialBytes > 0 && partialTo == 0;
    }

    private void load(Slice section, long to, int depth, boolean keep) {
        if (to == 0) {
            table.guests.load(section.in());
            return;
        }
        // Taking the source's shape first saves moving each entry through a series of splits.
        table.splitTo((int) filled, depth);
        for (In in = section.in(); in.remaining() > 0; ) {
            Cursor cursor = table.cursor.seek(in);
            int length = in.count();
            cursor.put(in.array(), in.skip(length), length, keep);
        }
        filled = to;
    }
}
