package dev.weft.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what {@link Out} wrote. Input that ends early or has an impossible length is an IllegalArgumentException. */
public final class In {
    private final byte[] bytes;
    private final int limit;
    private int position;

    public In(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public In(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = offset;
        this.limit = offset + length;
    }

    public int u8() {
        return bytes[skip(1)] & 0xFF;
    }

    public boolean bool() {
        return u8() != 0;
    }

    public int i32() {
        return (int) Out.INT.get(bytes, skip(4));
    }

    public long i64() {
        return (long) Out.LONG.get(bytes, skip(8));
    }

    public long varint() {
        long value = 0;
        for (int shift = 0; shift < 64; shift += 7) {
            int next = u8();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new IllegalArgumentException("malformed input: a number is over ten bytes long");
    }

    /** A varint that must fit a non-negative int. */
    public int count() {
        long value = varint();
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw new IllegalArgumentException("malformed input: a count of " + value);
        }
        return (int) value;
    }

    public byte[] raw(int length) {
        int from = skip(length);
        return Arrays.copyOfRange(bytes, from, from + length);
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
            throw new IllegalArgumentException(
                    "malformed input: " + length + " bytes wanted, " + remaining() + " left");
        }
        position += length;
        return position - length;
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
