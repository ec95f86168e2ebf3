package dev.weft.store.table;

import dev.weft.store.delta.Edits;
import dev.weft.store.table.Patterns.Pattern;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The layout of a small entry, and a working copy of one. A cell has only those <em>words</em> of its value, of eight bytes each,
 * that have differed from its {@linkplain Patterns pattern}'s. An edit overwrites a word or inserts it, and looks at no other.
 *
 * <pre>
 * cell  = version:i64 hash:i32 shape:i32 restOfKey mask word*
 * shape = from the lowest bit: the pattern's number (8), the length of the rest of the key (12), and the value's length (12)
 * mask  = a bit for each word of the value, set if the word follows
 * </pre>
 *
 * The last word may reach past the value. Cells never leave the process, and so are part of no format.
 */
final class Cell {
    /** What a key and a value may take together. With its header and mask, such a cell just fits {@link #MAX_BYTES}. */
    static final int MAX_ENTRY = 4008;

    static final int MAX_BYTES = 4096;

    private static final int HASH = 8;
    private static final int SHAPE = 12;
    private static final int KEY = 16;
    private static final int KEY_SHIFT = 8;
    private static final int LENGTH_SHIFT = 20;
    private static final int LENGTH_MASK = 0xFFF;

    /** It has a word to spare behind the cell at its {@link #fullSize}, so a mask can be read a word at a time. */
    byte[] bytes = Bytes.NONE;

    private int patternNumber;
    private int mask;
    private int words;
    private int valueLength;

    /** Becomes a copy of the cell in those bytes of the block. */
    void load(ByteBuffer block, int offset, int cellBytes) {
        if (bytes.length < cellBytes + Long.BYTES) {
            bytes = new byte[2 * cellBytes];
        }
        block.get(offset, bytes, 0, cellBytes);
        int shape = Bytes.i32(bytes, SHAPE);
        patternNumber = shape & 0xFF;
        valueLength = shape >>> LENGTH_SHIFT;
        mask = KEY + ((shape >>> KEY_SHIFT) & LENGTH_MASK);
        words = mask + ((valueLength + Long.SIZE - 1) >>> 6);
    }

    /** Begins a cell of that key, which has no value yet. */
    void begin(int hash, Pattern pattern, byte[] key, int keyAt, int keyLength) {
        int rest = keyLength - pattern.prefix().length;
        reserve(KEY + rest);
        Bytes.setI32(bytes, HASH, hash);
        System.arraycopy(key, keyAt + keyLength - rest, bytes, KEY, rest);
        patternNumber = pattern.number();
        mask = KEY + rest;
    }

    private void reserve(int size) {
        if (bytes.length < size + Long.BYTES) {
            bytes = Arrays.copyOf(bytes, 2 * size);
        }
    }

    long version() {
        return Bytes.i64(bytes, 0);
    }

    int hash() {
        return Bytes.i32(bytes, HASH);
    }

    int patternNumber() {
        return patternNumber;
    }

    int valueLength() {
        return valueLength;
    }

    int keyLength(Pattern pattern) {
        return pattern.prefix().length + mask - KEY;
    }

    /** What it takes once every word has changed. */
    int fullSize() {
        return words + ((valueLength + Long.BYTES - 1) & -Long.BYTES);
    }

    boolean hasKey(Pattern pattern, byte[] key, int at, int length) {
        byte[] prefix = pattern.prefix();
        return length == prefix.length + mask - KEY
                && same(bytes, KEY, key, at + prefix.length, mask - KEY)
                && same(prefix, 0, key, at, prefix.length);
    }

    /** Keys are short, and the JDK's comparison takes longer to begin than this does to end. */
    private static boolean same(byte[] one, int oneAt, byte[] other, int otherAt, int length) {
        if (length < Long.BYTES) {

            return (otherAt + length >= Long.BYTES && oneAt + length >= Long.BYTES)
                    ? length == 0
                            || lastWords(one, oneAt + length, other, otherAt + length) >>> (-length * Byte.SIZE) == 0
                    : Arrays.equals(one, oneAt, oneAt + length, other, otherAt, otherAt + length);
        }
        long difference = lastWords(one, oneAt + length, other, otherAt + length);
        for (int left = length - Long.BYTES; left > 0; left -= Long.BYTES) {
            int end = Math.max(left, Long.BYTES);
            difference |= lastWords(one, oneAt + end, other, otherAt + end);
        }
        return difference == 0;
    }

