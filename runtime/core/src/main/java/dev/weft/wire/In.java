package dev.weft.wire;

import java.nio.charset.StandardCharsets;

/** Reads what {@link Out} wrote. Input that ends early or has an impossible length is an IllegalArgumentException. */
public final class In {
    static final int LONGEST_VARINT = 10;

    private byte[] bytes;
    private int limit;
    private int position;

    public In(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public In(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = offset;
        this.limit = offset + length;
    }

    /** Starts again on these bytes. */
    public In reset(byte[] source, int offset, int length) {
        bytes = source;
        position = offset;
        limit = offset + length;
        return this;
    }

    /** Goes back to a place that it has passed. */
    public void rewind(int earlier) {
        position = earlier;
    }

    public int u8() {
        return bytes[skip(1)] & 0xFF;
    }

    public boolean bool() {
        return u8() != 0;
    }

    public int i32() {
        return Bytes.i32(bytes, skip(4));
    }

    public long i64() {
        return Bytes.i64(bytes, skip(8));
    }

    public long varint() {
        int at = position;
        int first = at < limit ? bytes[at] : -1;
        if (first < 0) {
            return longVarint();
        }
        position = at + 1;
        return first;
    }

    private long longVarint() {
        byte[] from = bytes;
        int at = position;
        int end = at + Math.min(limit - at, LONGEST_VARINT);
        long value = 0;
        for (int shift = 0; at < end; shift += 7) {
            byte next = from[at++];
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                position = at;
                return value;
            }
        }
        throw badVarint();
    }

    /** That many varints. */
    public long[] varints(int count) {
        if (count > remaining()) {
            throw endsBefore(count);
        }
        long[] values = new long[count];
        for (int i = 0; i < count; i++) {
            values[i] = varint();
        }
        return values;
    }

    /** A varint that must fit a non-negative int. */
    public int count() {
        long value = varint();
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw badCount(value);
        }
        return (int) value;
    }

    public byte[] raw(int length) {
        return Bytes.copy(bytes, skip(length), length);
    }

    public byte[] bytes() {
        return raw(count());
    }

    public String string() {
        int length = count();
        return new String(bytes, skip(length), length, StandardCharsets.UTF_8);
    }

    /** Passes over that many bytes, and returns where in {@link #array} they start. */
    public int skip(int length) {
        if (length < 0 || length > limit - position) {
            throw endsBefore(length);
        }
        position += length;
        return position - length;
    }

    // Apart, so that the compiler finds the methods above small enough to inline.
    private IllegalArgumentException endsBefore(int length) {
        return new IllegalArgumentException("malformed input: " + length + " bytes wanted, " + remaining() + " left");
    }

    private IllegalArgumentException badVarint() {
        return remaining() < LONGEST_VARINT
                ? endsBefore(remaining() + 1)
                : new IllegalArgumentException("malformed input: a number is over ten bytes long");
    }

    private static IllegalArgumentException badCount(long value) {
        return new IllegalArgumentException("malformed input: a count of " + value);
    }

    public int position() {
        return position;
    }

    public int remaining() {
        return limit - position;
    }

    public byte[] array() {
        return bytes;
    }
}
