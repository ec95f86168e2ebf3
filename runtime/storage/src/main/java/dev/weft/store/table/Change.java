package dev.weft.store.table;

import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.store.delta.Delta;
import dev.weft.store.delta.Patch;
import dev.weft.store.delta.Rope;
import dev.weft.store.delta.Slice;
import dev.weft.store.table.GuestBlocks.Guest;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that turn one key's value into the next: the key, a kind, and then nothing, the whole value, or a patch. A
 * patch is a check of the value that it was made against, the new length, and {@link Delta} steps.
 *
 * <p>Three kinds have an empty key, and concern the copy's {@linkplain GuestBlocks guests}. A fourth names its key by a hash.
 *
 * <p>An instance is a buffer that holds the change that a copy last made. The bytes are its head and then its rest.
 */
public final class Change {
    private static final int DELETE = 0;
    private static final int PUT = 1;
    private static final int PATCH = 2;

    /** Adds a block of guests. Body: their highest round, and their set. */
    private static final int GUESTS = 3;

    /** Drops the blocks up to a stamp, which is the body. */
    private static final int TRIM = 4;

    /** Applies guests in turn, and raises the mark to its own term's start. Body: the guests' shard, and their stamps. */
    private static final int OPEN = 5;

    /**
     * Patches a small entry that shares its hash with no other. The key would be half of such a change, and each of its bytes is
     * logged many times. Body: the hash, a check of the key and the old value, the new length, and steps.
     */
    private static final int PATCH_BY_HASH = 6;

    /** The empty key and the kind. */
    private static final int KEYLESS_HEAD_BYTES = 2;

    private static final int MAX_KEPT_BYTES = 1 << 20;

    /** Longer steps would take long to find, and a whole value is passed on without a copy. */
    private static final int MAX_STEPS_BYTES = Bytes.HUGE / 2;

    /** Copying more than this, only to compare it, would hold the loop for too long. */
    private static final int MAX_FLATTENED_BYTES = 4 * Bytes.HUGE;

    private final Delta delta = new Delta();
    private final Cursor cursor = new Cursor();
    private Out head = new Out();
    private byte[] rest = Bytes.NONE;

