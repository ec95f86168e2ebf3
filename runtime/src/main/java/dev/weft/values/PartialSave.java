package dev.weft.values;

import dev.weft.RefusedError;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a body with one thread's changes and without another's. The {@link Roster} says which live object each saved
 * one is, so the graph is written from live objects, each with its saved {@link Shape} and that thread's changes to it.
 * What is shared thus stays shared, by whatever path it was changed. An object that was never saved is written as it is.
 */
final class PartialSave {
    /**
     * A body's state at one time, unless it could not be written; the shapes of the objects that it had then or at its last
     * save; and where the thread has written in each since then.
     */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Note(
            byte @Nullable [] state, IdentityHashMap<Object, Shape> shapes, IdentityHashMap<Object, Writes> written) {
        @Nullable
        Writes writesTo(Object target) {
            Writes known = written.get(target);
            Shape shape = shapes.get(target);
            if (known != null || shape == null) {
                return known;
            }
            if (!WRAPPERS.matcher(target.getClass().getName()).matches()) {
                return written.computeIfAbsent(target, _ -> new Writes());
            }
            return Arrays.stream(shape.parts())
                    .filter(part -> part instanceof Map
                            || part instanceof Collection
                            || (part != null && part.getClass().isArray()))
                    .filter(part -> part != target)
                    .findFirst()
                    .map(this::writesTo)
                    .orElse(null);
        }
    }

    /** The JDK's classes whose first container is what a write to them changes. */
    private static final Pattern WRAPPERS = Pattern.compile("java\\.util\\.(.*\\$(Synchronized|Checked|\\w*SetFromMap|"
            + "KeySetView).*|Arrays\\$ArrayList|concurrent\\.(CopyOnWriteArraySet|atomic\\.Atomic\\w+Array))");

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
        shapes.put(body, shape(body, bodyKind));
        byte[] state = null;
        try {
            GraphWriter writer = write(null);
            state = writer.out.toBytes();
            addShapes(writer);
        } catch (RefusedError e) {
            addWritableShapes();
        }
        if (roster != null) {
            addShapes(roster);
        }
        return new Note(state, shapes, new IdentityHashMap<>(0));
    }

    private void addShapes(Roster roster) {
        roster.objects().stream().skip(1).forEach(value -> shapes.computeIfAbsent(value, this::shape));
    }

    /** Goes round what the holder has yet to put right. A change to an object that a note lacks would go unseen. */
    private void addWritableShapes() {
        var open = new ArrayList<>(
                Arrays.asList(Objects.requireNonNull(shapes.get(body)).parts()));
        while (!open.isEmpty()) {
            Object value = open.removeLast();
            if (value == null || value instanceof String || value == body || shapes.containsKey(value)) {
                continue;
            }
            try {
                Kind kind = kindOf(value);
                Shape shape = shape(value, kind);
                if (kind.hasIdentity) {
                    shapes.put(value, shape);
                }
                Collections.addAll(open, shape.parts());
            } catch (Unfit e) {
                probe.out.truncate(0);
            }
        }
    }

    boolean hasChanged(Note before) {
        Merge merge = new Merge(kinds);
        return !before.written.isEmpty()
                || before.shapes.entrySet().stream()
                        .anyMatch(noted ->
                                !merge.isSame(noted.getValue(), shape(noted.getKey(), kindOf(noted.getKey()))));
    }

    /** Takes the objects that are as they were saved out of the set, and puts the other saved ones in. */
    void keepChanged(byte[] base, Roster roster, Set<Object> objects) {
        readSaved(base, roster.objects());
        shapes.remove(body);
        Merge merge = new Merge(kinds);
        shapes.forEach((value, saved) -> {
            if (merge.isSame(saved, shape(value))) {
                objects.remove(value);
            } else {
                objects.add(value);
            }
        });
    }

    /** See {@link Values#merge}. Returns the writer that has the state, or null. */
    @Nullable
    GraphWriter run(
            byte[] base, Roster roster, @Nullable Note before, List<BodyField> fields, long assigned, long whole) {
        readSaved(base, roster.objects());
        if (before != null && !repeat(before)) {
            return null;
        }
        Set<Slot> taken = fields.stream()
                .filter(field -> field.isIn(assigned | whole))
                .map(field -> field.slot)
                .collect(Collectors.toSet());
        Stream<Place> places = Place.fieldsOf(bodyKind).stream().filter(place -> taken.contains(place.field()));
        shapes.put(body, Objects.requireNonNull(shapes.get(body)).with(places, shape(body, bodyKind)));
        for (BodyField field : fields) {
            if (field.isIn(whole) && field.slot.isReference()) {
                Image.of(kinds, field.slot.get(body)).objects().forEach(shapes::remove);
            }
        }
        GraphWriter writer = write(shapes);
        return loads(writer.out.toBytes()) ? writer : null;
    }

    /**
     * Repeats the thread's changes on the saved shapes. False if one would be lost or misplaced: it is to an object that
     * only the holder has put in the state, or the thread has gone on from the holder's value, as from the end of a ring.
     */
    private boolean repeat(Note before) {
        Merge merge = new Merge(kinds);
        boolean overwrote = false;
        boolean interleaved = false;
        for (Map.Entry<Object, Shape> noted : before.shapes.entrySet()) {
            Object value = noted.getKey();
            Kind kind = kindOf(value);
            Shape saved = shapes.get(value);
            Shape earlier = noted.getValue();
            Shape now = shape(value, kind);
            Writes writes = before.written.get(value);
            if (writes == null && merge.isSame(earlier, now)) {
                continue;
            }
            Shape merged = saved == null ? null : merge.of(value, kind, saved, earlier, now, writes);
            // An atomic's plain store is among the writes. Any other change has read its value.
            if (saved == null
                    || merged == null
                    || (writes == null && isAtomic(value) && !merge.isSame(saved, earlier))) {
                return false;
            }
            overwrote |= merge.overwrites(value, kind, saved, earlier, now);
            interleaved |= merge.interleaves(value, saved, earlier, now);
            shapes.put(value, merged);
        }
        return !(overwrote && interleaved) && before.shapes.keySet().containsAll(shapes.keySet());
    }

    private static boolean isAtomic(Object value) {
        return value.getClass().getPackageName().equals("java.util.concurrent.atomic");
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
