package dev.weft.store.table;

import dev.weft.model.Ref;
import dev.weft.store.delta.Delta;
import dev.weft.store.delta.Patch;
import dev.weft.store.delta.Rope;
import dev.weft.store.delta.Slice;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One key's place in a {@link Table}. After a seek it is good for reading, and then for one change. A small value is
 * copied out of its cell and back through reused buffers, so none of this allocates.
 */
public final class Cursor implements Delta.Follower {
    private static final int CHECKED_BYTES = 4096;

    /** For the caller to read a change with. */
    final In change = new In(Bytes.NONE);

    private final In lengths = new In(Bytes.NONE);

    /** The key's entry, if that is small. */
    private final Out cell = new Out(0);

    /** The key as it stands in a cell, up to {@link #keyEnd}, and then the next small value. */
    private final Out draft = new Out(0);

    private @Nullable Table table;
    private int hash;
    private int slot;

    /** 0 if the key has no value. */
    private int address;

    private int keyLength;
    private int keyEnd;
    private int valueOffset;
    private int valueLength;

    /** Turns to that table. A cursor that serves many tables has its buffers in the processor's cache more often. */
    public Cursor in(Table next) {
        table = next;
        return this;
    }

    private Table table() {
        return Objects.requireNonNull(table);
    }

    public Cursor seek(Ref ref) {
        return seek(Table.hash(ref.hash()), ref.bytes(), 0, ref.bytes().length);
    }

    /** Reads a key after its length, and seeks it. */
    Cursor seek(In in) {
        int length = in.count();
        int offset = in.skip(length);
        return seek(Table.hash(in.array(), offset, length), in.array(), offset, length);
    }

    private Cursor seek(int itsHash, byte[] key, int offset, int length) {
        hash = itsHash;
        keyLength = length;
        draft.truncate(0);
        keyEnd = draft.varint(length).raw(key, offset, length).size();
        Bucket bucket = table().bucket(hash);
        for (slot = bucket.first(hash); slot >= 0; slot = bucket.next(slot)) {
            address = bucket.address(slot);
            if (CellHeap.isLarge(address) ? loadLarge() : loadSmall()) {
                return this;
            }
        }
        address = 0;
        return this;
    }

    /** Seeks the small entry with that hash and that {@link #checkWithKey}. False if there is none, and then it is nowhere. */
    boolean seekChecked(int itsHash, int check) {
        hash = itsHash;
        Bucket bucket = table().bucket(hash);
        for (slot = bucket.first(hash); slot >= 0; slot = bucket.next(slot)) {
            address = bucket.address(slot);
            if (loadWithKey() && checkWithKey() == check) {
                return true;
            }
        }
        address = 0;
        return false;
    }

    /** False if the entry is not small. One that another copy has in a cell may be in the heap here. */
    private boolean loadWithKey() {
        cell.truncate(0);
        if (CellHeap.isLarge(address)) {
            Slice key = table().cells.large(address).key();
            keyLength = key.length();
            if (!isSmall(rope().length())) {
                return false;
            }
            key.write(cell);
            cell.bytes(rope().head(rope().length()));
        } else {
            table().cells.read(address, cell);
        }
        keyLength = lengths.reset(cell.array(), 0, cell.size()).count();
        keyEnd = lengths.position() + keyLength;
        draft.truncate(0);
        draft.raw(cell.array(), 0, keyEnd);
        findValue();
        return true;
    }

    private void findValue() {
        valueLength = lengths.reset(cell.array(), keyEnd, cell.size() - keyEnd).count();
        valueOffset = lengths.position();
    }

    /** False if the entry is another key's. */
    private boolean loadSmall() {
        cell.truncate(0);
        table().cells.read(address, cell);
        if (cell.size() <= keyEnd || !Arrays.equals(cell.array(), 0, keyEnd, draft.array(), 0, keyEnd)) {
            return false;
        }
        findValue();
        return true;
    }

    private boolean loadLarge() {
        valueLength = rope().length();
        return table().cells.large(address).key().sameBytes(key());
    }

    public boolean found() {
        return address != 0;
    }

    Slice key() {
        return new Slice(draft.array(), keyEnd - keyLength, keyLength);
    }

