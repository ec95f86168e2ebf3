package dev.weft.store.delta;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Arrays;

/** A range of an array that belongs to someone else. */
public record Slice(byte[] array, int offset, int length) {
    public static Slice of(byte[] array) {
        return new Slice(array, 0, array.length);
    }

    public static Slice of(Out out) {
        return new Slice(out.array(), 0, out.size());
    }

    /** Reads a length, then that many bytes. */
    public static Slice read(In in) {
        return next(in, in.count());
    }

    public static Slice next(In in, int length) {
        return new Slice(in.array(), in.skip(length), length);
    }

    /** Writes the length, then the bytes. */
    public void write(Out out) {
        out.varint(length).raw(array, offset, length);
    }

    public In in() {
        return new In(array, offset, length);
    }

    public byte[] toBytes() {
        return Arrays.copyOfRange(array, offset, offset + length);
    }

    public boolean sameBytes(Slice other) {
        return Arrays.equals(array, offset, offset + length, other.array, other.offset, other.offset + other.length);
    }

    public void copyTo(byte[] target, int at) {
        System.arraycopy(array, offset, target, at, length);
    }
}
