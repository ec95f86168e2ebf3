package dev.weft.values.format;

import dev.weft.jdk.JdkField;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Strings in the format: a byte a character if all are Latin-1, else two. Unpaired surrogates survive. */
public final class Text {
    private static final VarHandle VALUE = JdkField.STRING_VALUE.handle();
    private static final VarHandle CODER = JdkField.STRING_CODER.handle();
    private static final byte LATIN_1 = 0;

    private Text() {}

    public static void write(Out out, String text) {
        int length = text.length();
        byte[] own = maybeLatin1(text);
        if (own != null) {
            out.varint((long) length << 1).raw(own, 0, length);
        } else {
            writeByChars(out, text, length);
        }
    }

    /** A JVM may keep even a string of Latin-1 in two bytes a character. */
    private static void writeByChars(Out out, String text, int length) {
        int start = out.size();
        out.varint((long) length << 1).reserve(length);
        byte[] bytes = out.array();
        int at = out.size();
        int all = 0;
        for (int i = 0; i < length; i++) {
            char next = text.charAt(i);
            all |= next;
            bytes[at + i] = (byte) next;
        }
        if (all < 256) {
            out.truncate(at + length);
            return;
        }
        bytes[start] |= 1;
        out.reserve(2 * length);
        chars(out.array(), at, length).put(text);
        out.truncate(at + 2 * length);
    }

    /** The head of a Latin-1 string of under 64 characters, which is one byte. */
    static byte headOfShort(int length) {
        return (byte) (length << 1);
    }

    /** How many bytes follow that head. */
    static int bytesAfter(int head) {
        return (head >>> 1) << (head & 1);
    }

    /** Reads the head of a string. Gives its length if it has a byte for each character, and else -1. */
    public static int latin1Length(In in) {
        int head = in.count();
        return (head & 1) == 0 ? head >>> 1 : -1;
    }

    /** The string's own array, which must not be changed. Null unless that has a byte for each character. */
    public static byte @Nullable [] maybeLatin1(String text) {
        return (byte) CODER.get(text) == LATIN_1 ? (byte[]) VALUE.get(text) : null;
    }

    public static String read(In in) {
        int head = in.count();
        int length = head >>> 1;
        return (head & 1) == 0
                ? new String(in.array(), in.skip(length), length, StandardCharsets.ISO_8859_1)
                : chars(in.array(), in.skip(2 * length), length).toString();
    }

    private static java.nio.CharBuffer chars(byte[] bytes, int at, int length) {
        return ByteBuffer.wrap(bytes, at, 2 * length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asCharBuffer();
    }
}