    /** How the words that end there differ. */
    private static long lastWords(byte[] one, int oneEnd, byte[] other, int otherEnd) {
        return Bytes.i64(one, oneEnd - Long.BYTES) ^ Bytes.i64(other, otherEnd - Long.BYTES);
    }

    Out appendKey(Pattern pattern, Out to) {
        return to.raw(pattern.prefix(), 0, pattern.prefix().length).raw(bytes, KEY, mask - KEY);
    }

    /** Writes the value there. The array must have a word to spare after it. */
    void unpack(Pattern pattern, byte[] to, int at) {
        byte[] cell = bytes;
        int length = valueLength;
        System.arraycopy(pattern.value(), 0, to, at, length);
        int next = words;
        for (int first = 0; first < length; first += Long.SIZE * Long.BYTES) {
            int count = (length - first + Long.BYTES - 1) >>> 3;
            long bits = Bytes.i64(cell, mask + (first >>> 6)) & (-1L >>> Math.max(0, Long.SIZE - count));
            for (; bits != 0; bits &= bits - 1, next += Long.BYTES) {
                Bytes.setI64(to, at + first + Long.BYTES * Long.numberOfTrailingZeros(bits), Bytes.i64(cell, next));
            }
        }
    }

    /** Gives it that value and version, and returns its size. */
    int pack(Pattern pattern, long version, byte[] value, int at, int length) {
        valueLength = length;
        words = mask + ((length + Long.SIZE - 1) >>> 6);
        reserve(fullSize());
        byte[] cell = bytes;
        byte[] common = pattern.value();
        Bytes.setI64(cell, 0, version);
        Bytes.setI32(cell, SHAPE, patternNumber | (mask - KEY) << KEY_SHIFT | length << LENGTH_SHIFT);
        int next = words;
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
        return next;
    }

    /**
     * Applies {@link Edits}, takes the version, and returns its size. They lie in a record, so there is a word's room before each.
     * One that does not fit is an IllegalArgumentException.
     */
    int edit(Pattern pattern, long version, byte[] edits, int from, int to) {
        reserve(fullSize());
        byte[] cell = bytes;
        int size = placeOf(cell, (valueLength + Long.BYTES - 1) >>> 3);
        for (int next = from; next < to; ) {
            int head = Edits.head(edits, next, to, valueLength);
            next = Edits.next(next, head);
            int word = Edits.offset(head) >>> 3;
            int at = placeOf(cell, word);
            long old = Bytes.i64(cell, at);
            if ((cell[mask + (word >>> 3)] & (1 << (word & 7))) == 0) {
                cell[mask + (word >>> 3)] |= (byte) (1 << (word & 7));
                System.arraycopy(cell, at, cell, at + Long.BYTES, size - at);
                size += Long.BYTES;
                old = Bytes.i64(pattern.value(), word * Long.BYTES);
            }
            int unused = Long.SIZE - Edits.count(head) * Byte.SIZE;
            int shift = (Edits.offset(head) & 7) * Byte.SIZE;
            long changed = (Bytes.i64(edits, next - Long.BYTES) >>> unused) << shift;
            Bytes.setI64(cell, at, (old & ~((-1L >>> unused) << shift)) | changed);
        }
        Bytes.setI64(cell, 0, version);
        return size;
    }

    /** Where that word of the value is in the cell, or would be. */
    private int placeOf(byte[] cell, int word) {
        int before = Long.bitCount(Bytes.i64(cell, mask + (word >>> 6) * Long.BYTES) & ((1L << word) - 1));
        for (int i = (word >>> 6) - 1; i >= 0; i--) {
            before += Long.bitCount(Bytes.i64(cell, mask + i * Long.BYTES));
        }
        return words + before * Long.BYTES;
    }
}
