package dev.weft.wire;

import java.nio.charset.StandardCharsets;

/** A growing buffer that messages, records and values are written to. Fixed-width numbers are little-endian. */
public final class Out {

    private static final int LARGEST_ARRAY = Integer.MAX_VALUE - 8;

    private byte[] bytes;
    private int size;

    public Out() {
        this(64);
    }

    public Out(int capacity) {
        this(new byte[capacity], 0);
    }

    private Out(byte[] bytes, int size) {
        this.bytes = bytes;
        this.size = size;
    }

    /** An empty buffer that begins by overwriting that array. */
    public static Out over(byte[] array) {
        return new Out(array, 0);
    }

    /** A full buffer of these very bytes, which are not copied. */
    public static Out holding(byte[] bytes) {
        return new Out(bytes, bytes.length);
    }

    public Out u8(int value) {
        byte[] to = bytes;
        int at = size;
        (at < to.length ? to : grow(1))[at] = (byte) value;
        size = at + 1;
        return this;
    }

    public Out bool(boolean value) {
        return u8(value ? 1 : 0);
    }

    public Out i32(int value) {
        Bytes.setI32(withRoom(4), size, value);
        size += 4;
        return this;
    }

    public Out i64(long value) {
        Bytes.setI64(withRoom(8), size, value);
        size += 8;
        return this;
    }

    /** Seven bits a byte; a negative number takes ten. */
    public Out varint(long value) {
        return (value & ~0x7FL) == 0 ? u8((int) value) : longVarint(value);
    }

    private Out longVarint(long value) {
        byte[] to = withRoom((Long.SIZE + 6 - Long.numberOfLeadingZeros(value)) / 7);
        size = put(to, size, value);
        return this;
    }

    /** Returns where the varint ends. */
    private static int put(byte[] to, int from, long value) {
        int at = from;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            to[at++] = (byte) (rest | 0x80);
        }
        to[at] = (byte) rest;
        return at + 1;
    }

    /** Each as a varint, with no count. */
    public Out varints(long... values) {
        byte[] to = withRoom(In.LONGEST_VARINT * values.length);
        int at = size;
        for (long value : values) {
            at = put(to, at, value);
        }
        size = at;
        return this;
    }

    public Out raw(byte[] source, int offset, int length) {
        System.arraycopy(source, offset, withRoom(length), size, length);
        size += length;
        return this;
    }

    /** Adds that many bytes, which the caller must fill. Returns where in {@link #array} they start. */
    public int skip(int length) {
        withRoom(length);
        size += length;
        return size - length;
    }

    /** The length, then the bytes. */
    public Out bytes(byte[] value) {
        return varint(value.length).raw(value, 0, value.length);
    }

    public Out string(String value) {
        return bytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** Overwrites four bytes written earlier, such as a length that was not yet known. */
    public void setI32(int offset, int value) {
        Bytes.setI32(bytes, offset, value);
    }

    public int size() {
        return size;
    }

    public void truncate(int newSize) {
        size = newSize;
    }

    /** The backing array, valid until the next write. */
    public byte[] array() {
        return bytes;
    }

    public byte[] toBytes() {
        return Bytes.copy(bytes, 0, size);
    }

    /** As {@link #toBytes}, for a buffer that is not used again. One that is just full is not copied. */
    public byte[] finish() {
        return size == bytes.length ? bytes : toBytes();
    }

    /** Makes room for that many more bytes. */
    public void reserve(int more) {
        withRoom(more);
    }

    private byte[] withRoom(int more) {
        byte[] to = bytes;
        return more <= to.length - size ? to : grow(more);
    }

    /** Longer than the 35 bytecodes that the compiler inlines at a rare call, so the methods above stay small. */
    private byte[] grow(int more) {
        int needed = Math.addExact(size, more);
        // A few bytes nearly always follow a large value, and would double the buffer that it has just filled.
        int roomy = (int) Math.min(Math.max(2L * bytes.length, (long) needed + needed / 64), LARGEST_ARRAY);
        byte[] larger = LargeArrays.grown(bytes, Math.max(needed, roomy));
        bytes = larger;
        return larger;
    }
}
