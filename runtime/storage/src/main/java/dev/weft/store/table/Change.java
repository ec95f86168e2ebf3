package dev.weft.store.table;

import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.model.Stamp;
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
 * The kinds of {@linkplain Records record}, their bodies, and what each does to a table. {@link ChangeMaker} makes those that change a key.
 *
 * <pre>
 * change = hash:i32 keyLength key rest     the key's hash in a table; the rest is by the kind
 * </pre>
 *
 * An edit or a patch fits only the version that its record comes after. That and the hash name the entry, so it mostly has no key,
 * which would be half of its bytes.
 */
public final class Change {
    /** Begins a term, and has no body. */
    public static final int START = 1;

    /** Adds a block of guests, whose set is the body. Its round is their highest. */
    public static final int GUESTS = 2;

    /** Drops the blocks up to a stamp, which is the body. */
    static final int TRIM = 3;

    /** Applies the shard's guests whose stamps are the body, in turn, and raises the mark to its own term's start. */
    static final int OPEN = 4;

    /** This kind and those after it change a key. It has no rest. */
    static final int DELETE = 5;

    /** The rest is the value. */
    static final int PUT = 6;

    /** The rest is {@link dev.weft.store.delta.Edits}. */
    static final int EDIT = 7;

    /** The rest is a {@link dev.weft.store.delta.Patch}. */
    static final int PATCH = 8;

    /** It has no key, and the rest is a change of an {@linkplain OldFormats older format}. Only a guest from before an upgrade is stored so. */
    static final int OLDER = 9;

    /** A {@linkplain ColdPart local record}. The entry's value is now in a file, and the rest says where. */
    static final int COOL = 14;

    /** A local record too. The rest is the value of an entry that was cold. */
    static final int WARM = 15;

    static final int KEY_LENGTH = Records.CHANGE + Integer.BYTES;

    /** Where the rest starts if there is no key. */
    static final int KEYLESS_REST = KEY_LENGTH + 1;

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

    private Change() {}

    public static byte[] start(int shard, long stamp) {
        return keyless(START, shard, stamp, 0, new Out(0));
    }

    /** Drops the table's blocks of guests up to {@code last}, and returns the record of that. */
    public static byte[] trim(Table table, int shard, long stamp, long last) {
        table.guests.trim(last);
        return keyless(TRIM, shard, stamp, 0, new Out().varint(last));
    }

    /** Applies those of the shard's guests that the replayer picks, raises the mark, and returns the record of that. */
    public static byte[] open(Table table, int shard, long stamp, Replayer replayer) {
        Out stamps = new Out();
        replayer.replay(table.guests.of(shard).values(), guest -> {
            Slice record = guest.record();
            boolean fits = applyToKey(table, record.array(), record.offset(), false);
            if (fits) {
                stamps.varint(guest.stamp());
            }
            return fits;
        });
        table.guests.raiseMark(Stamp.of(Stamp.term(stamp), 0));
        return keyless(OPEN, shard, stamp, 0, stamps);
    }

    static byte[] keyless(int kind, int shard, long stamp, long round, Out body) {
        byte[] record = new byte[Records.HEADER_BYTES + body.size()];
        Records.setHeader(record, 0, record.length, kind, shard, stamp, round);
        System.arraycopy(body.array(), 0, record, Records.HEADER_BYTES, body.size());
        return record;
    }

    /** Whether the record changes one key, however it names that. */
    public static boolean hasKey(byte[] run, int at) {
        return Records.kind(run, at) >= DELETE;
    }

    /** The hash in a {@link Table} of that key. */
    public static int hashOfKey(byte[] run, int at) {
        return Bytes.i32(run, at + Records.CHANGE);
    }

    /** The key that the record deletes, or null if it is of another kind. */
    public static @Nullable Ref deletedKey(byte[] run, int at) {
        return Records.kind(run, at) == DELETE ? Ref.read(rest(run, at)) : null;
    }

    /** Whether it changes a small entry or adds guests. Neither frees memory that somebody could be waiting for. */
    public static boolean isRoutine(Table table, byte[] run, int at, int end) {
        int kind = Records.kind(run, at);
        if (kind == GUESTS || (kind == EDIT && end - at >= KEYLESS_REST)) {
            return true;
        }
        if (kind < DELETE || kind > PATCH || end - at < KEYLESS_REST || end - at > Cell.MAX_BYTES) {
            return false;
        }
        In rest = rest(run, at);
        int keyLength = rest.count();
        return keyLength == 0
                || !table.cursor.seek(table, hashOfKey(run, at), run, rest.skip(keyLength), keyLength)
                || table.cursor.large() == null;
    }

