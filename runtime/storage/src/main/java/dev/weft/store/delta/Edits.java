package dev.weft.store.delta;

import static dev.weft.jdk.RawBytes.FIRST_BYTE;
import static dev.weft.jdk.RawBytes.get64;

import dev.weft.jdk.RawBytes;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.Objects;

/**
 * The bytes that change in place in a small value, whose length stays. It is a reusable buffer, which the store copies into a
 * record as it is. Later edits overwrite earlier ones.
 *
 * <pre>
 * edit = head:u16 byte+     the head is the offset times eight, plus the count of bytes less one
 * </pre>
 *
 * An edit lies within one <em>word</em>: eight bytes of the value that start at a multiple of eight.
 */
public final class Edits {
    /** No edit reaches past this offset. */
    public static final int MAX_BYTES = 4096;

    /** Bytes that have moved are not looked for up to this length, since sending them all costs less than the search. */
    private static final int SMALL_BYTES = 1024;

    private static final int HEAD_BYTES = 2;
    private static final int COUNT_BITS = 3;
    private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;

    private byte[] bytes = new byte[64];
    private int size;

    public void clear() {
        size = 0;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    /** Sets one to eight bytes of the value to the low bytes of a little-endian number. */
    public void set(int offset, long bits, int count) {
        if (count < 1 || count > Long.BYTES || offset < 0 || offset > MAX_BYTES - count) {
            throw new IllegalArgumentException("an edit of " + count + " bytes at " + offset);
        }
        int inFirstWord = Math.min(count, Long.BYTES - (offset & COUNT_MASK));
        add(offset, bits, inFirstWord);
        if (inFirstWord < count) {
            add(offset + inFirstWord, bits >>> (inFirstWord * Byte.SIZE), count - inFirstWord);
        }
    }

    /**
     * Becomes what turns one value into the other. False if their lengths differ or are over {@link #MAX_BYTES}, or if so much differs
     * that bytes have probably moved.
     */
    public boolean between(byte[] before, byte[] after) {
        return between(before, before.length, after);
    }

    /** The same, from the value that the array begins with. */
    public boolean between(byte[] before, int length, byte[] after) {
        size = 0;
        if (length != after.length || length > MAX_BYTES || length > before.length) {
            return false;
        }
        int whole = length & ~COUNT_MASK;
        for (long at = 0; at < whole; at += Long.BYTES) {
            long raw = FIRST_BYTE + at;
            long word = get64(after, raw);
            long difference = word ^ get64(before, raw);
            if (difference != 0) {
                addChange((int) at, word, difference);
                if (length > SMALL_BYTES && size > length / 8) {
                    return false;
                }
            } else if (at + 3 * Long.BYTES < whole
                    && ((get64(before, raw + Long.BYTES) ^ get64(after, raw + Long.BYTES))
                                    | (get64(before, raw + 2 * Long.BYTES) ^ get64(after, raw + 2 * Long.BYTES))
                                    | (get64(before, raw + 3 * Long.BYTES) ^ get64(after, raw + 3 * Long.BYTES)))
                            == 0) {
                at += 3 * Long.BYTES;
            }
        }
        long last = word(after, length, whole);
        long difference = last ^ word(before, length, whole);
        if (difference != 0) {
            addChange(whole, last, difference);
        }
        return true;
    }

    /** A record is logged about ten times, and a changed number mostly keeps its high bytes. So this takes only those that differ. */
    private void addChange(int at, long word, long difference) {
        int first = Long.numberOfTrailingZeros(difference) >>> 3;
        int end = Long.BYTES - (Long.numberOfLeadingZeros(difference) >>> 3);
        add(at + first, word >>> (first * Byte.SIZE), end - first);
    }

    /** The word at that offset of a value that ends at {@code length}, with zeros past that. */
    public static long word(byte[] value, int length, int at) {
        if (at <= length - Long.BYTES) {
            return Bytes.i64(value, at);
        }
        Objects.checkIndex(length, value.length + 1);
        // In a short array it reads a part of the header, and shifts that out.
        return at >= length
                ? 0
                : get64(value, FIRST_BYTE + length - Long.BYTES) >>> ((at + Long.BYTES - length) * Byte.SIZE);
    }

    private void add(int offset, long bits, int count) {
        int at = size;
        if (at > bytes.length - HEAD_BYTES - Long.BYTES) {
            bytes = Arrays.copyOf(bytes, 2 * bytes.length);
        }
        byte[] to = bytes;
        RawBytes.put16(to, FIRST_BYTE + at, offset << COUNT_BITS | (count - 1));
        RawBytes.put64(to, FIRST_BYTE + at + HEAD_BYTES, bits);
        size = at + HEAD_BYTES + count;
    }

    public int size() {
        return size;
    }

    public void write(Out out) {
        out.raw(bytes, 0, size);
    }

    public void copyTo(byte[] to, int at) {
        System.arraycopy(bytes, 0, to, at, size);
    }

    /** Changes the value in place. */
    public void applyTo(byte[] value) {
        apply(bytes, 0, size, value);
    }

    // The rest reads encoded edits.

    /** Changes the value in place, or throws an IllegalArgumentException and leaves it partly changed. */
    public static void apply(byte[] edits, int from, int to, byte[] value) {
        for (int at = from; at < to; ) {
            int head = head(edits, at, to, value.length);
            System.arraycopy(edits, at + HEAD_BYTES, value, offset(head), count(head));
            at = next(at, head);
        }
    }

    /** The head of the edit that starts there. One that does not fit its input, its word or the value is an IllegalArgumentException. */
    public static int head(byte[] edits, int at, int end, int valueLength) {
        int head = at < 0 || at > end - HEAD_BYTES || end > edits.length ? -1 : checkedHead(edits, at);
        int offset = head >>> COUNT_BITS;
        int count = (head & COUNT_MASK) + 1;
        if (at + HEAD_BYTES + count > end
                || offset + count > valueLength
                || (offset & COUNT_MASK) + count > Long.BYTES) {
            throw malformed();
        }
        return head;
    }

    /** As {@link #head}, for an edit that has passed that. */
    public static int checkedHead(byte[] edits, int at) {
        return (int) RawBytes.get16(edits, FIRST_BYTE + at) & 0xFFFF;
    }

    public static int offset(int head) {
        return head >>> COUNT_BITS;
    }

    public static int count(int head) {
        return (head & COUNT_MASK) + 1;
    }

    /** Where the edit after the one that starts there would start. Its own bytes end there. */
    public static int next(int at, int head) {
        return at + HEAD_BYTES + count(head);
    }

    private static IllegalArgumentException malformed() {
        return new IllegalArgumentException("malformed change: an edit does not fit its value");
    }
}
