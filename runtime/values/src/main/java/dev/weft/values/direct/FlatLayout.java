package dev.weft.values.direct;

import dev.weft.values.format.Scalars;
import dev.weft.values.format.Tag;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.jdk.CollectionCodec;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a {@linkplain FlatCodec flat} object that is alone in its graph. They are runs of known length, with one field between
 * each two whose length varies: a scalar, an array's length and elements, or a collection.
 *
 * @param runs one more than there are references
 * @param collections for each reference, null unless it is one
 */
record FlatLayout(List<Run> runs, List<FieldSlot> references, List<@Nullable FlatCollection> collections) {
    /** With {@link FlatCodec}'s limit on arrays, these keep an object far below the limits on size, and its code small. */
    static final int MOST_REFERENCES = 16;

    private static final int MOST_RUN_BYTES = 2048;

    /** Bytes that never change, then those of some numbers, and then more that never change. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Run(byte[] before, List<FieldSlot> numbers, byte[] after) {
        int length() {
            return before.length + widthOf(numbers) + after.length;
        }
    }

    /**
     * For a class that {@link FieldsShape#suits}. Null unless it is flat.
     *
     * @param likely for each reference, the class of what it has held lately
     */
    static @Nullable FlatLayout maybeOf(
            ObjectCodec codec, byte[] declaration, @Nullable Class<?>[] likely, Shapes shapes) {
        List<FieldSlot> references = List.of(codec.references());
        if (references.size() > MOST_REFERENCES) {
            return null;
        }
        List<FieldSlot> numbers = List.of(codec.primitives());
        byte[] before = new Out()
                .raw(declaration, 0, declaration.length)
                .varint(widthOf(numbers))
                .toBytes();
        Out after = new Out().varint(references.size());
        List<Class<?>> declared = new ArrayList<>(List.of(codec.type()));
        List<Run> runs = new ArrayList<>();
        List<@Nullable FlatCollection> collections = new ArrayList<>();
        boolean isState = codec.layout().form() == TypeLayout.Form.BODY;
        for (FieldSlot slot : references) {
            Class<?> type = slot.field().getType();
            FlatCollection collection =
                    isFlat(slot) ? null : maybeCollection(slot, likely[collections.size()], declared, isState, shapes);
            collections.add(collection);
            if (!isFlat(slot)) {
                if (collection == null) {
                    return null;
                }
            } else if (declared.contains(type)) {
                after.varint((long) Tag.FIRST_TYPE + declared.indexOf(type));
            } else if (type.isArray()) {
                byte[] ofArray = Objects.requireNonNull(shapes.of(type).shape()).declaration;
                after.raw(ofArray, 0, ofArray.length);
                declared.add(type);
            }
            runs.add(new Run(before, numbers, after.toBytes()));
            before = new byte[0];
            numbers = List.of();
            after = type.isArray() ? new Out().varint(0) : new Out(); // an array ends with its count of parts
        }
        runs.add(new Run(before, numbers, after.toBytes()));
        return runs.getFirst().length() > MOST_RUN_BYTES ? null : new FlatLayout(runs, references, collections);
    }

    /** Adds its class to those that the graph has declared. */
    private static @Nullable FlatCollection maybeCollection(
            FieldSlot slot, @Nullable Class<?> type, List<Class<?>> declared, boolean isState, Shapes shapes) {
        Shapes.OfClass known = type == null ? null : shapes.of(type);
        if (known == null || !(known.shape() instanceof CollectionShape shape) || !(isState || known.fitsCalls())) {
            return null;
        }
        int number = declared.indexOf(known.type());
        if (number < 0) {
            declared.add(known.type());
        }
        byte[] tag = number < 0
                ? shape.declaration
                : new Out().varint((long) Tag.FIRST_TYPE + number).toBytes();
        return new FlatCollection(slot.field(), known, (CollectionCodec) shape.codec, tag, isState);
    }

    boolean hasCollections() {
        return collections.stream().anyMatch(Objects::nonNull);
    }

    /** A boolean's byte may be damaged, so an array of those cannot simply be copied. */
    private static boolean isFlat(FieldSlot slot) {
        Class<?> type = slot.field().getType();
        return type.isArray()
                ? type.componentType().isPrimitive() && type != boolean[].class
                : Scalars.isScalarType(type);
    }

    private static int widthOf(List<FieldSlot> numbers) {
        return numbers.stream().mapToInt(slot -> slot.primitive().width()).sum();
    }
}