    /** Picks the guests that an opening applies. */
    public interface Replayer {
        /**
         * Applies the guests that the copy lacks.
         *
         * @param own the guests that are the shard's own records, in the order of their stamps
         * @param applies applies one. It gives false, with nothing changed, if that was made against another value
         */
        void replay(Collection<Guest> own, Predicate<Guest> applies);
    }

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
        Cursor old = cursor.in(table).seek(ref);
        if (value == null) {
            head.bytes(ref.bytes()).u8(DELETE);
            old.remove();
            return;
        }
        if (!old.found() || !writePatch(old, value)) {
            head.truncate(0);
            head.bytes(ref.bytes()).u8(PUT);
            endWith(value);
        }
        old.put(value, 0, value.length, true);
    }

    /** As {@link #write}, but never as a patch. */
    public void put(Table table, Ref ref, byte[] value) {
        clear();
        head.bytes(ref.bytes()).u8(PUT);
        endWith(value);
        cursor.in(table).seek(ref).put(value, 0, value.length, true);
    }

    private void endWith(byte[] value) {
        if (value.length > Bytes.HUGE) {
            rest = value;
        } else {
            head.raw(value, 0, value.length);
        }
    }

    /** Adds a copy of the set to the table's guests, and becomes that change. */
    public void keep(Table table, long stamp, byte[] set, int length, long highestRound) {
        int body = beginWithoutKey(GUESTS).size();
        head.varint(highestRound).raw(set, 0, length);
        table.guests.add(stamp, head.array(), body, head.size() - body);
        if (head.size() > Bytes.HUGE) {
            rest = head.toBytes();
            head = new Out();
        }
    }

    /** Drops the table's blocks of guests up to that stamp, and becomes that change. */
    public void trim(Table table, long last) {
        beginWithoutKey(TRIM).varint(last);
        table.guests.trim(last);
    }

    /** Applies those of the shard's guests that the replayer picks, raises the mark, and becomes that change. */
    public void open(Table table, int shard, long stamp, Replayer replayer) {
        beginWithoutKey(OPEN).varint(shard);
        replayer.replay(table.guests.of(shard).values(), guest -> {
            boolean fits = applyToKey(table, guest.change().in(), false);
            if (fits) {
                head.varint(guest.stamp());
            }
            return fits;
        });
        table.guests.raiseMark(startOfTerm(stamp));
    }

    private Out beginWithoutKey(int kind) {
        clear();
        return head.u8(0).u8(kind);
    }

    /** False if the whole value would be cheaper. */
    private boolean writePatch(Cursor old, byte[] value) {
        Rope large = old.large();
        if (large != null && large.length() > MAX_FLATTENED_BYTES && !large.isFlat()) {
            return false;
        }
        int limit = beginPatch(old).size() - Integer.BYTES + Math.min(value.length, MAX_STEPS_BYTES);
        return old.diff(delta, value, head.varint(value.length), limit);
    }

    /** Writes all up to the end of the check. */
    private Out beginPatch(Cursor old) {
        if (old.isNamedByItsHash()) {
            return head.u8(0).u8(PATCH_BY_HASH).i32(old.hash()).i32(old.checkWithKey());
        }
        old.key().write(head);
        return head.u8(PATCH).i32(old.check());
    }

    /** Applies a {@link Patch} to the value in the table, and becomes that change. */
    public void patch(Table table, Ref ref, byte[] patch) {
        clear();
        Cursor old = cursor.in(table).seek(ref);
        if (!old.found()) {
            throw new IllegalArgumentException(ref + " has no value to patch");
        }
        beginPatch(old).raw(patch, 0, patch.length);
        old.patch(new In(patch));
    }

    /** A change to one key changes nothing if it throws. With {@code keep}, a large value is not copied out of the change. */
    public static void apply(Table table, long stamp, byte[] change, int offset, int length, boolean keep) {
        if (length == 0) {
            return;
        }
        In in = table.cursor.change.reset(change, offset, length);
        if (!hasKey(change, offset, length)) {
            List<Slice> replayed = applyToGuests(table.guests, stamp, in);
            for (int i = 0; i < replayed.size(); i++) {
                apply(table, stamp, replayed.get(i), false);
            }
        } else if (!applyToKey(table, in, keep)) {
            throw drifted(new Slice(change, offset, length));
        }
        in.reset(Bytes.NONE, 0, 0);
    }

    static void apply(Table table, long stamp, Slice change, boolean keep) {
        apply(table, stamp, change.array(), change.offset(), change.length(), keep);
    }

    /** Whether it changes one key, however it names that. */
    public static boolean hasKey(byte[] change, int offset, int length) {
        return length > 0 && (change[offset] != 0 || isByHash(change, offset, length));
    }

    /** Whether it changes a small entry or adds guests. Neither frees memory that somebody could be waiting for. */
    public static boolean isRoutine(Table table, byte[] change, int offset, int length) {
        if (length < KEYLESS_HEAD_BYTES) {
            return false;
        }
        if (change[offset] == 0) {
            return change[offset + 1] == PATCH_BY_HASH || change[offset + 1] == GUESTS;
        }
        return length <= CellHeap.MAX_SMALL
                && table.cursor.seek(new In(change, offset, length)).large() == null;
    }

    /** The hash in a {@link Table} of the key of the change that comes next. */
    public static int hashOfKey(In change) {
        if (!isByHash(change.array(), change.position(), change.remaining())) {
            return Table.hash(change);
        }
        change.skip(KEYLESS_HEAD_BYTES);
        return change.i32();
    }

    private static boolean isByHash(byte[] change, int offset, int length) {
        return length >= KEYLESS_HEAD_BYTES && change[offset] == 0 && change[offset + 1] == PATCH_BY_HASH;
    }

    /** False, with nothing changed, if it was made against another value. */
    private static boolean applyToKey(Table table, In in, boolean keep) {
        if (isByHash(in.array(), in.position(), in.remaining())) {
            boolean found = table.cursor.seekChecked(hashOfKey(in), in.i32());
            if (found) {
                table.cursor.patch(in);
            }
            return found;
        }
        Cursor old = table.cursor.seek(in);
        switch (in.u8()) {
            case DELETE -> old.remove();
            case PUT -> old.put(in.array(), in.position(), in.remaining(), keep);
            case PATCH -> {
                if (!old.found() || in.i32() != old.check()) {
                    return false;
                }
                old.patch(in);
            }
            default -> throw unknownKind();
        }
        return true;
    }

    /** Applies a change that has no key, but for the changes to keys that it stands for, which it returns. */
    static List<Slice> applyToGuests(GuestBlocks guests, long stamp, In in) {
        in.skip(1);
        switch (in.u8()) {
            case GUESTS -> guests.add(stamp, in.array(), in.position(), in.remaining());
            case TRIM -> guests.trim(in.varint());
            case OPEN -> {
                List<Slice> replayed = replayed(guests, in.count(), in);
                guests.raiseMark(startOfTerm(stamp));
                return replayed;
            }
            default -> throw unknownKind();
        }
        return List.of();
    }

    private static List<Slice> replayed(GuestBlocks guests, int shard, In stamps) {
        Map<Long, Guest> own = stamps.remaining() == 0 ? Map.of() : guests.of(shard);
        List<Slice> changes = new ArrayList<>();
        while (stamps.remaining() > 0) {
            Guest guest = own.get(stamps.varint());
            if (guest == null) {
                throw new IllegalArgumentException("shard " + shard + " was opened with a record that this copy lacks");
            }
            changes.add(guest.change());
        }
        return changes;
    }

    private static long startOfTerm(long stamp) {
        return Stamp.of(Stamp.term(stamp), 0);
    }

    private static IllegalArgumentException unknownKind() {
        return new IllegalArgumentException("malformed change: its kind is unknown");
    }

    private static IllegalArgumentException drifted(Slice change) {
        Object key = isByHash(change.array(), change.offset(), change.length())
                ? "the key with hash " + Integer.toHexString(hashOfKey(change.in()))
                : Ref.read(change.in());
        return new IllegalArgumentException(
                "a change to " + key + " was made against another value than this copy has");
    }
}
