package dev.weft.store.table;

import static dev.weft.jdk.RawBytes.FIRST_BYTE;
import static dev.weft.jdk.RawBytes.get64;

import dev.weft.jdk.RawBytes;
import dev.weft.store.delta.Edits;
import dev.weft.store.table.Patterns.Pattern;
import dev.weft.wire.Bytes;
import java.util.Objects;

/** Makes a whole {@link Cell} on the heap, since its place depends on its size. */
final class CellDraft {
    /** A word is written before it is known to be needed, so there is one to spare. */
    private byte[] bytes = Bytes.NONE;

    private int mask;
    private int size;
    private int fullSize;

    /** Begins a cell of that key, which has no value yet. */
    void begin(int hash, Pattern pattern, byte[] key, int keyAt, int keyLength) {
        int rest = keyLength - pattern.prefix().length;
        byte[] cell = begin(Cell.KEY + rest);
        Bytes.setI32(cell, Cell.HASH, hash);
        System.arraycopy(key, keyAt + keyLength - rest, cell, Cell.KEY, rest);
    }

    /** The same, but the caller fills so many of the array's first bytes, which are all up to the mask. */
    byte[] begin(int untilMask) {
        mask = untilMask;
        return withRoom(untilMask);
    }

    private byte[] withRoom(int cellBytes) {
        if (bytes.length < cellBytes + Long.BYTES) {
            byte[] larger = new byte[2 * cellBytes];
            System.arraycopy(bytes, 0, larger, 0, bytes.length);
            bytes = larger;
        }
        return bytes;
    }

    /** Gives it that version, heat and value. */
    void pack(Pattern pattern, long version, int heat, byte[] value, int at, int length) {
        int next = mask + Cell.maskBytes(length);
        fullSize = Cell.fullSize(next, length);
        byte[] cell = withRoom(fullSize);
        byte[] common = pattern.value();
        Bytes.setI64(cell, 0, version);
        Bytes.setI32(cell, Cell.SHAPE, Cell.shape(pattern, mask - Cell.KEY, heat, length));
        long from = FIRST_BYTE + Objects.checkFromIndexSize(at, length, value.length);
        Objects.checkIndex(length, common.length + 1);
        int whole = length >>> 3;
        int count = (length + Long.BYTES - 1) >>> 3;
        long last = Edits.word(value, at + length, at + whole * Long.BYTES);
        int bits = 0;
        for (int i = 0; i < count; i++) {
            long offset = (long) i * Long.BYTES;
            long word = i < whole ? get64(value, from + offset) : last;
            // Which words differ cannot be predicted, so this does not branch on that.
            long difference = word ^ get64(common, FIRST_BYTE + offset);
            int differs = (int) ((difference | -difference) >>> 63);
            RawBytes.put64(cell, FIRST_BYTE + next, word);
            next += differs * Long.BYTES;
            bits |= differs << (i & 7);
            if ((i & 7) == 7 || i == count - 1) {
                cell[mask + (i >>> 3)] = (byte) bits;
                bits = 0;
            }
        }
        size = next;
    }

    int size() {
        return size;
    }

    int fullSize() {
        return fullSize;
    }

    /** To a raw address that has room for it. */
    void copyTo(long place) {
        RawBytes.copy(bytes, FIRST_BYTE, null, place, size);
    }
}
