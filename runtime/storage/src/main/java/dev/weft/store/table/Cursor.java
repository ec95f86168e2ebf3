package dev.weft.store.table;

import dev.weft.model.Ref;
import dev.weft.store.delta.Delta;
import dev.weft.store.delta.Edits;
import dev.weft.store.delta.Rope;
import dev.weft.store.delta.Slice;
import dev.weft.store.table.Patterns.Pattern;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One key's place in a {@link Table}. After a seek it is good for reading, and then for one change, which gives the entry a version.
 * A change that throws has changed nothing. A small entry is read and edited where it lies, so none of this allocates.
 *
 * <p>A {@linkplain ColdPart cold} entry has a key and a version, and takes any change. Its value is not here to be read.
 */
@SuppressWarnings("NullAway.Init") // a seek sets them
public final class Cursor implements Delta.Follower {
    private final Cell cell = new Cell();
    private final CellDraft newCell = new CellDraft();
    private final Out draft = new Out(0);
    private final In view = new In(Bytes.NONE);

    /** A small value, once it has been unpacked. */
    private byte[] value = Bytes.NONE;

    private Table table;
    private Bucket bucket;
    private Pattern pattern;
    private int hash;
    private int slot;

    /** 0 if the key has no value. */
    private int address;

    /** Null unless the last seek was for a ref. */
    private @Nullable Ref sought;

    private long changesWhenSought;

    /** False if the key has no value. It can then be given one by {@link #create}. */
    @SuppressWarnings("ReferenceEquality")
    public boolean seek(Table in, Ref ref) {
        // A write mostly follows the read of its key at once.
        if (ref != sought || in != table || in.changes != changesWhenSought) {
            var _ = seek(in, Table.hash(ref.hash()), ref.bytes(), 0, ref.bytes().length);
            sought = ref;
            changesWhenSought = in.changes;
        }
        return address != 0;
    }

    boolean seek(Table in, int itsHash, byte[] key, int at, int length) {
        for (boolean more = first(in, itsHash); more; more = next()) {
            if (CellHeap.isLarge(address)
                    ? largeEntry().key().sameBytes(new Slice(key, at, length))
                    : cell.hasKey(pattern, key, at, length)) {
                return true;
            }
        }
        return false;
    }

    /** A record writes one key, so no two entries have one version, unless that is {@link Table#OLD_VERSION}. */
    boolean seekVersion(Table in, int itsHash, long version) {
        boolean found = first(in, itsHash);
        while (found && version() != version) {
            found = next();
        }
        return found;
    }

    /** Seeks the first entry with that hash which passes the test. */
    boolean seekAny(Table in, int itsHash, Predicate<Cursor> test) {
        boolean found = first(in, itsHash);
        while (found && !test.test(this)) {
            found = next();
        }
        return found;
    }

    /** Gives the visitor each entry with that hash. */
    void forEach(Table in, int itsHash, Consumer<Cursor> visitor) {
        for (boolean more = first(in, itsHash); more; more = next()) {
            visitor.accept(this);
        }
    }

    /** Goes to an entry that a walk through the table has met. It is good only for reading. */
    Cursor at(Table in, int itsAddress) {
        table = in;
        sought = null;
        address = itsAddress;
        if (!CellHeap.isLarge(itsAddress)) {
            view(in.cells, itsAddress);
        }
        return this;
    }

    private boolean first(Table in, int itsHash) {
        table = in;
        sought = null;
        hash = itsHash;
        bucket = in.bucket(itsHash);
        return take(bucket.first(itsHash));
    }

    private boolean next() {
        return take(bucket.next(slot));
    }

    private boolean take(int itsSlot) {
        int found = itsSlot < 0 ? 0 : bucket.address(itsSlot);
        slot = itsSlot;
        address = found;
        if (found != 0 && !CellHeap.isLarge(found)) {
            view(table.cells, found);
        }
        return found != 0;
    }

