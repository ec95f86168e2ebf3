package dev.weft.store;

import dev.weft.model.Ref;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that turn one key's value into the next: the key, a kind, and then nothing, the whole value, or a patch. A
 * patch is a check of the value that it was made against, the new length, and {@link Delta} steps.
 *
 * <p>An instance is a buffer that holds the change that a copy last made. The bytes are its head and then its rest.
 */
public final class Change {
    private static final int DELETE = 0;
    private static final int PUT = 1;
    private static final int PATCH = 2;
    private static final int CHECKED_BYTES = 4096;
    private static final int MAX_KEPT_BYTES = 1 << 20;

    /** Longer steps would take long to find, and a whole value is passed on without a copy. */
    private static final int MAX_STEPS_BYTES = Bytes.HUGE / 2;

    /** Copying more than this, only to compare it, would hold the loop for too long. */
    private static final int MAX_FLATTENED_BYTES = 4 * Bytes.HUGE;

    private Out head = new Out();
    private byte[] rest = Bytes.NONE;

    public Out head() {
        return head;
    }

    /** Empty, or a {@linkplain Bytes#HUGE huge} value that never changes. */
    public byte[] rest() {
        return rest;
    }

    public int length() {
        return head.size() + rest.length;
    }

    /** Lets go of whatever is large. */
    public void clear() {
        head = head.array().length > MAX_KEPT_BYTES ? new Out() : head;
        head.truncate(0);
        rest = Bytes.NONE;
    }

    /** Sets the value in the table, or with null deletes it, and becomes that change. A large value is kept. */
    void write(Table table, Ref ref, byte @Nullable [] value) {
        clear();
        head.bytes(ref.bytes());
        Table.Cursor old = table.seek(ref);
        if (value == null) {
            head.u8(DELETE);
            old.remove();
            return;
        }
        int start = head.size();
        if (!old.found() || !writePatch(old, value)) {
            head.truncate(start);
            head.u8(PUT);
            if (value.length > Bytes.HUGE) {
                rest = value;
            } else {
                head.raw(value, 0, value.length);
            }
        }
        old.put(Slice.of(ref.bytes()), Slice.of(value), true);
    }

    /** False if the whole value would be cheaper. */
    private boolean writePatch(Table.Cursor old, byte[] value) {
        Rope large = old.large();
        if (large != null && large.length() > MAX_FLATTENED_BYTES && !large.isFlat()) {
            return false;
        }
        int limit = head.size() + Math.min(value.length, MAX_STEPS_BYTES);
        head.u8(PATCH).i32(check(old)).varint(value.length);
        return Delta.write(old.value(), value, head, limit);
    }

    /** Applies a {@link Patch} to the value in the table, and becomes that change. */
    void patch(Table table, Ref ref, byte[] patch) {
        clear();
        Table.Cursor old = table.seek(ref);
        if (!old.found()) {
            throw new IllegalArgumentException(ref + " has no value to patch");
        }
        head.bytes(ref.bytes()).u8(PATCH).i32(check(old)).raw(patch, 0, patch.length);
        applyPatch(old, Slice.of(ref.bytes()), new In(patch));
    }

    /** The unsigned hash of a non-empty change's key. */
    static long hash(Slice change) {
        return Integer.toUnsignedLong(Table.hash(Slice.read(change.in())));
    }

    /** Changes nothing if it throws. With {@code keep}, a large value is not copied out of the change. */
    static void apply(Table table, Slice change, boolean keep) {
        if (change.length() == 0) {
            return;
        }
        In in = change.in();
        Slice key = Slice.read(in);
        Table.Cursor old = table.seek(Table.hash(key), key);
        switch (in.u8()) {
            case DELETE -> old.remove();
            case PUT -> old.put(key, Slice.next(in, in.remaining()), keep);
            case PATCH -> {
                if (!old.found() || in.i32() != check(old)) {
                    throw new IllegalArgumentException("a change to " + new Ref(key.toBytes())
                            + " was made against another value than this copy has");
                }
                applyPatch(old, key, in);
            }
            default -> throw new IllegalArgumentException("malformed change: its kind is unknown");
        }
    }

    private static void applyPatch(Table.Cursor old, Slice key, In in) {
        int length = in.count();
        Rope large = old.large();
        if (large == null && old.isSmall(length)) {
            Delta.apply(in, old.value(), length, old.draft(key, length));
            old.putDraft(length);
        } else {
            old.put(key, (large == null ? Rope.copying(old.value()) : large).patched(in, length));
        }
    }

    /** Catches copies that have drifted apart, at a cost that does not grow with the value. */
    private static int check(Table.Cursor old) {
        Rope large = old.large();
        Slice start = large == null ? old.value() : Slice.of(large.head(Math.min(large.length(), CHECKED_BYTES)));
        return Bytes.checksum(start.array(), start.offset(), start.length()) + old.length();
    }
}
