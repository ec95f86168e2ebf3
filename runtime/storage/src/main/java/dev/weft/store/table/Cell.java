package dev.weft.store.table;

import static dev.weft.jdk.RawBytes.FIRST_BYTE;
import static dev.weft.jdk.RawBytes.get32;
import static dev.weft.jdk.RawBytes.get64;
import static dev.weft.jdk.RawBytes.get8;
import static dev.weft.jdk.RawBytes.put64;
import static dev.weft.jdk.RawBytes.put8;

import dev.weft.jdk.RawBytes;
import dev.weft.store.delta.Edits;
import dev.weft.store.table.Patterns.Pattern;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.util.Objects;

/**
 * The layout of a small entry, and a view of one where it lies, outside the heap. A cell has only those <em>words</em> of its value, of eight
 * bytes each, that have differed from its {@linkplain Patterns pattern}'s. An edit overwrites a word or inserts it, and looks at no other.
 *
 * <pre>
 * cell  = version:i64 hash:i32 shape:i32 restOfKey mask word*
 * shape = from the lowest bit: the pattern's number (8), the length of the rest of the key (9), the {@link Heat} (3), and the value's length (12)
 * mask  = a bit for each word of the value, set if the word follows
 * </pre>
 *
 * The last word may reach past the value. Cells never leave the process, and so are part of no format.
 *
 * <p>Nothing here checks a cell's bounds, which follow from its own shape and mask. The mask is read a word at a time, so {@link Pages}
 * has a word to spare after its last page. All that comes from outside is checked.
 */
final class Cell {
    /** What a key and a value may take together. With its header and mask, such a cell just fits {@link #MAX_BYTES}. */
    static final int MAX_ENTRY = 4008;

    static final int MAX_BYTES = 4096;
    static final int MAX_KEY = 511;

    static final int HASH = 8;
    static final int SHAPE = 12;
    static final int KEY = 16;
    private static final int KEY_SHIFT = 8;
    private static final int LENGTH_SHIFT = 20;
    private static final int HEAT_SHIFT = 17;
    private static final int HEAT_BITS = Heat.MOST << HEAT_SHIFT;

    /** Its raw address. */
    private long place;

    // Where its mask and its words start.
    private int mask;
    private int words;

    private int valueLength;

    static int shape(Pattern pattern, int restOfKey, int heat, int valueLength) {
        return pattern.number() | restOfKey << KEY_SHIFT | heat << HEAT_SHIFT | valueLength << LENGTH_SHIFT;
    }

    static int maskBytes(int valueLength) {
        return (valueLength + Long.SIZE - 1) >>> 6;
    }

    /** What a cell whose words start there takes once every word has changed. */
    static int fullSize(int words, int valueLength) {
        return words + ((valueLength + Long.BYTES - 1) & -Long.BYTES);
    }

    static int hashAt(long place) {
        return (int) get32(null, place + HASH);
    }

    /** Becomes a view of the cell at that raw address, and returns its pattern's number. */
    int view(long at) {
        int shape = (int) get32(null, at + SHAPE);
        int length = shape >>> LENGTH_SHIFT;
        int maskAt = KEY + ((shape >>> KEY_SHIFT) & MAX_KEY);
        place = at;
        valueLength = length;
        mask = maskAt;
        words = maskAt + maskBytes(length);
        return shape & 0xFF;
    }

    /** The same for a {@link Stub}, which it shows as a cell with no value. */
    int viewStub(long at) {
        place = at;
        valueLength = 0;
        mask = KEY + Stub.restOfKey(shape());
        words = 0;
        return shape() & 0xFF;
    }

    int shape() {
        return (int) get32(null, place + SHAPE);
    }

    /** The raw address at which its key ends. */
    long afterKey() {
        return place + mask;
    }

    int heat() {
        return (shape() & HEAT_BITS) >>> HEAT_SHIFT;
    }

    void setHeat(int heat) {
        RawBytes.put32(null, place + SHAPE, (shape() & ~HEAT_BITS) | heat << HEAT_SHIFT);
    }

    /** A hot cell is not written, so reading it leaves its line clean. */
    void use() {
        if ((get32(null, place + SHAPE) & HEAT_BITS) != HEAT_BITS) {
            setHeat(Heat.afterUse(heat()));
        }
    }

    long version() {
        return get64(null, place);
    }

    void setVersion(long version) {
        put64(null, place, version);
    }

    int valueLength() {
        return valueLength;
    }

    int keyLength(Pattern pattern) {
        return pattern.prefix().length + mask - KEY;
    }