    private void view(CellHeap cells, int small) {
        long place = cells.place(small);
        pattern = CellHeap.isCell(small)
                ? cells.patterns.get(cell.view(place))
                : cells.stubPatterns.get(cell.viewStub(place));
    }

    // What follows needs an entry to have been found.

    /** The stamp of the record that last wrote it. */
    public long version() {
        return CellHeap.isLarge(address) ? largeEntry().version() : cell.version();
    }

    int hash() {
        return hash;
    }

    public boolean isCold() {
        return CellHeap.isCold(address);
    }

    /** Of a cold entry: what must be read for its value. */
    public ColdEntry cold() {
        PutOffChanges changes = table.cold.changesAt(location());
        return changes != null
                ? changes.base()
                : new ColdEntry(new Ref(copyOfKey()), version(), location(), coldLength(), summary());
    }

    long location() {
        return Stub.location(cell.afterKey());
    }

    int coldLength() {
        return Stub.length(cell.afterKey());
    }

    /** Of a cold entry, it leaves out the changes that are put off. */
    int summary() {
        return isCold() ? Stub.summary(cell.shape()) : Summary.of(pieces());
    }

    /** The value's first byte, or 0 if it has none. It is -1 if only the disk can tell. */
    public int firstByte() {
        if (isCold()) {
            return table.cold.changesAt(location()) == null ? Summary.firstByte(summary()) : -1;
        }
        Rope large = large();
        return valueLength() == 0 ? 0 : (large == null ? unpacked() : large.head(1))[0] & 0xFF;
    }

    /** Of a cold entry, it leaves out the changes that are put off. */
    public int length() {
        return isCold() ? coldLength() : valueLength();
    }

    int swapLastRead(int tick) {
        int last = Stub.lastRead(cell.afterKey());
        Stub.setLastRead(cell.afterKey(), tick);
        return last;
    }

    /** Of a warm entry, as are the next two. */
    int heat() {
        return CellHeap.isLarge(address) ? table.cells.largeHeat(address) : cell.heat();
    }

    /** Takes one degree. False if there was none. */
    boolean age() {
        int heat = heat();
        if (heat > 0 && CellHeap.isLarge(address)) {
            table.cells.setLargeHeat(address, heat - 1);
        } else if (heat > 0) {
            cell.setHeat(heat - 1);
        }
        return heat > 0;
    }

    private void use() {
        if (CellHeap.isCell(address)) {
            cell.use();
        } else if (CellHeap.isLarge(address)) {
            table.cells.setLargeHeat(address, Heat.afterUse(heat()));
        } else {
            throw new IllegalStateException("the value of " + new Ref(copyOfKey()) + " is not in memory");
        }
    }

    /** They are valid until the cursor moves. */
    private List<Slice> pieces() {
        Rope large = large();
        return large != null ? large.pieces() : List.of(new Slice(unpacked(), 0, valueLength()));
    }

    /** The value, in pieces that never change. This is no use of it. */
    List<Slice> keptPieces() {
        return large() != null ? pieces() : List.of(Slice.of(Arrays.copyOf(unpacked(), valueLength())));
    }

    /** It is 0 for a cold entry. */
    int valueLength() {
        return CellHeap.isLarge(address) ? largeEntry().value().length() : cell.valueLength();
    }

    int keyLength() {
        return CellHeap.isLarge(address) ? largeEntry().key().length() : cell.keyLength(pattern);
    }

    Out appendKey(Out to) {
        return CellHeap.isLarge(address)
                ? to.raw(largeEntry().key().array(), 0, keyLength())
                : cell.appendKey(pattern, to);
    }

    byte[] copyOfKey() {
        return appendKey(new Out(keyLength())).array();
    }

    /** The value, if it is not in a cell. */
    @Nullable
    Rope large() {
        return CellHeap.isLarge(address) ? largeEntry().value() : null;
    }

