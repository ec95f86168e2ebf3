package dev.weft.values.flat;

import dev.weft.values.codec.ArrayCodec;
import dev.weft.values.codec.EnumCodec;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.Primitive;
import dev.weft.values.format.Scalars;
import dev.weft.values.format.Tag;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.RawMemory;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The codec of one class whose fields are all numbers, strings, boxes, enums or arrays of numbers. All that the general
 * walk would look up for such an object is worked out beforehand; see {@link FlatCodec}. The object must be the only
 * value in its graph that has a type, so that the types' numbers are known.
 */
final class FlatClass {
    /** A larger state takes the general way, which keeps the limits and revises what is large. */
    private static final int MOST_ARRAY_BYTES = 2048;

    private static final int MOST_FIELDS = 32;

    /**
     * One reference field.
     *
     * @param codec null for a string or a box
     * @param type the bytes that give that codec
     */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Part(
            long offset, Class<?> declared, @Nullable TypeCodec codec, byte[] type) {}

    private final ObjectCodec codec;
    private final Class<?> type;
    private final FlatScalars scalars;

    /** The object's type, and the length of its head. */
    private final byte[] opening;

    /** For each primitive field, its offset and then its width. A boolean's is 0. */
    private final int[] primitives;

    private final Part[] parts;
    private final int arrays;

    private FlatClass(ObjectCodec codec, List<Part> parts, FlatScalars scalars) {
        this.codec = codec;
        this.scalars = scalars;
        this.type = codec.type();
        this.parts = parts.toArray(new Part[0]);
        this.arrays = (int)
                parts.stream().filter(part -> part.codec instanceof ArrayCodec).count();
        this.primitives = Arrays.stream(codec.primitives())
                .flatMapToInt(slot -> Arrays.stream(new int[] {
                    Math.toIntExact(slot.offset()),
                    slot.primitive() == Primitive.BOOLEAN ? 0 : slot.primitive().width()
                }))
                .toArray();
        this.opening = new Out()
                .u8(Tag.NEW_TYPE)
                .bytes(codec.descriptor())
                .varint(Arrays.stream(codec.primitives())
                        .mapToInt(slot -> slot.primitive().width())
                        .sum())
                .toBytes();
    }

    /** Empty if the class is not flat. */
    static Optional<FlatClass> of(ObjectCodec codec, CodecRegistry codecs, FlatScalars scalars) {
        if (!codec.isOnlyFields() || codec.slots().size() > MOST_FIELDS) {
            return Optional.empty();
        }
        List<TypeCodec> types = new ArrayList<>(List.of(codec));
        List<Part> parts = new ArrayList<>();
        for (FieldSlot slot : codec.references()) {
            Class<?> declared = slot.field().getType();
            if (Scalars.isScalarType(declared)) {
                parts.add(new Part(slot.offset(), declared, null, Bytes.NONE));
                continue;
            }
            TypeCodec of = declared.isEnum()
                            || (declared.isArray() && declared.componentType().isPrimitive())
                    ? codecs.of(declared)
                    : null;
            if (!(of instanceof EnumCodec || of instanceof ArrayCodec)) {
                return Optional.empty();
            }
            int number = types.indexOf(of);
            Out type = number < 0
                    ? new Out().u8(Tag.NEW_TYPE).bytes(of.descriptor())
                    : new Out().varint((long) Tag.FIRST_TYPE + number);
            if (number < 0) {
                types.add(of);
            }
            parts.add(new Part(slot.offset(), declared, of, type.toBytes()));
        }
        return Optional.of(new FlatClass(codec, parts, scalars));
    }

    Class<?> type() {
        return type;
    }

    ObjectCodec codec() {
        return codec;
    }

    /** False if the object needs the general walk, in which case some of it has been written. */
    boolean write(Object value, Out out) {
        Object owner = type.cast(value);
        out.raw(opening, 0, opening.length);
        for (int i = 0; i < primitives.length; i += 2) {
            int width = Math.max(1, primitives[i + 1]);
            int end = out.size() + width;
            out.i64(RawMemory.getBits(owner, primitives[i], width)).truncate(end);
        }
        out.u8(parts.length);
        for (int i = 0; i < parts.length; i++) {
            Part part = parts[i];
            Object held = RawMemory.getReference(owner, part.offset);
            if (part.codec == null ? !scalars.write(held, out) : !writeTyped(owner, i, held, out)) {
                return false;
            }
        }
        return true;
    }

    private boolean writeTyped(Object owner, int index, @Nullable Object held, Out out) {
        Part part = parts[index];
        out.raw(part.type, 0, part.type.length);
        if (held instanceof Enum<?> constant && part.codec instanceof EnumCodec names) {
            out.bytes(names.headOf(constant));
            return true;
        }
        int length = held == null ? 0 : Array.getLength(held);
        if (held == null
                || scalars.isNamed(held)
                || !(part.codec instanceof ArrayCodec codec)
                || length > MOST_ARRAY_BYTES / codec.width()) {
            return false;
        }
        for (int i = 0; i < index; i++) {
            if (RawMemory.getReference(owner, parts[i].offset) == held) {
                return false;
            }
        }
        codec.writeElements(held, out.varint((long) length * codec.width()));
        out.u8(0);
        return true;
    }

    /** False, and nothing is read, unless this class's type and the length of its head come next. */
    boolean skipOpening(In in) {
        return skip(in, opening);
    }

    /** Fills a blank object from what follows the opening. False if the bytes are not what {@link #write} gives for today's class. */
    boolean read(Object blank, In in) {
        Object owner = type.cast(blank);

        for (int i = 0; i < primitives.length; i += 2) {
            int width = primitives[i + 1];
            long bits = width == 0 ? in.u8() & 1 : Primitive.read(in, width);
            RawMemory.putBits(owner, primitives[i], Math.max(1, width), bits);
        }
        if (in.u8() != parts.length) {
            return false;
        }
        for (Part part : parts) {
            Object held = part.codec == null ? scalars.read(in) : readTyped(part, in);
            if (held != null && !part.declared.isInstance(held)) {
                return false;
            }
            RawMemory.putReference(owner, part.offset, held);
        }
        return true;
    }

    private static Object readTyped(Part part, In in) {
        if (!skip(in, part.type)) {
            return FlatCodec.NOT_FLAT;
        }
        int length = in.count();
        int from = in.skip(length);
        if (part.codec instanceof ArrayCodec codec) {
            return in.u8() == 0 ? codec.arrayOf(in.array(), from, length) : FlatCodec.NOT_FLAT;
        }
        Object constant =
                part.codec instanceof EnumCodec codec ? codec.maybeNamed(new In(in.array(), from, length)) : null;
        return constant == null ? FlatCodec.NOT_FLAT : constant;
    }

    private static boolean skip(In in, byte[] expected) {
        int from = in.position();
        boolean found = in.remaining() >= expected.length
                && Arrays.equals(in.array(), from, from + expected.length, expected, 0, expected.length);
        in.skip(found ? expected.length : 0);
        return found;
    }

    /** For a body that has just been written or read. */
    ObjectTable table(Object body) {
        Object[] objects = new Object[1 + arrays];
        objects[0] = body;
        int next = 1;
        for (Part part : parts) {
            if (part.codec instanceof ArrayCodec) {
                objects[next++] = RawMemory.getReference(type.cast(body), part.offset);
            }
        }
        return ObjectTable.of(objects);
    }
}
