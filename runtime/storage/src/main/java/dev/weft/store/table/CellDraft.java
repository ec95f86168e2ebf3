package dev.weft.store.table;

import dev.weft.jdk.RawBytes;
import dev.weft.store.delta.Edits;
import dev.weft.store.table.Patterns.Pattern;
import dev.weft.wire.Bytes;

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

    /** Gives it that value and version. */
    void pack(Pattern pattern, long version, byte[] value, int at, int length) {
        int next = mask + Cell.maskBytes(length);
        fullSize = Cell.fullSize(next, length);
        byte[] cell = withRoom(fullSize);
        byte[] common = pattern.value();
        Bytes.setI64(cell, 0, version);
        Bytes.setI32(cell, Cell.SHAPE, Cell.shape(pattern, mask - Cell.KEY, length));
        for (int first = 0; first < length; first += Long.SIZE) {
            int bits = 0;
            for (int i = 0, from = first; i < Byte.SIZE && from < length; i++, from += Long.BYTES) {
                long word = from <= length - Long.BYTES
                        ? Bytes.i64(value, at + from)
                        : Edits.word(value, at + length, at + from);
                // Which words differ cannot be predicted, so this does not branch on that.
                long difference = word ^ Bytes.i64(common, from);
                int differs = (int) ((difference | -difference) >>> 63);
                Bytes.setI64(cell, next, word);
                next += differs * Long.BYTES;
                bits |= differs << i;
            }
            cell[mask + (first >>> 6)] = (byte) bits;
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
        RawBytes.copy(bytes, RawBytes.FIRST_BYTE, null, place, size);
    }
}
