package dev.weft.store;

import dev.weft.model.Ref;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that turn one key's value into the next: the key, a kind, and then nothing, the whole value, or a patch. A
 * patch is a check of the value that it was made against, the new length, and a {@link Delta}.
 */
final class Change {
    private static final int DELETE = 0;
    private static final int PUT = 1;
    private static final int PATCH = 2;
    private static final int CHECKED_BYTES = 4096;

    private Change() {}

    static void describe(Table table, Ref ref, byte @Nullable [] value, Out out) {
        out.bytes(ref.bytes());
        if (value == null) {
            out.u8(DELETE);
            return;
        }
        int start = out.size();
        Slice old = table.get(Table.hash(ref.hash()), Slice.of(ref.bytes()));
        if (old != null) {
            out.u8(PATCH).i32(check(old)).varint(value.length);
            Delta.write(old, value, out);
            if (out.size() - start <= value.length) {
                return;
            }
            out.truncate(start);
        }
        out.u8(PUT).raw(value, 0, value.length);
    }

    /** The unsigned hash of a non-empty change's key. */
    static long hash(Slice change) {
        return Integer.toUnsignedLong(Table.hash(Slice.read(change.in())));
    }

    /** Changes nothing if it throws. */
    static void apply(Table table, Slice change) {
        if (change.length() == 0) {
            return;
        }
        In in = change.in();
        Slice key = Slice.read(in);
        int hash = Table.hash(key);
        switch (in.u8()) {
            case DELETE -> table.remove(hash, key);
            case PUT -> table.put(hash, key, Slice.next(in, in.remaining()), false);
            case PATCH -> patch(table, hash, key, in);
            default -> throw new IllegalArgumentException("malformed change: its kind is unknown");
        }
    }

    private static void patch(Table table, int hash, Slice key, In in) {
        Bucket bucket = table.bucket(hash);
        int slot = bucket.find(hash, key);
        if (slot < 0 || in.i32() != check(bucket.value(slot))) {
            throw new IllegalArgumentException(
                    "a change to " + new Ref(key.toBytes()) + " was made against another value than this copy has");
        }
        int length = in.count();
        Slice steps = Slice.next(in, in.remaining());
        if (Delta.check(steps, bucket.value(slot).length(), length) && table.resize(bucket, slot, length)) {
            Delta.apply(steps, null, bucket.writableValue(slot));
        } else {
            Slice value = table.draft(length);
            Delta.apply(steps, bucket.value(slot), value);
            table.put(hash, key, value, true);
        }
    }

    /** Catches copies that have drifted apart, at a cost that does not grow with the value. */
    private static int check(Slice value) {
        return Bytes.checksum(value.array(), value.offset(), Math.min(value.length(), CHECKED_BYTES)) + value.length();
    }
}