    /** The value, if it is large. */
    @Nullable
    Rope large() {
        return CellHeap.isLarge(address) ? rope() : null;
    }

    public byte[] copyOfValue() {
        return CellHeap.isLarge(address)
                ? rope().head(valueLength)
                : Arrays.copyOfRange(cell.array(), valueOffset, valueOffset + valueLength);
    }

    /** Valid until the cursor moves. */
    public In viewOfValue() {
        return CellHeap.isLarge(address) ? new In(copyOfValue()) : new In(cell.array(), valueOffset, valueLength);
    }

    /** Part of the stored format. It catches copies that have drifted apart, at a cost that does not grow with the value. */
    int check() {
        int length = Math.min(valueLength, CHECKED_BYTES);
        return valueLength
                + (CellHeap.isLarge(address)
                        ? Bytes.checksum(rope().head(length), 0, length)
                        : Bytes.checksum(cell.array(), valueOffset, length));
    }

    int hash() {
        return hash;
    }

    /** Whether the entry, which was found, is small and the only one with its hash. */
    boolean isNamedByItsHash() {
        Bucket bucket = table().bucket(hash);
        return !CellHeap.isLarge(address) && bucket.first(hash) == slot && bucket.next(slot) < 0;
    }

    /** Part of the stored format. It covers all of a small entry. */
    int checkWithKey() {
        return Bytes.checksum(cell.array(), 0, valueOffset + valueLength);
    }

    /** As {@link Delta#write}, from this value to the next. */
    boolean diff(Delta delta, byte[] next, Out steps, int limit) {
        if (CellHeap.isLarge(address)) {
            Slice old = rope().flat();
            return delta.write(old.array(), old.offset(), old.length(), next, steps, limit);
        }
        return delta.write(cell.array(), valueOffset, valueLength, next, steps, limit);
    }

    /** With {@code keep}, a large value is not copied, so it must never change. */
    void put(byte[] value, int offset, int length, boolean keep) {
        if (getsACell(length)) {
            placed(table().cells.write(address, draft.varint(length).raw(value, offset, length)), length);
        } else {
            Slice bytes = new Slice(value, offset, length);
            put(keep ? Rope.keeping(bytes) : Rope.copying(bytes));
        }
    }

    /** Applies a {@link Patch}. Changes nothing if it throws. */
    void patch(In patch) {
        int length = patch.count();
        if (CellHeap.isLarge(address)) {
            put(rope().patched(patch, length));
        } else if (isSmall(length)) {
            draft.varint(length);
            Delta.follow(patch, valueLength, length, this);
            placed(table().cells.write(address, draft), length);
        } else {
            put(Rope.keeping(Slice.of(copyOfValue())).patched(patch, length));
        }
    }

    @Override
    public void literal(byte[] bytes, int offset, int length) {
        draft.raw(bytes, offset, length);
    }

    @Override
    public void run(int from, int length) {
        draft.raw(cell.array(), valueOffset + from, length);
    }

    void remove() {
        if (found()) {
            table().count(-1, -keyLength - valueLength);
            table().bucket(hash).remove(slot);
            table().cells.free(address);
        }
    }

    private void put(Rope value) {
        if (getsACell(value.length())) {
            put(value.head(value.length()), 0, value.length(), false);
        } else {
            Slice key = CellHeap.isLarge(address) ? table().cells.large(address).key() : Slice.of(key().toBytes());
            placed(table().cells.write(address, new CellHeap.Large(key, value)), value.length());
        }
    }

    private void placed(int newAddress, int length) {
        if (!found()) {
            table().count(1, keyLength + length);
            table().add(hash, newAddress);
            return;
        }
        table().count(0, length - valueLength);
        if (newAddress != address) {
            table().bucket(hash).setAddress(slot, newAddress);
            table().cells.free(address);
        }
    }

    private boolean getsACell(int length) {
        boolean hasOne = found() && !CellHeap.isLarge(address);
        return isSmall(length) && (hasOne || !table().cells.areCrowded());
    }

    private boolean isSmall(int length) {
        return length <= CellHeap.MAX_SMALL - keyLength;
    }

    private Rope rope() {
        return table().cells.large(address).value();
    }
}
