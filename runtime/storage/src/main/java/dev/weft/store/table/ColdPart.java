package dev.weft.store.table;

import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.store.delta.Slice;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Table} knows of its cold entries, beyond their {@link Stub}s.
 *
 * <p>No change needs the disk. A whole value or a deletion replaces the stub. An edit or a patch gives it its version, and is
 * {@linkplain PutOffChanges put off}. So an entry's value is what lies at its location, with those changes.
 *
 * <p>An entry turns cold, moves or turns warm only by a <em>local record</em>, which goes to this node's log alone. Its stamp is the
 * entry's version, which stays. So a restart rebuilds the table as it was, in no more memory, and reads no cold value.
 */
public final class ColdPart {
    /** Reads the values that the table needs back. */
    public interface Keeper {
        /** The entry has put off its first change, or has ceased to {@linkplain #sparesMemory spare memory}. This is called during that change. */
        void awaitsValue(Ref key);

        /** Warms the entry before it returns. Only a change of an older format needs that. */
        void warmNow(Ref key);
    }

    /** A restart has none, since its log has all that a keeper once did. */
    private static final Keeper NOBODY = new Keeper() {
        @Override
        public void awaitsValue(Ref key) {}

        @Override
        public void warmNow(Ref key) {
            throw new IllegalArgumentException("a change of an older format has met the cold value of " + key);
        }
    };

    private final Table table;
    private final Int2LongOpenHashMap bytesByFile = new Int2LongOpenHashMap(0);

    /** By location. */
    private final Long2ObjectLinkedOpenHashMap<PutOffChanges> putOff = new Long2ObjectLinkedOpenHashMap<>(0);

    private Keeper keeper = NOBODY;
    private long count;
    private long fileBytes;
    private long stubBytes;

    ColdPart(Table table) {
        this.table = table;
    }

    /** It hears at once of the entries that await their values. */
    public void keepBy(Keeper next) {
        keeper = next;
        putOff.values().forEach(changes -> next.awaitsValue(changes.base().key()));
    }

    public long count() {
        return count;
    }

    /** What the entries take in their files. */
    public long fileBytes() {
        return fileBytes;
    }

    public Int2LongMap bytesByFile() {
        return Int2LongMaps.unmodifiable(bytesByFile);
    }

    /** The part of {@link Table#bytes} that is of warm entries. */
    public long warmBytes() {
        return table.bytes() - stubBytes;
    }

    /** What must be read for the key's value. Null if it is warm, or has none. */
    public @Nullable ColdEntry find(Ref key) {
        return count > 0 && table.cursor.seek(table, key) && table.cursor.isCold() ? table.cursor.cold() : null;
    }

    public boolean hasPutOffChanges(ColdEntry entry) {
        return putOff.containsKey(entry.location());
    }

    /** The present value of an entry whose file has that. It may be the same array. */
    public byte[] complete(ColdEntry entry, byte[] inFile) {
        PutOffChanges changes = putOff.get(entry.location());
        return changes == null ? inFile : changes.applyTo(entry.version(), inFile);
    }

    /** The same, from the value of that version. Null unless the entry has had that version since it went cold. */
    public byte @Nullable [] completeFrom(ColdEntry entry, long version, byte[] value) {
        PutOffChanges changes = putOff.get(entry.location());
        if (changes == null) {
            return version == entry.version() ? value : null;
        }
        return changes.hasHad(version) ? changes.applyTo(version, value) : null;
    }

    /** The entry as it is to be written again, with the changes that it has put off. It still has its old location. */
    public Taken present(ColdEntry entry, Slice inFile) {
        if (!hasPutOffChanges(entry)) {
            return new Taken(entry, List.of(inFile));
        }
        byte[] value = complete(entry, inFile.toBytes());
        List<Slice> pieces = List.of(Slice.of(value));
        return new Taken(
                new ColdEntry(entry.key(), version(entry.key()), entry.location(), value.length, Summary.of(pieces)),
                pieces);
    }

    /** Whether the changes that the entry has put off take less memory than its value would. */
    public boolean sparesMemory(ColdEntry entry) {
        PutOffChanges changes = putOff.get(entry.location());
        return changes == null || changes.heapBytes() < entry.length();
    }

    /** Notes that the cold entry is read at that time, which is from 1 to 255. Returns when it last was, or 0. */
    public int noteRead(Ref key, int tick) {
        return table.cursor.seek(table, key) ? table.cursor.swapLastRead(tick) : 0;
    }

    /** The version of a key that has a value. */
    public long version(Ref key) {
        return table.cursor.seek(table, key) ? table.cursor.version() : 0;
    }