    /** Of a value in a cell. */
    void appendValue(Out to) {
        to.reserve(cell.valueLength() + Long.BYTES);
        cell.unpack(pattern, to.array(), to.size());
        to.truncate(to.size() + cell.valueLength());
    }

    /** An array that begins with the value in a cell. It is valid until the cursor moves. */
    byte[] unpacked() {
        if (value.length < cell.valueLength() + Long.BYTES) {
            value = new byte[2 * (cell.valueLength() + Long.BYTES)];
        }
        cell.unpack(pattern, value, 0);
        return value;
    }

    public byte[] copyOfValue() {
        use();
        return CellHeap.isLarge(address)
                ? largeEntry().value().head(valueLength())
                : Arrays.copyOf(unpacked(), cell.valueLength());
    }

    /** Valid until the cursor moves. */
    public In viewOfValue() {
        use();
        return CellHeap.isLarge(address) ? new In(copyOfValue()) : view.reset(unpacked(), 0, cell.valueLength());
    }

    /** Applies the {@link Edits} in that range of a record. */
    void edit(long version, byte[] record, int from, int to) {
        if (!CellHeap.isCell(address)) {
            editOther(version, record, from, to);
            return;
        }
        writes(version);
        cell.use();
        int size = cell.sizeAfter(record, from, to);
        if (size > CellHeap.room(address)) {
            int larger = table.cells.makeRoom(size, cell.fullSize(), true);
            cell.moveTo(table.cells.place(larger));
            moveTo(larger, cell.fullSize());
        }
        cell.edit(pattern, version, record, from, to);
    }

    private void editOther(long version, byte[] record, int from, int to) {
        if (isCold()) {
            putOff(version, Change.EDIT, new Slice(record, from, to - from));
        } else {
            byte[] whole = copyOfValue();
            Edits.apply(record, from, to, whole);
            put(version, whole, 0, whole.length, true);
        }
    }

    private void putOff(long version, int kind, Slice change) {
        writes(version);
        table.cold.putOff(cold(), version, kind, change);
        cell.setVersion(version);
    }

    /** Applies a {@link dev.weft.store.delta.Patch}. */
    void patch(long version, In patch) {
        if (isCold()) {
            putOff(version, Change.PATCH, Slice.next(patch, patch.remaining()));
            return;
        }
        int length = patch.count();
        if (CellHeap.isLarge(address)) {
            put(version, largeEntry().value().patched(patch, length));
        } else if (length <= Cell.MAX_ENTRY) {
            var _ = unpacked();
            draft.truncate(0);
            Delta.follow(patch, cell.valueLength(), length, this);
            put(version, draft.array(), 0, length, false);
        } else {
            put(version, Rope.keeping(Slice.of(copyOfValue())).patched(patch, length));
        }
    }

    @Override
    public void literal(byte[] bytes, int offset, int length) {
        draft.raw(bytes, offset, length);
    }

    @Override
    public void run(int from, int length) {
        draft.raw(value, from, length);
    }

    /** With {@code keep}, a large value is not copied, so it must never change. */
    void put(long version, byte[] next, int at, int length, boolean keep) {
        if (isCold()) {
            Slice key = Slice.of(copyOfKey());
            takeOut();
            insert(version, key, Heat.BROUGHT_BACK, next, at, length, keep);
            return;
        }
        writes(version);
        use();
        if (!getsACell(length)) {
            put(version, rope(next, at, length, keep));
        } else if (CellHeap.isLarge(address)) {
            Slice key = largeEntry().key();
            table.count(0, length - valueLength());
            moveTo(addCell(version, key, heat(), next, at, length), 0);
        } else {
            int fullBefore = cell.fullSize();
            table.count(0, length - cell.valueLength());
            cell.lendKey(newCell);
            newCell.pack(pattern, version, cell.heat(), next, at, length);
            if (!table.cells.replace(address, fullBefore, newCell)) {
                moveTo(table.cells.add(newCell, true), fullBefore);
            }
        }
    }

