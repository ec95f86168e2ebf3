package dev.weft.store.table;

import dev.weft.model.Ref;
import dev.weft.store.delta.Delta;
import dev.weft.store.delta.Patch;
import dev.weft.store.delta.Rope;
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
    private static final int MAX_KEPT_BYTES = 1 << 20;

    /** Longer steps would take long to find, and a whole value is passed on without a copy. */
    private static final int MAX_STEPS_BYTES = Bytes.HUGE / 2;

    /** Copying more than this, only to compare it, would hold the loop for too long. */
    private static final int MAX_FLATTENED_BYTES = 4 * Bytes.HUGE;

    private final Delta delta = new Delta();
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
    public void write(Table table, Ref ref, byte @Nullable [] value) {
        clear();
        head.bytes(ref.bytes());
        Cursor old = table.cursor.seek(ref);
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
        old.put(value, 0, value.length, true);
    }

    /** False if the whole value would be cheaper. */
    private boolean writePatch(Cursor old, byte[] value) {
        Rope large = old.large();
        if (large != null && large.length() > MAX_FLATTENED_BYTES && !large.isFlat()) {
            return false;
        }
        int limit = head.size() + Math.min(value.length, MAX_STEPS_BYTES);
        head.u8(PATCH).i32(old.check()).varint(value.length);
        return old.diff(delta, value, head, limit);
    }

    /** Applies a {@link Patch} to the value in the table, and becomes that change. */
    public void patch(Table table, Ref ref, byte[] patch) {
        clear();
        Cursor old = table.cursor.seek(ref);
        if (!old.found()) {
            throw new IllegalArgumentException(ref + " has no value to patch");
        }
        head.bytes(ref.bytes()).u8(PATCH).i32(old.check()).raw(patch, 0, patch.length);
        old.patch(new In(patch));
    }

    /** Changes nothing if it throws. With {@code keep}, a large value is not copied out of the change. */
    public static void apply(Table table, byte[] change, int offset, int length, boolean keep) {
        if (length == 0) {
            return;
        }
        In in = table.cursor.change.reset(change, offset, length);
        Cursor old = table.cursor.seek(in);
        switch (in.u8()) {
            case DELETE -> old.remove();
            case PUT -> old.put(change, in.position(), in.remaining(), keep);
            case PATCH -> {
                if (!old.found() || in.i32() != old.check()) {
                    throw drifted(old);
                }
                old.patch(in);
            }
            default -> throw new IllegalArgumentException("malformed change: its kind is unknown");
        }
        in.reset(Bytes.NONE, 0, 0);
    }

    private static IllegalArgumentException drifted(Cursor old) {
        return new IllegalArgumentException(
                "a change to " + new Ref(old.key().toBytes()) + " was made against another value than this copy has");
    }
}
