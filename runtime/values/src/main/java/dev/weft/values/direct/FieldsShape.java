package dev.weft.values.direct;

import dev.weft.values.format.TypeLayout;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.NumberFields;
import dev.weft.values.reflect.RawMemory;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A class whose objects are nothing but their fields. All such classes share this code, and each has only a table. A flat one gets
 * code of its own once it has often been a whole graph.
 */
final class FieldsShape extends Shape {
    /** Making the code takes as long as some thousand graphs do without it. */
    static final int USES_BEFORE_GENERATING = 200;

    /**
     * A field that is no number.
     *
     * @param arrays null unless it is for an array of numbers, which can be of no other class and so needs no look-up
     */
    private record Reference(
            long offset, Class<?> declared, @Nullable PrimitiveArrayShape arrays) {}

    private final Class<?> type;
    private final boolean isBody;
    private final NumberFields numbers;
    private final Reference[] references;

    /** Null until an object is read, since making it may initialise classes. Threads race to set it. */
    private @Nullable Object mould;

    private final ObjectCodec objects;

    private final Shapes shapes;

    // Threads race on these, and at worst make the code twice.
    private @Nullable FlatCodec flat;
    private int uses;

    /** For each reference, the class of what it has held lately, until the code is made. */
    private final @Nullable Class<?>[] likely;

    FieldsShape(ObjectCodec codec, Shapes shapes) {
        super(codec);
        objects = codec;
        this.shapes = shapes;
        type = codec.type();
        isBody = codec.layout().form() == TypeLayout.Form.BODY;
        numbers = new NumberFields(type, codec.primitives());
        references = Arrays.stream(codec.references())
                .map(slot -> describe(slot, shapes))
                .toArray(Reference[]::new);
        likely = new Class<?>[references.length];
    }

    static boolean suits(ObjectCodec codec) {
        return codec.isOnlyFields() && Arrays.stream(codec.references()).noneMatch(FieldSlot::isLazyVal);
    }

    private static Reference describe(FieldSlot slot, Shapes shapes) {
        Class<?> declared = slot.field().getType();
        Shape arrays = declared.isArray() && declared.componentType().isPrimitive()
                ? Objects.requireNonNull(shapes.of(declared).shape())
                : null;
        return new Reference(slot.offset(), declared, (PrimitiveArrayShape) arrays);
    }

    /** The code for a graph that has no other object, if there is any yet. */
    @Nullable
    FlatCodec flat() {
        FlatCodec known = flat;
        if (known != null) {
            return known.skips() ? null : known;
        }
        return uses > USES_BEFORE_GENERATING ? null : countUse();
    }

    private @Nullable FlatCodec countUse() {
        if (uses++ == USES_BEFORE_GENERATING) {
            FlatLayout layout = FlatLayout.maybeOf(objects, declaration, likely.clone(), shapes);
            flat = layout == null ? null : FlatGenerator.generate(layout);
        }
        return flat;
    }

    /** Whether each object of the class is written by its fields alone. */
    boolean isAlwaysItsFields() {
        return !objects.carriesFields() && (isBody || objects.isOrdinary());
    }

    @Override
    void write(Object value, DirectWriter writer) {
        Out out = writer.out();
        int length = numbers.length();
        int at = out.varint(length).skip(length);
        numbers.copyOut(value, out.array(), at); // it checks the value's class
        out.varint(references.length);
        for (int i = 0; i < references.length; i++) {
            Reference field = references[i];
            Object part = note(i, RawMemory.getReference(value, field.offset));
            if (field.arrays == null || part == null) {
                writer.write(part);
            } else {
                writer.writeArray(part, field.arrays);
            }
        }
    }

    @Override
    Object read(DirectReader reader, int hash) {
        In in = reader.in();
        Object value = isBody ? reader.body(type) : blank();
        reader.add(value, hash);
        int length = numbers.length();
        NeedsWalk.unless(in.varint() == length);
        numbers.copyIn(in.array(), in.skip(length), value); // it checks the value's class
        NeedsWalk.unless(in.varint() == references.length);
        for (int i = 0; i < references.length; i++) {
            Reference field = references[i];
            Object part = field.arrays == null ? reader.read() : reader.readArray(field.arrays);
            RawMemory.putReference(value, field.offset, note(i, field.declared.cast(part))); // the store checks no type
        }
        return value;
    }

    private @Nullable Object note(int field, @Nullable Object part) {
        if (uses <= USES_BEFORE_GENERATING && part != null && likely[field] != part.getClass()) {
            likely[field] = part.getClass();
        }
        return part;
    }

    Object blank() {
        Object known = mould;
        if (known == null) {
            known = RawMemory.mouldOf(type);
            mould = known;
        }
        return RawMemory.blankFrom(known);
    }
}
