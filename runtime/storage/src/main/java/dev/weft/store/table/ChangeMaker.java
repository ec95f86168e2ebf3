package dev.weft.store.table;

import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.store.delta.Delta;
import dev.weft.store.delta.Edits;
import dev.weft.store.delta.Rope;
import dev.weft.store.delta.Slice;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * Changes a key in a primary's table, and returns the {@linkplain Change record} of that in a new array. A value of over
 * {@link Bytes#HUGE} bytes is kept, and may be left out of the array. It then completes the record.
 */
public final class ChangeMaker {
    private static final int MAX_KEPT_BYTES = 1 << 20;

    /** Longer steps would take long to find, and a whole value is passed on without a copy. */
    private static final int MAX_STEPS_BYTES = Bytes.HUGE / 2;

    /** Copying more than this, only to compare it, would hold the loop for too long. */
    private static final int MAX_FLATTENED_BYTES = 4 * Bytes.HUGE;

    /** It serves all tables, and so has its buffers in the processor's cache. Readers may use it between changes. */
    public final Cursor cursor = new Cursor();

    private final Delta delta = new Delta();
    private final Edits differences = new Edits();
    private Out change = new Out();

    /** A key that has no value, or edits that do not fit it, are an IllegalArgumentException. */
    public byte[] edit(Table table, int shard, long stamp, long round, Ref ref, Edits edits) {
        if (!cursor.seek(table, ref)) {
            throw new IllegalArgumentException(ref + " has no value to edit");
        }
        return editFound(shard, stamp, round, ref, edits);
    }

    private byte[] editFound(int shard, long stamp, long round, Ref ref, Edits edits) {
        long version = cursor.version();
        byte[] record;
        if (version == Table.OLD_VERSION) {
            edits.write(begin(ref.bytes()));
            record = end(Change.EDIT, shard, stamp, version, round, 0);
        } else {
            record = new byte[Change.KEYLESS_REST + edits.size()];
            Records.setHeader(record, 0, record.length, Change.EDIT, shard, stamp, round);
            Records.setAfter(record, 0, version);
            Bytes.setI32(record, Records.CHANGE, cursor.hash());
            edits.copyTo(record, Change.KEYLESS_REST);
        }
        cursor.edit(stamp, record, record.length - edits.size(), record.length);
        return record;
    }

    /** A key that has no value, or a patch that does not fit it, is an IllegalArgumentException. */
    public byte[] patch(Table table, int shard, long stamp, long round, Ref ref, byte[] patch) {
        if (!cursor.seek(table, ref)) {
            throw new IllegalArgumentException(ref + " has no value to patch");
        }
        long version = cursor.version();
        cursor.patch(stamp, new In(patch));
        begin(ref.bytes()).raw(patch, 0, patch.length);
        return end(Change.PATCH, shard, stamp, version, round, 0);
    }

    /** Sets the value, or with null deletes it. The record is the difference from the last value, if that is shorter. */
    public byte[] write(Table table, int shard, long stamp, long after, long round, Ref ref, byte @Nullable [] value) {
        boolean found = cursor.seek(table, ref);
        if (!found || value == null || cursor.isCold()) {
            return whole(found, shard, stamp, after, round, ref, value);
        }
        Rope large = cursor.large();
        if (large != null && large.length() > MAX_FLATTENED_BYTES && !large.isFlat()) {
            return whole(true, shard, stamp, after, round, ref, value);
        }
        Slice old = large != null ? large.flat() : new Slice(cursor.unpacked(), 0, cursor.valueLength());
        if (large == null && differences.between(old.array(), old.length(), value)) {
            return editFound(shard, stamp, round, ref, differences);
        }
        // A backup takes a patch with no key for one of a small entry, which it may put off.
        long version = cursor.version();
        int limit = begin(large != null || version == Table.OLD_VERSION ? ref.bytes() : Bytes.NONE)
                        .size()
                + Math.min(value.length, MAX_STEPS_BYTES);
        if (!delta.write(old.array(), old.offset(), old.length(), value, change.varint(value.length), limit)) {
            return whole(true, shard, stamp, after, round, ref, value);
        }
        cursor.put(stamp, value, 0, value.length, true);
        return end(Change.PATCH, shard, stamp, version, round, 0);
    }

    /** As {@link #write}, but the record has the whole value. */
    public byte[] put(Table table, int shard, long stamp, long after, long round, Ref ref, byte[] value) {
        return whole(cursor.seek(table, ref), shard, stamp, after, round, ref, value);
    }

    private byte[] whole(
            boolean found, int shard, long stamp, long after, long round, Ref ref, byte @Nullable [] value) {
        Change.set(cursor, found, stamp, Slice.of(ref.bytes()), value == null ? null : Slice.of(value), true);
        begin(ref.bytes());
        if (value == null) {
            return end(Change.DELETE, shard, stamp, after, round, 0);
        }
        if (value.length > Bytes.HUGE) {
            return end(Change.PUT, shard, stamp, after, round, value.length);
        }
        change.raw(value, 0, value.length);
        return end(Change.PUT, shard, stamp, after, round, 0);
    }

    private Out begin(byte[] key) {
        change.truncate(0);
        return change.i32(cursor.hash()).bytes(key);
    }

    private byte[] end(int kind, int shard, long stamp, long after, long round, int restLength) {
        byte[] record = Records.encode(kind, shard, stamp, after, round, change, restLength);
        change = change.array().length > MAX_KEPT_BYTES ? new Out() : change;
        return record;
    }
}
