package dev.weft.values;

import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The codec of one class whose fields are all numbers, strings, boxes, enums or arrays of numbers. All that the general
 * walk would look up for such an object is worked out beforehand; see {@link FlatGraphs}. The object must be the only
 * value in its graph that has a type, so that the types' numbers are known.
 */
final class FlatClass {
    /** A larger state takes the general way, which keeps the limits and revises what is large. */
    private static final int MOST_ARRAY_BYTES = 2048;

    private static final int MOST_FIELDS = 32;

    /**
     * One reference field.
     *
     * @param kind null for a string or a box
     * @param type the bytes that give that kind
     */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Part(
            long offset, Class<?> declared, @Nullable Kind kind, byte[] type) {}

    private final Class<?> type;

    /** The object's type, and the length of its head. */
    private final byte[] opening;

    /** For each primitive field, its offset and then its width. A boolean's is 0. */
    private final int[] primitives;

    private final Part[] parts;
    private final int arrays;

    private FlatClass(ObjectKind kind, List<Part> parts) {
        this.type = kind.type;
        this.parts = parts.toArray(new Part[0]);
        this.arrays = (int)
                parts.stream().filter(part -> part.kind instanceof ArrayKind).count();
        this.primitives = Arrays.stream(kind.primitives)
                .flatMapToInt(slot -> Arrays.stream(new int[] {
                    Math.toIntExact(slot.offset), slot.primitive == Primitive.BOOLEAN ? 0 : slot.primitive.width
                }))
                .toArray();
        this.opening = new Out()
                .u8(Tag.NEW_TYPE)
                .bytes(kind.descriptor)
                .varint(Arrays.stream(kind.primitives)
                        .mapToInt(slot -> slot.primitive.width)
                        .sum())
                .toBytes();
    }

    static @Nullable FlatClass maybeOf(ObjectKind kind, Kinds kinds) {
        if (!kind.isOnlyFields() || kind.slots.size() > MOST_FIELDS) {
            return null;
        }
        List<Kind> types = new ArrayList<>(List.of(kind));
        List<Part> parts = new ArrayList<>();
        for (Slot slot : kind.references) {
            Class<?> declared = slot.field.getType();
            if (FlatGraphs.isUntyped(declared)) {
                parts.add(new Part(slot.offset, declared, null, Bytes.NONE));
                continue;
            }
            Kind of = declared.isEnum()
                            || (declared.isArray() && declared.componentType().isPrimitive())
                    ? kinds.of(declared)
                    : null;
            if (!(of instanceof EnumKind || of instanceof ArrayKind)) {
                return null;
            }
            int number = types.indexOf(of);
            Out type = number < 0
                    ? new Out().u8(Tag.NEW_TYPE).bytes(of.descriptor)
                    : new Out().varint((long) Tag.FIRST_TYPE + number);
            if (number < 0) {
                types.add(of);
            }
            parts.add(new Part(slot.offset, declared, of, type.toBytes()));
        }
        return new FlatClass(kind, parts);
    }

    /** False if the object needs the general walk, in which case some of it has been written. */
    boolean write(Object value, Out out, Kinds kinds) {
        Object owner = type.cast(value);
        out.raw(opening, 0, opening.length);
        for (int i = 0; i < primitives.length; i += 2) {
            int width = Math.max(1, primitives[i + 1]);
            int end = out.size() + width;
            out.i64(Memory.getBits(owner, primitives[i], width)).truncate(end);
        }
        out.u8(parts.length);
        for (int i = 0; i < parts.length; i++) {
            Part part = parts[i];
            Object held = Memory.getReference(owner, part.offset);
            if (part.kind == null
                    ? !FlatGraphs.writeUntyped(held, out, kinds)
                    : !writeTyped(owner, i, held, out, kinds)) {
                return false;
            }
        }
        return true;
    }

    private boolean writeTyped(Object owner, int index, @Nullable Object held, Out out, Kinds kinds) {
        Part part = parts[index];
        out.raw(part.type, 0, part.type.length);
        if (held instanceof Enum<?> constant && part.kind instanceof EnumKind kind) {
            out.bytes(kind.headOf(constant));
            return true;
        }
        int length = held == null ? 0 : Array.getLength(held);
        if (held == null
                || kinds.markers.maybeKind(held, true) != null
                || !(part.kind instanceof ArrayKind kind)
                || length > MOST_ARRAY_BYTES / kind.width()) {
            return false;
        }
        for (int i = 0; i < index; i++) {
            if (Memory.getReference(owner, parts[i].offset) == held) {
                return false;
            }
        }
        kind.writeElements(held, out.varint((long) length * kind.width()));
        out.u8(0);
        return true;
    }

    /** Fills a blank object. False if the bytes are not what {@link #write} gives for today's class. */
    boolean read(Object blank, In in, Kinds kinds) {
        Object owner = type.cast(blank);
        if (!skip(in, opening)) {
            return false;
        }
        for (int i = 0; i < primitives.length; i += 2) {
            int width = primitives[i + 1];
            long bits = width == 0 ? in.u8() & 1 : Primitive.read(in, width);
            Memory.putBits(owner, primitives[i], Math.max(1, width), bits);
        }
        if (in.u8() != parts.length) {
            return false;
        }
        for (Part part : parts) {
            Object held = part.kind == null ? FlatGraphs.readUntyped(in, kinds) : readTyped(part, in);
            if (held != null && !part.declared.isInstance(held)) {
                return false;
            }
            Memory.putReference(owner, part.offset, held);
        }
        return true;
    }

    private static Object readTyped(Part part, In in) {
        if (!skip(in, part.type)) {
            return FlatGraphs.NOT_FLAT;
        }
        int length = in.count();
        int from = in.skip(length);
        if (part.kind instanceof ArrayKind kind) {
            return in.u8() == 0 ? kind.arrayOf(in.array(), from, length) : FlatGraphs.NOT_FLAT;
        }
        Object constant = part.kind instanceof EnumKind kind ? kind.maybeNamed(new In(in.array(), from, length)) : null;
        return constant == null ? FlatGraphs.NOT_FLAT : constant;
    }

    private static boolean skip(In in, byte[] expected) {
        if (in.remaining() < expected.length) {
            return false;
        }
        int from = in.skip(expected.length);
        return Arrays.equals(in.array(), from, from + expected.length, expected, 0, expected.length);
    }

    /** For a body that has just been written or read. */
    Roster roster(Object body) {
        Object[] objects = new Object[1 + arrays];
        objects[0] = body;
        int next = 1;
        for (Part part : parts) {
            if (part.kind instanceof ArrayKind) {
                objects[next++] = Memory.getReference(type.cast(body), part.offset);
            }
        }
        return new Numbering.Listed(objects, objects.length);
    }
}
