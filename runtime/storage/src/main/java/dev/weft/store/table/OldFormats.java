package dev.weft.store.table;

import dev.weft.model.Records;
import dev.weft.model.Round;
import dev.weft.model.Stamp;
import dev.weft.store.delta.Rope;
import dev.weft.store.delta.Slice;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/**
 * Reads the changes and guests of log formats 1 to 3, which are never written. Whatever such a change writes gets
 * {@link Table#OLD_VERSION}.
 *
 * <pre>
 * change = (keyLength key kind:u8 rest)?                      an empty one starts a term
 * guest  = length shard term index gap epoch count change     varints; the length is of all that follows it
 * set    = (guest | 0 length bytes)*
 * image  = mark (stamp:i64 length highestRound set)*
 * </pre>
 */
public final class OldFormats {
    private static final int DELETE = 0;
    private static final int PUT = 1;

    /** The rest is a check of the old value, and a patch. */
    private static final int PATCH = 2;

    // These have an empty key. Their rests are the highest round and a set; a stamp; and a shard and stamps.
    private static final int GUESTS = 3;
    private static final int TRIM = 4;
    private static final int OPEN = 5;

    /** It has an empty key too. The rest is the key's hash, a check of the key and the old value, and a patch. */
    private static final int PATCH_BY_HASH = 6;

    private static final int CHECKED_BYTES = 4096;
    private static final int MOST_BYTES_BY_HASH = 4092;

    private OldFormats() {}

    /** Today's record of that change, in a new array. */
    public static byte[] record(int shard, long stamp, Slice change) {
        if (change.length() == 0) {
            return Change.start(shard, stamp);
        }
        In in = change.in();
        int kind = in.count() == 0 ? in.u8() : PUT;
        return switch (kind) {
            case GUESTS -> Change.keyless(Change.GUESTS, shard, stamp, in.varint(), set(in));
            case TRIM -> Change.keyless(Change.TRIM, shard, stamp, 0, rest(in));
            case OPEN -> Change.keyless(Change.OPEN, in.count(), stamp, 0, rest(in));
            default -> wrapped(shard, stamp, 0, 0, change);
        };
    }

    private static Out rest(In in) {
        return Out.holding(in.raw(in.remaining()));
    }

    private static byte[] wrapped(int shard, long stamp, long after, long round, Slice change) {
        In in = change.in();
        Slice key = Slice.read(in);
        int hash = key.length() == 0 && in.u8() == PATCH_BY_HASH
                ? in.i32()
                : Table.hash(key.array(), key.offset(), key.length());
        byte[] record = new byte[Change.KEYLESS_REST + change.length()];
        Records.setHeader(record, 0, record.length, Change.OLDER, shard, stamp, round);
        Records.setAfter(record, 0, after);
        Bytes.setI32(record, Records.CHANGE, hash);
        change.copyTo(record, Change.KEYLESS_REST);
        return record;
    }

    private static Out set(In old) {
        Out set = new Out();
        while (old.remaining() > 0) {
            In guest = Slice.read(old).in();
            if (guest.remaining() == 0) {
                old.skip(old.count());
                continue;
            }
            int shard = guest.count();
            long stamp = Stamp.of(guest.count(), guest.varint());
            long after = stamp - guest.varint();
            long round = Round.of(guest.varint(), guest.count());
            byte[] record = wrapped(shard, stamp, after, round, Slice.next(guest, guest.remaining()));
            set.raw(record, 0, record.length);
        }
        return set;
    }

    static void loadGuests(GuestBlocks guests, In image) {
        guests.raiseMark(image.varint());
        while (image.remaining() > 0) {
            long stamp = image.i64();
            In block = Slice.read(image).in();
            long round = block.varint();
            Out set = set(block);
            guests.add(stamp, round, set.array(), 0, set.size());
        }
    }

    /** False, with nothing changed, if it was made against another value. */
    static boolean applyToKey(Table table, int hash, In change, boolean keep) {
        table.cold.warmNow(hash);
        Cursor cursor = table.cursor;
        Slice key = Slice.read(change);
        int kind = change.u8();
        boolean found = cursor.seek(table, hash, key.array(), key.offset(), key.length());
        switch (kind) {
            case DELETE -> Change.set(cursor, found, Table.OLD_VERSION, key, null, keep);
            case PUT -> Change.set(cursor, found, Table.OLD_VERSION, key, Slice.next(change, change.remaining()), keep);
            case PATCH -> {
                if (!found || change.i32() != checkOfValue(cursor)) {
                    return false;
                }
                cursor.patch(Table.OLD_VERSION, change);
            }
            case PATCH_BY_HASH -> {
                change.skip(Integer.BYTES);
                int check = change.i32();
                if (!cursor.seekAny(table, hash, entry -> hasCheckWithKey(entry, check))) {
                    return false;
                }
                cursor.patch(Table.OLD_VERSION, change);
            }
            default -> throw Change.unknownKind();
        }
        return true;
    }

    private static int checkOfValue(Cursor entry) {
        Rope large = entry.large();
        int length = Math.min(entry.valueLength(), CHECKED_BYTES);
        return entry.valueLength() + Bytes.checksum(large == null ? entry.unpacked() : large.head(length), 0, length);
    }

    private static boolean hasCheckWithKey(Cursor entry, int check) {
        if (entry.valueLength() > MOST_BYTES_BY_HASH - entry.keyLength()) {
            return false;
        }
        Out whole = new Out().bytes(entry.copyOfKey()).bytes(entry.copyOfValue());
        return Bytes.checksum(whole.array(), 0, whole.size()) == check;
    }
}
