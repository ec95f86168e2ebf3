package dev.weft.values;

import dev.weft.RefusedError;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes a body with one thread's changes and without another's. The {@link Roster} says which live object each saved
 * one is, so the graph is written from live objects, each with its saved {@link Shape} and that thread's changes to it.
 * What is shared thus stays shared, by whatever path it was changed. An object that was never saved is written as it is.
 */
final class PartialSave {
    /**
     * A body's state at one time, unless it could not be written; the shapes of the objects that it had then or at its last
     * save; and the keys or fields of each that the thread has since written to, if only with the value that they had.
     */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Note(
            byte @Nullable [] state,
            IdentityHashMap<Object, Shape> shapes,
            IdentityHashMap<Object, List<@Nullable Object>> written) {
        void wrote(Object target, @Nullable Object place) {
            Shape shape = shapes.get(target);
            if (shape == null) {
                return;
            }
            written.computeIfAbsent(target, _ -> new ArrayList<>()).add(place);
            if (target.getClass().getName().matches(WRAPPERS)) {
                Arrays.stream(shape.parts())
                        .filter(part -> part != target && (part instanceof Map || part instanceof Set))
                        .forEach(part -> wrote(part, place));
            }
        }
    }

    private static final String WRAPPERS = "java\\.util\\..*\\$(Synchronized|Checked|SetFromMap|KeySetView).*";

    private final Kinds kinds;
    private final Object body;
    private final ObjectKind bodyKind;
    private final GraphWriter probe;

    /** The shapes to write, in terms of live objects. */
    private final IdentityHashMap<Object, Shape> shapes = new IdentityHashMap<>();

    PartialSave(Kinds kinds, Object body) {
        this.kinds = kinds;
        this.body = body;
        this.bodyKind = kinds.ofBody(body.getClass());
        this.probe = new GraphWriter(kinds, new Out(), ValueCodec.MAX_STATE_BYTES, Kind.NO_PARTS);
    }

    Note note(@Nullable Roster roster) {
        byte[] state = null;
        shapes.put(body, shape(body, bodyKind));
        try {
            GraphWriter writer = write(null);
            state = writer.out.toBytes();
            addShapes(writer);
        } catch (RefusedError e) {
            if (roster == null) {
                throw e;
            }
        }
        if (roster != null) {
            addShapes(roster);
        }
        return new Note(state, shapes, new IdentityHashMap<>(0));
    }

    private void addShapes(Roster roster) {
        roster.objects().stream().skip(1).forEach(value -> shapes.computeIfAbsent(value, this::shape));
    }

    boolean hasChanged(Note before) {
        Merge merge = new Merge(kinds);
        return !before.written.isEmpty()
                || before.shapes.entrySet().stream()
                        .anyMatch(noted ->
                                !merge.isSame(noted.getValue(), shape(noted.getKey(), kindOf(noted.getKey()))));
    }

    /** See {@link Values#merge}. Returns the writer that has the state, or null. */
    @Nullable
    GraphWriter run(
            byte[] base, Roster roster, @Nullable Note before, List<BodyField> fields, long assigned, long whole) {
        readSaved(base, roster.objects());
        Merge merge = new Merge(kinds);
        for (Map.Entry<Object, Shape> saved : before == null ? Set.<Map.Entry<Object, Shape>>of() : shapes.entrySet()) {
            Object value = saved.getKey();
            Kind kind = kindOf(value);
            Shape earlier = Objects.requireNonNull(before).shapes.get(value);
            List<@Nullable Object> written = before.written.getOrDefault(value, List.of());
            Shape merged = earlier == null
                    ? null
                    : merge.of(value, kind, saved.getValue(), earlier, shape(value, kind), written);
            if (merged == null) {
                return null;
            }
            saved.setValue(merged);
        }
        Shape now = shape(body, bodyKind);
        fields.stream()
                .filter(field -> field.isIn(assigned | whole))
                .forEach(field -> shapes.compute(
                        body, (_, shape) -> Objects.requireNonNull(shape).with(bodyKind, field.slot, now)));
        for (BodyField field : fields) {
            if (field.isIn(whole) && field.slot.isReference()) {
                Image.of(kinds, field.slot.get(body)).objects().forEach(shapes::remove);
            }
        }
        GraphWriter writer = write(shapes);
        return loads(writer.out.toBytes()) ? writer : null;
    }

    private void readSaved(byte[] base, List<Object> live) {
        GraphReader reader = new GraphReader(kinds, new In(base));
        reader.readScratch(bodyKind.scratch(), body, null);
        List<Object> copies = reader.objects();
        IdentityHashMap<Object, Object> originals = new IdentityHashMap<>();
        for (int i = 1; i < copies.size(); i++) {
            originals.put(copies.get(i), live.get(i));
        }
        for (int i = 0; i < copies.size(); i++) {
            Shape shape = i == 0 ? shape(copies.get(i), bodyKind) : shape(copies.get(i));
            Arrays.asList(shape.parts()).replaceAll(part -> originals.getOrDefault(part, part));
            shapes.put(i == 0 ? body : live.get(i), shape);
        }
    }

    private GraphWriter write(@Nullable IdentityHashMap<Object, Shape> given) {
        GraphWriter writer = new GraphWriter(kinds, new Out(), ValueCodec.MAX_STATE_BYTES, new Object[] {body});
        writer.shapes = given;
        writer.writeBody(body, bodyKind);
        return writer;
    }

    /** Two threads' changes may fill a bounded queue twice, or give a map one key twice. */
    private boolean loads(byte[] state) {
        try {
            new GraphReader(kinds, new In(state)).readScratch(bodyKind.scratch(), body, null);
            return true;
        } catch (RefusedError | RuntimeException e) {
            return false;
        }
    }

    private Kind kindOf(Object value) {
        return value == body ? bodyKind : kinds.of(value.getClass()).forValue(value);
    }

    private Shape shape(Object value) {
        return shape(value, kindOf(value));
    }

    private Shape shape(Object value, Kind kind) {
        return Shape.of(value, kind, probe);
    }
}
