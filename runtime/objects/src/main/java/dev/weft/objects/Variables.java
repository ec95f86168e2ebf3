package dev.weft.objects;

import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Immutables;
import dev.weft.thread.api.Moving.Unmovable;
import dev.weft.thread.state.Frame;
import dev.weft.values.reflect.Fields;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The objects in the variables of a frame that is to move. Most are copied. The others stand for something that the next owner has of its own. */
final class Variables {
    /** The order is part of the wire format. */
    private enum Kind {
        COPIED,
        FRAME,
        BODY,

        /** What a {@code synchronized} block on the frame's object keeps. */
        HOLD,

        /** The value of a final field. */
        FIELD,

        /** An immutable value that was also in a field. It is so again if that is still equal, since code may compare the two by identity. */
        AS_IN_FIELD
    }

    private static final Kind[] KINDS = Kind.values();
    private static final int NO_CURSOR = -1;

    /** What is to be copied. The rest are null. */
    final @Nullable Object[] values;

    private final Kind[] kinds;
    private final @Nullable String[] fields;

    /** Where the variable is an iterator over the value. */
    private final int[] positions;

    private final MapCursors.@Nullable Place[] inMaps;

    private Variables(int count) {
        values = new Object[count];
        kinds = new Kind[count];
        fields = new String[count];
        positions = new int[count];
        inMaps = new MapCursors.Place[count];
    }

    /** @param byValue the body's saved fields, by the identity of what they hold */
    static Variables of(Frame frame, @Nullable Object[] objects, IdentityHashMap<Object, Field> byValue)
            throws Unmovable {
        Variables variables = new Variables(objects.length);
        Cursors.@Nullable Cursor[] loops = new Cursors.Cursor[objects.length];
        Arrays.setAll(
                loops,
                i -> objects[i] == null
                        ? null
                        : Cursors.maybeOf(objects[i], frame.body().getClass()));
        for (int i = 0; i < objects.length; i++) {
            Object value = objects[i];
            Cursors.Cursor cursor = value instanceof Map.Entry ? maybeEntryOf(loops, value) : loops[i];
            if (loops[i] != null && Arrays.stream(objects, 0, i).anyMatch(earlier -> earlier == value)) {
                throw new Unmovable(frame, "it has one iterator in two variables");
            }
            variables.positions[i] = cursor == null ? NO_CURSOR : cursor.position();
            variables.inMaps[i] = cursor == null ? null : cursor.inMap();
            variables.set(i, frame, cursor == null ? value : cursor.source(), byValue);
        }
        return variables;
    }

    private static Cursors.@Nullable Cursor maybeEntryOf(Cursors.@Nullable Cursor[] loops, Object entry) {
        return Arrays.stream(loops)
                .filter(Objects::nonNull)
                .map(loop -> MapCursors.maybeEntryOf(loop, entry))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private void set(int i, Frame frame, @Nullable Object value, IdentityHashMap<Object, Field> byValue)
            throws Unmovable {
        Field field = value == null ? null : byValue.get(value);
        if (value instanceof Frame) {
            kinds[i] = Kind.FRAME;
        } else if (value == frame.body()) {
            kinds[i] = Kind.BODY;
        } else if (value instanceof SharedBlocks.Hold hold) {
            if (!frame.ref().equals(hold.ref())) {
                throw new Unmovable(frame, "it is in a synchronized block on another object");
            }
            kinds[i] = Kind.HOLD;
        } else if (field != null && Modifier.isFinal(field.getModifiers())) {
            kinds[i] = Kind.FIELD;
            fields[i] = Fields.name(field);
        } else {
            boolean isAlsoInField = field != null && Immutables.isImmutable(value);
            kinds[i] = isAlsoInField ? Kind.AS_IN_FIELD : Kind.COPIED;
            fields[i] = isAlsoInField ? Fields.name(Objects.requireNonNull(field)) : null;
            values[i] = value;
        }
    }

    int blocks() {
        return (int) Arrays.stream(kinds).filter(kind -> kind == Kind.HOLD).count();
    }

    boolean hasFieldsValue() {
        return List.of(kinds).contains(Kind.FIELD);
    }

    /** Leaves the values out. */
    void write(Out out) {
        out.varint(kinds.length);
        for (int i = 0; i < kinds.length; i++) {
            out.u8(kinds[i].ordinal())
                    .varint(positions[i] - NO_CURSOR)
                    .string(Objects.requireNonNullElse(fields[i], ""))
                    .bool(inMaps[i] != null);
            if (inMaps[i] != null) {
                inMaps[i].write(out);
            }
        }
    }

    static Variables read(In in) {
        Variables variables = new Variables(in.count());
        for (int i = 0; i < variables.kinds.length; i++) {
            variables.kinds[i] = KINDS[in.u8()];
            variables.positions[i] = in.count() + NO_CURSOR;
            variables.fields[i] = in.string();
            variables.inMaps[i] = in.bool() ? MapCursors.Place.read(in) : null;
        }
        return variables;
    }

    /** What the variables are in a new frame, given the copies. */
    @Nullable
    Object[] in(Frame frame, @Nullable Object[] copies) {
        @Nullable Object[] objects = new Object[kinds.length];
        for (int i = 0; i < kinds.length; i++) {
            Object value = switch (kinds[i]) {
                case COPIED -> copies[i];
                case FRAME -> frame;
                case BODY -> frame.body();
                case HOLD -> new SharedBlocks.Hold(CurrentThreads.require(), frame.ref());
                case FIELD -> {
                    Field field = maybeField(frame, fields[i]);
                    if (field == null) {
                        throw new IllegalStateException("its class no longer has the field " + fields[i]);
                    }
                    yield Fields.read(field, frame.body());
                }
                case AS_IN_FIELD -> {
                    Field field = maybeField(frame, fields[i]);
                    Object own = field == null ? null : Fields.read(field, frame.body());
                    yield Immutables.isImmutable(own) && Objects.equals(copies[i], own) ? own : copies[i];
                }
            };
            objects[i] = positions[i] == NO_CURSOR
                    ? value
                    : cursorIn(Objects.requireNonNull(value), positions[i], inMaps[i]);
        }
        return objects;
    }

    private static Object cursorIn(Object source, int position, MapCursors.@Nullable Place inMap) {
        return inMap == null ? Cursors.iterator(source, position) : MapCursors.in((Map<?, ?>) source, position, inMap);
    }

    private static @Nullable Field maybeField(Frame frame, @Nullable String name) {
        return Fields.of(frame.body().getClass()).stream()
                .filter(field -> Fields.name(field).equals(name))
                .findFirst()
                .orElse(null);
    }
}
