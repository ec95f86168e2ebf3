package dev.weft.values.format;

import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/** The values that have a tag of their own, and so need no type: null, booleans, ints, longs and short strings. */
public final class Scalars {
    private Scalars() {}

    public static boolean isScalarType(Class<?> type) {
        return type == String.class || type == Integer.class || type == Long.class || type == Boolean.class;
    }

    /** Writes nothing and returns false if the value is no scalar. */
    public static boolean write(@Nullable Object value, Out out) {
        if (value == null) {
            out.u8(Tag.NULL);
        } else if (value instanceof String text && text.length() < Tag.LONG_STRING) {
            Text.write(out.u8(Tag.STRING), text);
        } else if (value instanceof Integer number) {
            int at = out.skip(1 + Integer.BYTES);
            out.array()[at] = Tag.INT;
            Bytes.setI32(out.array(), at + 1, number);
        } else if (value instanceof Long number) {
            int at = out.skip(1 + Long.BYTES);
            out.array()[at] = Tag.LONG;
            Bytes.setI64(out.array(), at + 1, number);
        } else if (value instanceof Boolean flag) {
            out.u8(flag ? Tag.TRUE : Tag.FALSE);
        } else {
            return false;
        }
        return true;
    }

    /** For a tag up to {@link Tag#STRING}. */
    public static @Nullable Object read(int tag, In in) {
        return switch (tag) {
            case Tag.NULL -> null;
            case Tag.FALSE -> false;
            case Tag.TRUE -> true;
            case Tag.INT -> Integer.valueOf(in.i32());
            case Tag.LONG -> Long.valueOf(in.i64());
            default -> Text.read(in);
        };
    }

    /**
     * Writes the longs, ints and short Latin-1 strings that begin at that index, for as long as the buffer has room. Returns the index of the first other
     * value. A collection is often a row of those, and this loop needs no call.
     */
    public static int writeRow(@Nullable Object[] values, int from, Out out) {
        byte[] bytes = out.array();
        int at = out.size();
        int next = from;
        for (; next < values.length && at < bytes.length - Long.BYTES; next++) {
            Object value = values[next];
            if (value instanceof Long number) {
                bytes[at] = Tag.LONG;
                Bytes.setI64(bytes, at + 1, number);
                at += 1 + Long.BYTES;
            } else if (value instanceof Integer number) {
                bytes[at] = Tag.INT;
                Bytes.setI32(bytes, at + 1, number);
                at += 1 + Integer.BYTES;
            } else {
                byte[] own = value instanceof String text ? Text.maybeLatin1(text) : null;
                if (own == null || own.length >= Tag.LONG_STRING || own.length > bytes.length - at - 2) {
                    break;
                }
                bytes[at] = Tag.STRING;
                bytes[at + 1] = Text.headOfShort(own.length);
                System.arraycopy(own, 0, bytes, at + 2, own.length);
                at += 2 + own.length;
            }
        }
        out.truncate(at);
        return next;
    }

    /** The reverse, for the numbers. It may leave the last few bytes of the input to {@link #read}. */
    public static int readNumbers(@Nullable Object[] values, int from, In in) {
        byte[] bytes = in.array();
        int at = in.position();
        int last = at + in.remaining() - Long.BYTES;
        int next = from;
        for (; next < values.length && at < last; next++) {
            if (bytes[at] == Tag.LONG) {
                values[next] = Bytes.i64(bytes, at + 1);
                at += 1 + Long.BYTES;
            } else if (bytes[at] == Tag.INT) {
                values[next] = Bytes.i32(bytes, at + 1);
                at += 1 + Integer.BYTES;
            } else {
                break;
            }
        }
        in.skip(at - in.position());
        return next;
    }

    /** Passes over that many scalars. False, after some bytes, if another value comes first. */
    public static boolean skipRow(int count, In in) {
        byte[] bytes = in.array();
        int at = in.position();
        int end = at + in.remaining();
        for (int left = count; left > 0; left--) {
            int tag = at < end ? bytes[at++] : -1;
            if (tag == Tag.STRING) {
                int head = at < end ? bytes[at++] : -1;
                if (head < 0) {
                    return false; // a long string has a longer head
                }
                at += Text.bytesAfter(head);
            } else if (tag == Tag.LONG || tag == Tag.INT) {
                at += tag == Tag.LONG ? Long.BYTES : Integer.BYTES;
            } else if (tag < Tag.NULL || tag > Tag.TRUE) {
                return false;
            }
        }
        in.skip(at - in.position());
        return true;
    }
}
