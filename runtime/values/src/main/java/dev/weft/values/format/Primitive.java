package dev.weft.values.format;

import dev.weft.wire.In;
import dev.weft.wire.Out;

/** The primitive types, with their codes and widths in the format. {@link #NONE} stands for every reference type. */
public enum Primitive {
    BOOLEAN('Z', 1, boolean.class, Boolean.class, ""),
    BYTE('B', 1, byte.class, Byte.class, "SIJFD"),
    CHAR('C', 2, char.class, Character.class, "IJ"),
    SHORT('S', 2, short.class, Short.class, "IJFD"),
    INT('I', 4, int.class, Integer.class, "JD"),
    FLOAT('F', 4, float.class, Float.class, "D"),
    LONG('J', 8, long.class, Long.class, ""),
    DOUBLE('D', 8, double.class, Double.class, ""),
    NONE('L', 0, void.class, Void.class, "");

    private static final Primitive[] ALL = values();

    final char code;
    private final int width;
    private final Class<?> type;
    private final Class<?> boxed;

    /** The codes of the types that hold every value of this one exactly. */
    private final String wider;

    Primitive(char code, int width, Class<?> type, Class<?> boxed, String wider) {
        this.code = code;
        this.width = width;
        this.type = type;
        this.boxed = boxed;
        this.wider = wider;
    }

    public static Primitive of(Class<?> type) {
        for (Primitive primitive : ALL) {
            if (primitive.type == type) {
                return primitive;
            }
        }
        return NONE;
    }

    public static Primitive ofBox(Class<?> type) {
        for (Primitive primitive : ALL) {
            if (primitive.boxed == type) {
                return primitive;
            }
        }
        return NONE;
    }

    static Primitive ofCode(int code) {
        for (Primitive primitive : ALL) {
            if (primitive.code == code) {
                return primitive;
            }
        }
        throw new IllegalArgumentException("malformed input: a field of type " + code);
    }

    public int width() {
        return width;
    }

    public boolean widensTo(Primitive other) {
        return wider.indexOf(other.code) >= 0;
    }

    public void write(Out out, long bits) {
        write(out, bits, width);
    }

    public static void write(Out out, long bits, int width) {
        switch (width) {
            case 8 -> out.i64(bits);
            case 4 -> out.i32((int) bits);
            case 2 -> out.u8((int) bits).u8((int) bits >> 8);
            default -> out.u8((int) bits);
        }
    }

    public long read(In in) {
        return read(in, width);
    }

    public static long read(In in, int width) {
        return switch (width) {
            case 8 -> in.i64();
            case 4 -> in.i32();
            case 2 -> in.u8() | in.u8() << 8;
            default -> in.u8();
        };
    }

    public Object box(long bits) {
        return switch (this) {
            case BOOLEAN -> Boolean.valueOf(bits != 0);
            case BYTE -> Byte.valueOf((byte) bits);
            case CHAR -> Character.valueOf((char) bits);
            case SHORT -> Short.valueOf((short) bits);
            case INT -> Integer.valueOf((int) bits);
            case FLOAT -> Float.valueOf(Float.intBitsToFloat((int) bits));
            case LONG -> Long.valueOf(bits);
            case DOUBLE -> Double.valueOf(Double.longBitsToDouble(bits));
            case NONE -> throw new IllegalStateException("a reference has no bits");
        };
    }

    public static long bits(Object box) {
        return switch (box) {
            case Boolean value -> value ? 1 : 0;
            case Character value -> value;
            case Float value -> Float.floatToRawIntBits(value);
            case Double value -> Double.doubleToRawLongBits(value);
            default -> ((Number) box).longValue();
        };
    }
}
