package dev.weft.store.table;

import dev.weft.model.Records;
import dev.weft.store.delta.Slice;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Arrays;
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

    private final boolean isOfOldFormat;
    private boolean started;
    private long stamp;
    private long filled;

    private byte[] partial = Bytes.NONE;
    private int partialBytes;
    private long partialTo;
    private final List<byte[]> waiting = new ArrayList<>();

    public TableBuilder(Pages pages, long base) {
        this(pages, base, false);
    }

    /** The sections of {@linkplain OldFormats older formats} have no kinds or versions. */
    public TableBuilder(Pages pages, long base, boolean isOfOldFormat) {
        this.isOfOldFormat = isOfOldFormat;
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
            waiting.forEach(record -> place(record, 0, true));
            waiting.clear();
        }
    }

    /** Applies a run of records. With {@code keep}, a large value is not copied out of it. */
    public void apply(Slice run, boolean keep) {
        byte[] bytes = run.array();
        for (int at = run.offset(), limit = at + run.length(); at < limit; ) {
            int end = Records.end(bytes, at, limit);
            if (started) {
                place(bytes, at, keep);
            }
            stamp = Records.stamp(bytes, at);
            at = end;
        }
    }

    /** Applies a {@linkplain ColdPart local record} of the copy that a snapshot is of. It takes no stamp. */
    public void applyLocal(Slice record) {
        if (started) {
            place(record.array(), record.offset(), false);
        }
    }

    private void place(byte[] run, int at, boolean keep) {
        if (Change.hasKey(run, at)) {
            long hash = Integer.toUnsignedLong(Change.hashOfKey(run, at));
            if (hash < filled) {
                Change.apply(table, run, at, keep);
            } else if (hash < partialTo) {
                putOff(run, at);
            }
        } else if (guestsArePartial()) {
            putOff(run, at);
        } else {
            for (Slice replayed : Change.applyToGuests(table.guests, run, at)) {
                place(replayed.array(), replayed.offset(), false);
            }
        }
    }

    private void putOff(byte[] run, int at) {
        waiting.add(Arrays.copyOfRange(run, at, at + Records.length(run, at)));
    }

    private boolean guestsArePartial() {
        return partialBytes > 0 && partialTo == 0;
    }

    private void load(Slice section, long to, int depth, boolean keep) {
        if (to == 0) {
            if (isOfOldFormat) {
                OldFormats.loadGuests(table.guests, section.in());
            } else {
                table.guests.load(section.in());
            }
            return;
        }
        // Taking the source's shape first saves moving each entry through a series of splits.
        table.splitTo((int) filled, depth);
        for (In in = section.in(); in.remaining() > 0; ) {
            int kind = isOfOldFormat ? TableScan.VALUE : in.u8();
            if (kind != TableScan.VALUE && kind != TableScan.COLD) {
                throw new IllegalArgumentException("malformed chunk: an entry's kind is unknown");
            }
            long version = isOfOldFormat ? Table.OLD_VERSION : in.i64();
            Slice key = Slice.read(in);
            int hash = Table.hash(key.array(), key.offset(), key.length());
            boolean found = table.cursor.seek(table, hash, key.array(), key.offset(), key.length());
            if (kind == TableScan.VALUE) {
                Change.set(table.cursor, found, version, key, Slice.read(in), keep);
            } else if (found) {
                throw new IllegalArgumentException("malformed chunk: it has a key twice");
            } else {
                table.cold.load(table.cursor, version, key, in);
            }
        }
        filled = to;
    }
}