    /**
     * Points the key at a file that durably has its value, and returns the local record of that. Null, with nothing changed, if
     * the entry has been used or changed since the value was taken.
     *
     * @param from where it lay then, or 0 if it was warm
     */
    public byte @Nullable [] cool(int shard, ColdEntry written, long from) {
        Cursor entry = table.cursor;
        boolean isAsItWas = entry.seek(table, written.key())
                && entry.version() == written.version()
                && (entry.isCold() ? entry.location() == from : from == 0 && entry.heat() == 0);
        if (!isAsItWas) {
            return null;
        }
        Out change = written.writeRest(begin(written.key()));
        entry.cool(written);
        return Records.encode(Change.COOL, shard, written.version(), 0, 0, change, 0);
    }

    /**
     * Gives a cold entry its present value, which must never change, and returns the local record of that. If the array is shorter
     * than its record, the value is the rest.
     */
    public byte[] warm(int shard, Ref key, byte[] value) {
        Cursor entry = table.cursor;
        if (!entry.seek(table, key) || !entry.isCold()) {
            throw new IllegalStateException(key + " is not cold");
        }
        long version = entry.version();
        Out change = begin(key);
        entry.put(version, value, 0, value.length, true);
        return value.length > Bytes.HUGE
                ? Records.encode(Change.WARM, shard, version, 0, 0, change, value.length)
                : Records.encode(Change.WARM, shard, version, 0, 0, change.raw(value, 0, value.length), 0);
    }

    private static Out begin(Ref key) {
        return new Out().i32(Table.hash(key.hash())).bytes(key.bytes());
    }

    /** Warms every entry with that hash. */
    void warmNow(int hash) {
        while (count > 0 && table.cursor.seekAny(table, hash, Cursor::isCold)) {
            keeper.warmNow(new Ref(table.cursor.copyOfKey()));
        }
    }

    // The rest is for the cursor and the scans.

    /** A stub has been made, with 1, or removed, with -1. */
    void count(int more, long location, int keyLength, int valueLength) {
        long bytes = more * ((long) ColdEntry.HEADER_BYTES + keyLength + valueLength);
        count += more;
        fileBytes += bytes;
        stubBytes += (long) more * (keyLength + Stub.COUNTED_BYTES);
        if (bytesByFile.addTo(ColdEntry.file(location), bytes) == -bytes) {
            bytesByFile.remove(ColdEntry.file(location));
        }
        PutOffChanges dropped = more < 0 ? putOff.remove(location) : null;
        if (dropped != null) {
            table.count(0, -dropped.changes().size());
            table.cells.countInHeap(-dropped.heapBytes());
        }
    }

    @Nullable
    PutOffChanges changesAt(long location) {
        return putOff.isEmpty() ? null : putOff.get(location);
    }

    void putOff(ColdEntry base, long version, int kind, Slice change) {
        PutOffChanges changes = putOff.get(base.location());
        if (changes == null) {
            changes = new PutOffChanges(base, new Out(0));
            putOff.put(base.location(), changes);
            table.cells.countInHeap(changes.heapBytes());
            keeper.awaitsValue(base.key());
        }
        int heapBefore = changes.heapBytes();
        int sizeBefore = changes.changes().size();
        changes.add(version, kind, change);
        table.count(0, changes.changes().size() - sizeBefore);
        table.cells.countInHeap(changes.heapBytes() - heapBefore);
        if (heapBefore < base.length() && changes.heapBytes() >= base.length()) {
            keeper.awaitsValue(base.key());
        }
    }

    /** Appends what follows the key of a cold entry in a section. */
    void write(Cursor entry, Out section) {
        PutOffChanges changes = changesAt(entry.location());
        section.i64(entry.location()).varint(entry.coldLength()).varint(entry.summary());
        if (changes == null) {
            section.varint(0);
        } else {
            Slice.of(changes.changes()).write(section);
            section.i64(changes.base().version());
        }
    }

    /** Makes the entry that {@link #write} has written. The cursor has just not found its key. */
    void load(Cursor cursor, long version, Slice key, In section) {
        ColdEntry entry = ColdEntry.readRest(new Ref(key.toBytes()), version, section);
        cursor.createCold(entry);
        In changes = Slice.read(section).in();
        if (changes.remaining() > 0) {
            ColdEntry base =
                    new ColdEntry(entry.key(), section.i64(), entry.location(), entry.length(), entry.summary());
            while (changes.remaining() > 0) {
                putOff(base, changes.i64(), changes.u8(), Slice.read(changes));
            }
        }
    }

    void clear() {
        bytesByFile.clear();
        putOff.clear();
        count = 0;
        fileBytes = 0;
        stubBytes = 0;
    }

    /** An entry that is about to be written to a file. Its value's pieces never change. */
    public record Taken(ColdEntry entry, List<Slice> value) {}
}
