package dev.weft.wire;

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
            long others = i64(bytes, at) ^ (wanted * ONES);
            long zeros = (others - ONES) & ~others & (ONES << 7);
            if (zeros != 0) {
                return at + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
            }
        }
        for (; at < bytes.length; at++) {
            if ((bytes[at] & 0xFF) == wanted) {
                return at;
            }
        }
        return -1;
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
