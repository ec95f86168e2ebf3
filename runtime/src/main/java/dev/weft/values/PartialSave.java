package dev.weft.values;

import dev.weft.RefusedError;
import dev.weft.wire.In;
import dev.weft.wire.Out;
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
    /** A body's state at one time, and the shapes of the objects that it had then or at its last save. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Note(byte[] state, IdentityHashMap<Object, Shape> shapes) {}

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
        GraphWriter writer = write(null);
        shapes.put(body, shape(body, bodyKind));
        for (List<Object> objects :
                List.of(writer.objects(), roster == null ? List.<Object>of(body) : roster.objects())) {
            objects.subList(1, objects.size()).forEach(value -> shapes.computeIfAbsent(value, this::shape));
        }
        return new Note(writer.out.toBytes(), shapes);
    }

    boolean hasChanged(Note before) {
        Merge merge = new Merge(kinds);
        return before.shapes.entrySet().stream()
                .anyMatch(noted -> !merge.isSame(noted.getValue(), shape(noted.getKey(), kindOf(noted.getKey()))));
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
            Shape merged =
                    earlier == null ? null : merge.of(value, kind, saved.getValue(), earlier, shape(value, kind));
            if (merged == null) {
                return null;
            }
            saved.setValue(merged);
        }
        take(fields, assigned | whole);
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

    /** Gives the body these fields as it has them now. */
    private void take(List<BodyField> fields, long chosen) {
        Shape saved = Objects.requireNonNull(shapes.get(body));
        Shape now = shape(body, bodyKind);
        int at = 0;
        int part = 0;
        for (BodyField field : fields) {
            int width = field.slot.primitive.width;
            if (field.isIn(chosen) && field.slot.isReference()) {
                saved.parts()[part] = now.parts()[part];
            } else if (field.isIn(chosen)) {
                System.arraycopy(now.head(), at, saved.head(), at, width);
            }
            at += width;
            part += field.slot.isReference() ? 1 : 0;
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
