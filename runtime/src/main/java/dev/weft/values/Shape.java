package dev.weft.values;

import java.util.Arrays;
import java.util.stream.Stream;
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

    /** This shape, with these places as the other has them. */
    Shape with(Stream<Place> places, Shape other) {
        Shape result = new Shape(head.clone(), parts.clone());
        places.forEach(place -> place.copy(other, result));
        return result;
    }
}