    /**
     * Applies a record that lies whole in the array. One that does not fit is an IllegalArgumentException, and changes nothing if it has
     * a key. With {@code keep}, a large value is not copied out of it.
     */
    public static void apply(Table table, byte[] run, int at, boolean keep) {
        if (!hasKey(run, at)) {
            List<Slice> replayed = applyToGuests(table.guests, run, at);
            for (int i = 0; i < replayed.size(); i++) {
                apply(table, replayed.get(i).array(), replayed.get(i).offset(), false);
            }
        } else if (!applyToKey(table, run, at, keep)) {
            throw new IllegalArgumentException("record " + Records.stamp(run, at) + " of shard "
                    + Records.shard(run, at) + " was made against another value than this copy has");
        }
    }

    /** False, with nothing changed, if it was made against another value. */
    private static boolean applyToKey(Table table, byte[] run, int at, boolean keep) {
        int end = at + Records.length(run, at);
        if (end - at < KEYLESS_REST) {
            throw new IllegalArgumentException("malformed change: it is cut short");
        }
        Cursor cursor = table.cursor;
        int kind = Records.kind(run, at);
        if (kind != EDIT || run[at + KEY_LENGTH] != 0) {
            return applyOther(table, kind, run, at, keep);
        }
        boolean found = cursor.seekVersion(table, hashOfKey(run, at), Records.after(run, at));
        if (found) {
            cursor.edit(Records.stamp(run, at), run, at + KEYLESS_REST, end);
        }
        return found;
    }

    private static boolean applyOther(Table table, int kind, byte[] run, int at, boolean keep) {
        Cursor cursor = table.cursor;
        int hash = hashOfKey(run, at);
        long stamp = Records.stamp(run, at);
        long after = Records.after(run, at);
        In rest = rest(run, at);
        Slice key = Slice.read(rest);
        if (kind == OLDER) {
            return OldFormats.applyToKey(table, hash, rest, keep);
        }
        boolean found = (key.length() == 0 && kind == PATCH)
                ? cursor.seekVersion(table, hash, after)
                : cursor.seek(table, hash, run, key.offset(), key.length());
        if ((kind == EDIT || kind == PATCH) && !(found && cursor.version() == after)) {
            return false;
        }
        if ((kind == COOL || kind == WARM) && !(found && cursor.version() == stamp)) {
            return false;
        }
        switch (kind) {
            case COOL -> cursor.cool(ColdEntry.readRest(new Ref(key.toBytes()), stamp, rest));
            case DELETE -> set(cursor, found, stamp, key, null, keep);
            case PUT, WARM -> set(cursor, found, stamp, key, Slice.next(rest, rest.remaining()), keep);
            case EDIT -> cursor.edit(stamp, run, rest.position(), rest.position() + rest.remaining());
            case PATCH -> cursor.patch(stamp, rest);
            default -> throw unknownKind();
        }
        return true;
    }

    /** Gives the key that the cursor has sought a whole value, or with null deletes it. */
    static void set(Cursor cursor, boolean found, long version, Slice key, @Nullable Slice value, boolean keep) {
        if (value == null) {
            if (found) {
                cursor.remove();
            }
        } else if (found) {
            cursor.put(version, value.array(), value.offset(), value.length(), keep);
        } else {
            cursor.create(version, key, value.array(), value.offset(), value.length(), keep);
        }
    }

    private static In rest(byte[] run, int at) {
        return new In(run, at + KEY_LENGTH, Records.length(run, at) - KEY_LENGTH);
    }

    /** Applies a record that has no key, but for the changes to keys that it stands for, which it returns. */
    static List<Slice> applyToGuests(GuestBlocks guests, byte[] run, int at) {
        int body = at + Records.HEADER_BYTES;
        int length = Records.length(run, at) - Records.HEADER_BYTES;
        switch (Records.kind(run, at)) {
            case START -> {}
            case GUESTS -> guests.add(Records.stamp(run, at), Records.round(run, at), run, body, length);
            case TRIM -> guests.trim(new In(run, body, length).varint());
            case OPEN -> {
                List<Slice> replayed = replayed(guests, Records.shard(run, at), new In(run, body, length));
                guests.raiseMark(Stamp.of(Stamp.term(Records.stamp(run, at)), 0));
                return replayed;
            }
            default -> throw unknownKind();
        }
        return List.of();
    }

    private static List<Slice> replayed(GuestBlocks guests, int shard, In stamps) {
        Map<Long, Guest> own = stamps.remaining() == 0 ? Map.of() : guests.of(shard);
        List<Slice> records = new ArrayList<>();
        while (stamps.remaining() > 0) {
            Guest guest = own.get(stamps.varint());
            if (guest == null) {
                throw new IllegalArgumentException("shard " + shard + " was opened with a record that this copy lacks");
            }
            records.add(guest.record());
        }
        return records;
    }

    static IllegalArgumentException unknownKind() {
        return new IllegalArgumentException("malformed change: its kind is unknown");
    }
}
