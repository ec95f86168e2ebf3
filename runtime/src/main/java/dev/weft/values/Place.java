package dev.weft.values;

import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One field or array element in a {@link Shape}: {@code width} bytes of its head, or one of its parts if that is 0. */
record Place(int at, int width, @Nullable Slot field) {
    static List<Place> fieldsOf(ObjectKind kind) {
        List<Place> places = new ArrayList<>();
        int at = 0;
        int part = 0;
        for (Slot slot : kind.slots.values()) {
            places.add(new Place(slot.isReference() ? part++ : at, slot.primitive.width, slot));
            at += slot.primitive.width;
        }
        return places;
    }

    static Place element(Object array, int index) {
        int width = Primitive.of(array.getClass().getComponentType()).width;
        return new Place(index * Math.max(width, 1), width, null);
    }

    String name() {
        return field == null ? "" : field.field.getName();
    }

    boolean isVolatile() {
        return field != null && Modifier.isVolatile(field.field.getModifiers());
    }

    void copy(Shape from, Shape to) {
        if (width == 0) {
            to.parts()[at] = from.parts()[at];
        } else {
            System.arraycopy(from.head(), at, to.head(), at, width);
        }
    }

    boolean hasSameBytes(Shape one, Shape other) {
        return Arrays.equals(one.head(), at, at + width, other.head(), at, at + width);
    }
}