    private void put(long version, Rope next) {
        writes(version);
        use();
        if (getsACell(next.length())) {
            put(version, next.head(next.length()), 0, next.length(), false);
            return;
        }
        table.count(0, next.length() - valueLength());
        if (CellHeap.isLarge(address)) {
            table.cells.replace(address, new CellHeap.Large(largeEntry().key(), next, version));
        } else {
            moveTo(table.cells.add(new CellHeap.Large(Slice.of(copyOfKey()), next, version), heat()), cell.fullSize());
        }
    }

    void remove() {
        draft.truncate(0);
        table.classes.remove(hash, appendKey(draft).array(), 0, keyLength());
        takeOut();
    }

    /** As {@link #put}, for the key that a seek has just not found. */
    void create(long version, Slice key, byte[] first, int at, int length, boolean keep) {
        insert(version, key, Heat.NEW, first, at, length, keep);
        table.classes.add(hash, key.array(), key.offset(), key.length());
    }

    /** The same, for a cold entry. */
    void createCold(ColdEntry entry) {
        insertStub(entry);
        table.classes.add(hash, entry.key().bytes(), 0, entry.key().bytes().length);
    }

    /** Has a stub stand for the entry, whose present value that is. */
    void cool(ColdEntry entry) {
        takeOut();
        insertStub(entry);
    }

    /** Leaves the key among its class's. */
    private void takeOut() {
        table.changes++;
        if (isCold()) {
            table.cold.count(-1, location(), keyLength(), coldLength());
        }
        table.count(-1, -keyLength() - (isCold() ? Stub.COUNTED_BYTES : valueLength()));
        bucket.remove(slot);
        table.cells.free(address, cell.fullSize());
    }

    private void insert(long version, Slice key, int heat, byte[] first, int at, int length, boolean keep) {
        writes(version);
        int made = fitsACell(key.length(), length) && !table.cells.areCrowded()
                ? addCell(version, key, heat, first, at, length)
                : table.cells.add(
                        new CellHeap.Large(Slice.of(key.toBytes()), rope(first, at, length, keep), version), heat);
        table.count(1, key.length() + length);
        table.add(hash, made);
    }

    private void insertStub(ColdEntry entry) {
        writes(entry.version());
        int keyLength = entry.key().bytes().length;
        table.add(hash, table.cells.addStub(hash, entry));
        table.count(1, keyLength + Stub.COUNTED_BYTES);
        table.cold.count(1, entry.location(), keyLength, entry.length());
    }

    private void writes(long version) {
        table.changes++;
        bucket.recency.wrote(hash, version);
    }

    private int addCell(long version, Slice key, int heat, byte[] first, int at, int length) {
        pattern = table.cells.patterns.find(key.array(), key.offset(), key.length(), first, at, length);
        newCell.begin(hash, pattern, key.array(), key.offset(), key.length());
        newCell.pack(pattern, version, heat, first, at, length);
        return table.cells.add(newCell, false);
    }

    private void moveTo(int newAddress, int fullBefore) {
        bucket.setAddress(slot, newAddress);
        table.cells.free(address, fullBefore);
    }

    private boolean getsACell(int length) {
        return fitsACell(keyLength(), length) && !(CellHeap.isLarge(address) && table.cells.areCrowded());
    }

    private static boolean fitsACell(int keyLength, int valueLength) {
        return keyLength <= Cell.MAX_KEY && valueLength <= Cell.MAX_ENTRY - keyLength;
    }

    private static Rope rope(byte[] bytes, int at, int length, boolean keep) {
        Slice slice = new Slice(bytes, at, length);
        return keep ? Rope.keeping(slice) : Rope.copying(slice);
    }

    private CellHeap.Large largeEntry() {
        return table.cells.large(address);
    }
}
