package dev.weft.wire;

import dev.weft.jdk.RawBytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/** Little-endian numbers at any offset of an array. */
public final class Bytes {
    public static final byte[] NONE = {};

    /**
     * More bytes than this are passed on by reference, and so never overwritten. A copy touches fresh memory, which can
     * take milliseconds for each megabyte, and a few copies under the loop lock would outlast a lease.
     */
    public static final int HUGE = 4 << 20;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final long ONES = 0x0101010101010101L;

    private Bytes() {}

    public static int i32(byte[] bytes, int offset) {
        return (int) INT.get(bytes, offset);
    }

    public static void setI32(byte[] bytes, int offset, int value) {
        INT.set(bytes, offset, value);
    }

    public static long i64(byte[] bytes, int offset) {
        return (long) LONG.get(bytes, offset);
    }

    public static void setI64(byte[] bytes, int offset, long value) {
        LONG.set(bytes, offset, value);
    }

    /** The first place from that one on that holds the byte, or -1. It looks at eight at a time. */
    public static int indexOf(byte[] bytes, int wanted, int from) {
        int at = from;
        for (; at <= bytes.length - Long.BYTES; at += Long.BYTES) {
            int found = firstIn(i64(bytes, at), wanted);
            if (found < Long.BYTES) {
                return at + found;
            }
        }
        if (at >= bytes.length || bytes.length < Long.BYTES) {
            while (at < bytes.length && (bytes[at] & 0xFF) != wanted) {
                at++;
            }
            return at < bytes.length ? at : -1;
        }
        int left = bytes.length - at;
        int found = firstIn(i64(bytes, bytes.length - Long.BYTES) >>> ((Long.BYTES - left) * Byte.SIZE), wanted);
        return found < left ? at + found : -1;
    }

    /** The first of the word's bytes that is the wanted one, or 8. */
    private static int firstIn(long word, int wanted) {
        long others = word ^ (wanted * ONES);
        return Long.numberOfTrailingZeros((others - ONES) & ~others & (ONES << 7)) / Byte.SIZE;
    }

    /** How many of the bytes in that range are those that the other array begins with. The JDK's way suits only long runs. */
    public static int sharedLength(byte[] bytes, int from, int length, byte[] other) {
        return sharedLength(bytes, from, other, 0, Math.min(length, other.length));
    }

    /** For how many bytes, of at most so many, the arrays are the same from those places on. */
    public static int sharedLength(byte[] one, int oneFrom, byte[] other, int otherFrom, int most) {
        if ((oneFrom | otherFrom | most) < 0 || most > one.length - oneFrom || most > other.length - otherFrom) {
            throw new IndexOutOfBoundsException(most);
        }
        long oneAt = RawBytes.FIRST_BYTE + oneFrom;
        long otherAt = RawBytes.FIRST_BYTE + otherFrom;
        long same = 0;
        for (; same <= most - Long.BYTES; same += Long.BYTES) {
            long difference = RawBytes.get64(one, oneAt + same) ^ RawBytes.get64(other, otherAt + same);
            if (difference != 0) {
                return (int) same + Long.numberOfTrailingZeros(difference) / Byte.SIZE;
            }
        }
        while (same < most && RawBytes.get8(one, oneAt + same) == RawBytes.get8(other, otherAt + same)) {
            same++;
        }
        return (int) same;
    }

    /** As {@code Arrays.copyOfRange}, whose quick form a crowded node's compiler does not use. */
    public static byte[] copy(byte[] bytes, int from, int length) {
        if (length >= LargeArrays.LEAST_BYTES) {
            return LargeArrays.copy(bytes, from, length);
        }
        byte[] copy = new byte[length];
        System.arraycopy(bytes, from, copy, 0, length);
        return copy;
    }

    /** Of the text in UTF-8. */
    public static int checksum(String text) {
        return checksum(text.getBytes(StandardCharsets.UTF_8));
    }

    public static int checksum(byte[] bytes) {
        return checksum(bytes, 0, bytes.length);
    }

    /** CRC-32C. */
    public static int checksum(byte[] bytes, int offset, int length) {
        var crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
