package dev.weft.values.identity;

import dev.weft.values.format.Text;
import dev.weft.values.reflect.RawMemory;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import org.jspecify.annotations.Nullable;

/**
 * A short string is read as the JVM's one instance of it, which every literal is too, even one whose class loads later. So
 * {@code phase.compareAndSet("idle", "busy")} and {@code phase == IDLE} still hold after a load.
 */
public final class StringLiterals {
    /** Longer strings are text, not names. */
    private static final int MAX_LENGTH = 64;

    private static final int READ_BITS = 12;
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    /** Spares most strings the JVM's table. Threads race to fill it, and any string that they find in it is interned. */
    private static final @Nullable String[] RECENT = new String[1 << 12];

    /** The same, by a hash of the bytes that they were read from. A string that is found here need not even be made. */
    private static final @Nullable String[] READ = new String[1 << READ_BITS];

    private StringLiterals() {}

    /** Reads a string that {@link Text} has written, and gives it as {@link #canonical} does. */
    public static String read(In in) {
        int start = in.position();
        int length = Text.latin1Length(in);
        if (length < 0 || length > MAX_LENGTH) {
            in.rewind(start);
            return canonical(Text.read(in));
        }
        int from = in.skip(length);
        byte[] bytes = in.array();
        int place = placeOf(bytes, from, length);
        String known = READ[place];
        byte[] own = known == null ? null : Text.maybeLatin1(known);
        if (known == null || own == null || own.length != length || !RawMemory.matches(bytes, from, own)) {
            in.rewind(start);
            known = canonical(Text.read(in));
            READ[place] = known;
        }
        return known;
    }

    /** A quick hash of those bytes, as a place in {@link #READ}. */
    private static int placeOf(byte[] bytes, int from, int length) {
        int end = from + length;
        long hash = length == 0 || end < Long.BYTES
                ? length
                : Bytes.i64(bytes, end - Long.BYTES) >>> Math.max(0, Long.SIZE - length * Byte.SIZE);
        for (int at = from; at < end - Long.BYTES; at += Long.BYTES) {
            hash = Long.rotateLeft(hash * MIXER, Integer.SIZE) ^ Bytes.i64(bytes, at);
        }
        return (int) (((hash ^ hash >>> Integer.SIZE) * MIXER) >>> (Long.SIZE - READ_BITS));
    }

    /** The interned string, if the value is a short one, and else the value itself. */
    public static @Nullable Object canonical(@Nullable Object value) {
        return value instanceof String text ? canonical(text) : value;
    }

    private static String canonical(String text) {
        if (text.length() > MAX_LENGTH) {
            return text;
        }
        int place = text.hashCode() & (RECENT.length - 1);
        String known = RECENT[place];
        if (!text.equals(known)) {
            known = text.intern();
            RECENT[place] = known;
        }
        return known;
    }
}