    int fullSize() {
        return fullSize(words, valueLength);
    }

    boolean hasKey(Pattern pattern, byte[] key, int at, int length) {
        byte[] prefix = pattern.prefix();
        int rest = mask - KEY;
        if (length != prefix.length + rest || at < 0 || at > key.length - length) {
            return false;
        }
        return RawBytes.same(null, place + KEY, key, FIRST_BYTE + at + prefix.length, rest)
                && RawBytes.same(prefix, FIRST_BYTE, key, FIRST_BYTE + at, prefix.length);
    }

    Out appendKey(Pattern pattern, Out to) {
        int at = to.raw(pattern.prefix(), 0, pattern.prefix().length).skip(mask - KEY);
        RawBytes.copy(null, place + KEY, to.array(), FIRST_BYTE + at, mask - KEY);
        return to;
    }

    /** Has the draft begin a cell with the same key. */
    void lendKey(CellDraft draft) {
        RawBytes.copy(null, place, draft.begin(mask), FIRST_BYTE, mask);
    }

    /** Writes the value there. The array must have a word to spare after it. */
    void unpack(Pattern pattern, byte[] to, int at) {
        int length = valueLength;
        long start = FIRST_BYTE + Objects.checkFromIndexSize(at, length + Long.BYTES, to.length);
        System.arraycopy(pattern.value(), 0, to, at, length);
        long next = place + words;
        for (int first = 0; first < length; first += Long.SIZE * Long.BYTES) {
            int count = (length - first + Long.BYTES - 1) >>> 3;
            long bits = get64(null, place + mask + (first >>> 6)) & (count < Long.SIZE ? (1L << count) - 1 : -1L);
            for (; bits != 0; bits &= bits - 1, next += Long.BYTES) {
                put64(to, start + first + (long) Long.BYTES * Long.numberOfTrailingZeros(bits), get64(null, next));
            }
        }
    }

    /** The most that it takes after these {@link Edits}. One that does not fit the value is an IllegalArgumentException. */
    int sizeAfter(byte[] edits, int from, int to) {
        long maskAt = place + mask;
        int size = size();
        for (int next = from; next < to; ) {
            int head = Edits.head(edits, next, to, valueLength);
            next = Edits.next(next, head);
            int word = Edits.offset(head) >>> 3;
            size += (int) (~get8(null, maskAt + (word >>> 3)) >>> (word & 7) & 1) * Long.BYTES;
        }
        return Math.min(size, fullSize());
    }

    /** Moves to that raw address, which has room for it. */
    void moveTo(long at) {
        RawBytes.copy(null, place, null, at, size());
        place = at;
    }

    /**
     * Applies edits that {@link #sizeAfter} has passed, in a place of that size, and takes the version. They lie in a record, so there is a
     * word's room before each.
     */
    void edit(Pattern pattern, long version, byte[] edits, int from, int to) {
        long cell = place;
        long maskAt = cell + mask;
        long end = cell + size();
        for (int next = from; next < to; ) {
            int head = Edits.checkedHead(edits, next);
            next = Edits.next(next, head);
            int word = Edits.offset(head) >>> 3;
            long at = cell + offsetOf(word);
            long bits = get8(null, maskAt + (word >>> 3));
            long old;
            if ((bits & (1 << (word & 7))) != 0) {
                old = get64(null, at);
            } else {
                put8(null, maskAt + (word >>> 3), bits | 1 << (word & 7));
                for (long later = end; later > at; later -= Long.BYTES) {
                    put64(null, later, get64(null, later - Long.BYTES));
                }
                end += Long.BYTES;
                old = Bytes.i64(pattern.value(), word * Long.BYTES);
            }
            int unused = Long.SIZE - Edits.count(head) * Byte.SIZE;
            int shift = (Edits.offset(head) & 7) * Byte.SIZE;
            long changed = (get64(edits, FIRST_BYTE + next - Long.BYTES) >>> unused) << shift;
            put64(null, at, (old & ~((-1L >>> unused) << shift)) | changed);
        }
        put64(null, cell, version);
    }

    private int size() {
        return offsetOf((valueLength + Long.BYTES - 1) >>> 3);
    }

    /** Where that word of the value is in the cell, or would be. */
    private int offsetOf(int word) {
        long maskAt = place + mask;
        long last = maskAt + (word >>> 6) * (long) Long.BYTES;
        int before = Long.bitCount(get64(null, last) & ((1L << word) - 1));
        for (long at = maskAt; at < last; at += Long.BYTES) {
            before += Long.bitCount(get64(null, at));
        }
        return words + before * Long.BYTES;
    }
}
