package dev.weft.values;

import dev.weft.wire.In;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works on some of a body's fields while other threads have frames in it: saves a few, or undoes the rest. Both compare
 * a field with its saved self by writing each alone; equal bytes also pair up the objects below them, one to one.
 */
final class FieldState {
    private final Kinds kinds;
    private final List<BodyField> all;
    private final ObjectKind kind;
    private final Object body;
    private final byte[] state;

    /** A second body, with the saved state. */
    private final Object saved;

    private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
    private final List<Object> savedObjects;

    FieldState(Kinds kinds, List<BodyField> all, Object body, byte[] state) {
        this.kinds = kinds;
        this.all = all;
        this.kind = kinds.ofBody(body.getClass());
        this.body = body;
        this.state = state;
        this.saved = kind.scratch();
        GraphReader reader = new GraphReader(kinds, new In(state));
        reader.readScratch(saved, body, null);
        savedObjects = reader.objects();
    }

    /**
     * A body with the saved state, but these fields as they are now. Another field comes along if that keeps an object
     * shared, and saves nothing more: it holds the very object that a chosen field holds, or it has not changed.
     */
    Object merge(long fields) {
        Set<Object> values = identitySet();
        Set<Object> reached = identitySet();
        for (BodyField field : all) {
            Slot slot = field.slot;
            if (field.isIn(fields)) {
                slot.copy(body, saved);
                if (slot.isReference()) {
                    values.add(slot.get(body));
                    image(slot.get(body)).objects().stream()
                            .filter(this::isMutable)
                            .forEach(reached::add);
                }
            }
        }
        for (BodyField field : all) {
            Slot slot = field.slot;
            if (slot.isReference() && !reached.isEmpty() && !field.isIn(fields)) {
                Image live = image(slot.get(body));
                if (live.objects().stream().anyMatch(reached::contains)
                        && ((values.contains(slot.get(body)) && field.isFixed())
                                || live.matches(image(slot.get(saved))))) {
                    slot.copy(body, saved);
                }
            }
        }
        return saved;
    }

    /** See {@link Values#differing}. */
    long differing(long fields) {
        long differing = 0;
        for (BodyField field : all) {
            if (field.isIn(fields) && !image(field.slot.get(body)).matches(image(field.slot.get(saved)))) {
                differing |= field.bit;
            }
        }
        return differing;
    }

    /** See {@link Values#sharing}. */
    long sharing(long fields) {
        IdentityHashMap<Object, Long> users = new IdentityHashMap<>();
        for (BodyField field : all) {
            partsOf(field).forEach(part -> users.merge(part, field.bit, (some, more) -> some | more));
        }
        // A part that has moved from one field to another is in both.
        Roster roster = kinds.references.roster(body, state);
        List<Object> live = roster == null ? List.of() : roster.objects();
        for (int i = 1; i < live.size(); i++) {
            long earlier = users.getOrDefault(savedObjects.get(i), 0L);
            users.computeIfPresent(live.get(i), (_, now) -> now | earlier);
        }
        Set<Long> groups = new HashSet<>(users.values());
        long closure = fields;
        for (long known = 0; known != closure; ) {
            known = closure;
            for (long group : groups) {
                closure |= (group & closure) != 0 ? group : 0;
            }
        }
        return closure;
    }

    /** The field's mutable objects, both the live and the saved. */
    private List<Object> partsOf(BodyField field) {
        return field.slot.isReference()
                ? Stream.of(body, saved)
                        .flatMap(owner -> image(field.slot.get(owner)).objects().stream())
                        .filter(this::isMutable)
                        .toList()
                : List.of();
    }

