package dev.weft.values;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What one object held at some time: the bytes of its head, and its parts themselves. */
@SuppressWarnings("ArrayRecordComponent") // never compared
record Shape(byte[] head, @Nullable Object[] parts) {
    /** Leaves the writer's buffer empty. */
    static Shape of(Object value, Kind kind, GraphWriter writer) {
        @Nullable Object[] live = kind.write(value, writer);
        @Nullable Object[] parts = Arrays.copyOf(live, live.length, Object[].class);
        byte[] head = writer.out.toBytes();
        writer.out.truncate(0);
        return new Shape(head, parts);
    }

    /** This shape, with one field as the other has it. */
    Shape with(ObjectKind kind, Slot field, Shape other) {
        Shape result = new Shape(head.clone(), parts.clone());
        int at = 0;
        int part = 0;
        for (Slot slot : kind.slots.values()) {
            if (slot == field && slot.isReference()) {
                result.parts[part] = other.parts[part];
            } else if (slot == field) {
                System.arraycopy(other.head, at, result.head, at, slot.primitive.width);
            }
            at += slot.primitive.width;
            part += slot.isReference() ? 1 : 0;
        }
        return result;
    }
}