    /** See {@link Values#restore}. */
    long restore(long keep) {
        for (int i = 0; i < savedObjects.size(); i++) {
            numbers.put(savedObjects.get(i), i);
        }
        Pairs pairs = new Pairs();
        Map<BodyField, List<Image>> changed = new LinkedHashMap<>();
        for (BodyField field : all) {
            Slot slot = field.slot;
            if (!slot.isReference()) {
                continue;
            }
            Image then = image(slot.get(saved));
            Image now = image(slot.get(body));
            if (!now.matches(then) || !pairs.addAll(then.objects(), now.objects())) {
                changed.put(field, List.of(then, now));
            }
        }
        // Kept fields go first: what they share with others must not be refilled.
        for (boolean kept : new boolean[] {true, false}) {
            for (BodyField field : changed.keySet()) {
                Slot slot = field.slot;
                if (field.isIn(keep) == kept && field.isFixed()) {
                    pairs.addThroughFinalFields(slot.get(saved), slot.get(body), !kept);
                }
            }
        }

        Object restored = kind.scratch();
        GraphReader reader = new GraphReader(kinds, new In(state));
        reader.readScratch(restored, body, pairs.reuse);
        // A kept field that has changed holds objects that the reader has not met.
        kinds.references.enrol(
                body, state, changed.keySet().stream().anyMatch(field -> field.isIn(keep)) ? null : reader);
        long replaced = 0;
        for (BodyField field : all) {
            Slot slot = field.slot;
            List<Image> images = changed.get(field);
            if (!field.isIn(keep) && (images != null || !slot.isReference())) {
                slot.copy(restored, body);
                if (images != null
                        && images.stream()
                                .flatMap(image -> image.objects().stream())
                                .anyMatch(pairs::isLost)) {
                    replaced |= field.bit;
                }
            }
        }
        return replaced;
    }

    /** Which live object each saved one is. */
    private final class Pairs {
        final GraphReader.Reuse reuse = new GraphReader.Reuse(new Object[savedObjects.size()], new BitSet());
        private final IdentityHashMap<Object, Object> partners = new IdentityHashMap<>();

        /** Adds none if one is taken: then what the fields share has changed. */
        boolean addAll(List<Object> then, List<Object> now) {
            for (int i = 0; i < then.size(); i++) {
                if (partners.getOrDefault(then.get(i), now.get(i)) != now.get(i)
                        || partners.getOrDefault(now.get(i), then.get(i)) != then.get(i)) {
                    return false;
                }
            }
            for (int i = 0; i < then.size(); i++) {
                add(then.get(i), now.get(i), false);
            }
            return true;
        }

        /** A final field still holds the object that it held at the save. Any other may hold a stranger. */
        void addThroughFinalFields(@Nullable Object firstThen, @Nullable Object firstNow, boolean refill) {
            List<@Nullable Object> due = new ArrayList<>(Arrays.asList(firstThen, firstNow));
            while (!due.isEmpty()) {
                Object now = due.removeLast();
                Object then = due.removeLast();
                if (now == null
                        || then == null
                        || now.getClass() != then.getClass()
                        || !numbers.containsKey(then)
                        || partners.containsKey(now)
                        || partners.containsKey(then)) {
                    continue;
                }
                Kind of = kinds.of(now.getClass());
                if (!refill || of.is(Kind.REFILLABLE)) {
                    add(then, now, refill);
                    for (Slot slot : of instanceof ObjectKind object ? object.references : new Slot[0]) {
                        if (Modifier.isFinal(slot.field.getModifiers())) {
                            due.add(slot.get(then));
                            due.add(slot.get(now));
                        }
                    }
                }
            }
        }

        private void add(Object then, Object now, boolean refill) {
            partners.put(then, now);
            partners.put(now, then);
            Integer number = numbers.get(then);
            if (number != null) {
                reuse.objects()[number] = now;
                reuse.refill().set(number, refill);
            }
        }

        boolean isLost(Object object) {
            return !partners.containsKey(object) && isMutable(object);
        }
    }

    private Image image(@Nullable Object value) {
        return Image.of(kinds, value);
    }

    private boolean isMutable(Object object) {
        return !kinds.of(object.getClass()).is(Kind.IMMUTABLE);
    }

    private static Set<Object> identitySet() {
        return Collections.newSetFromMap(new IdentityHashMap<>());
    }
}
