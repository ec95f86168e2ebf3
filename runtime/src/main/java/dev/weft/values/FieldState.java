package dev.weft.values;

import dev.weft.LogicalThread;
import dev.weft.model.StateDiff;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Works on some of a body's fields while other threads have frames in it: saves a few, or undoes the rest. Both compare
 * a field with its saved self by writing each alone; equal bytes also pair up the objects below them, one to one.
 */
final class FieldState implements StateDiff {
    private final Kinds kinds;
    private final List<BodyField> all;
    private final ObjectKind kind;
    private final Object body;
    private final byte[] state;
    private final Runnable beforeSave;

    /** The live objects that the state was written from, by their numbers in it. Null if they are not known. */
    private final @Nullable Roster roster;

    /** A second body with the saved state, and its objects by number. Read when they are first needed. */
    private @Nullable Object saved;

    private List<Object> savedObjects = List.of();
    private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();

    /** For each live part, the fields that led to it when it was saved. Filled with {@link #groups}. */
    private final IdentityHashMap<Object, Long> fieldsThen = new IdentityHashMap<>();

    /** Each is the fields that one part is or was in. Null until the parts are listed. */
    private @Nullable Set<Long> groups;

    FieldState(Kinds kinds, List<BodyField> all, Object body, byte[] state, Runnable beforeSave) {
        this.beforeSave = beforeSave;
        this.kinds = kinds;
        this.all = all;
        this.kind = kinds.ofBody(body.getClass());
        this.body = body;
        this.state = state;
        this.roster = kinds.references.roster(body, state);
    }

    private Object saved() {
        if (saved == null) {
            Object scratch = kind.scratch();
            GraphReader reader = new GraphReader(kinds, new In(state));
            reader.readScratch(scratch, body, null);
            savedObjects = reader.objects();
            saved = scratch;
        }
        return saved;
    }

    /** Uses this up. */
    @Override
    public byte[] save(long fields, Map<Integer, @Nullable Object> values) {
        beforeSave.run();
        Object saved = saved();
        for (BodyField field : all) {
            int number = Long.numberOfTrailingZeros(field.bit);
            if (field.isIn(fields)) {
                field.slot.copy(body, saved);
            } else if (values.containsKey(number)) {
                field.slot.set(saved, values.get(number));
            }
        }
        Out out = new Out();
        GraphWriter writer = new GraphWriter(kinds, out, ValueCodec.MAX_STATE_BYTES, new Object[] {saved});
        writer.writeBody(saved, kind);
        byte[] written = out.toBytes();
        kinds.references.enrol(body, written, roster == null ? null : inLiveTerms(writer.objects(), roster.objects()));
        return written;
    }

    private Roster inLiveTerms(List<Object> written, List<Object> live) {
        number();
        List<Object> objects = new ArrayList<>(written);
        objects.replaceAll(object -> numbers.containsKey(object) ? live.get(numbers.get(object)) : object);
        return () -> objects;
    }

    private void number() {
        for (int i = numbers.size(); i < savedObjects.size(); i++) {
            numbers.put(savedObjects.get(i), i);
        }
    }

    @Override
    public long differing(long fields) {
        long differing = 0;
        for (BodyField field : all) {
            if (field.isIn(fields) && !image(field.slot.get(body)).matches(image(field.slot.get(saved())))) {
                differing |= field.bit;
            }
        }
        return differing;
    }

    @Override
    public long sharing(long fields) {
        if (fields == 0 || kind.references.length < 2) {
            return fields;
        }
        long closure = fields;
        for (long known = 0; known != closure; ) {
            known = closure;
            for (long group : groups()) {
                closure |= (group & closure) != 0 ? group : 0;
            }
        }
        return closure;
    }

    @Override
    public long fieldsWith(Collection<Object> objects, long asSaved, long suspects) {
        if (objects.isEmpty()) {
            return 0;
        }
        Set<Object> wanted = identitySet(objects);
        long fields = 0;
        for (BodyField field : all) {
            if (field.slot.isReference() && !field.isIn(asSaved) && leadsTo(field.slot.get(body), wanted)) {
                fields |= field.bit;
            }
        }
        if (roster == null) {
            return fields | suspects;
        }
        List<Object> then = roster.objects();
        if (!leadsTo(then.subList(1, then.size()).toArray(), wanted)) {
            return fields;
        }
        groups();
        for (BodyField field : all) {
            if (!field.isIn(fields)) {
                Object[] parts = fieldsThen.keySet().stream()
                        .filter(part -> field.isIn(fieldsThen.getOrDefault(part, 0L)))
                        .toArray();
                fields |= leadsTo(parts, wanted) ? field.bit : 0;
            }
        }
        return fields;
    }

    @Override
    public boolean leadsToAny(@Nullable Object value, Collection<Object> objects) {
        return !objects.isEmpty() && leadsTo(value, identitySet(objects));
    }

    /** It goes into the JDK's collections too, since an iterator or an entry changes what lies inside one. */
    private boolean leadsTo(@Nullable Object root, Set<Object> wanted) {
        boolean[] found = {false};
        Reachable.walk(root, value -> {
            found[0] |= wanted.contains(value);
            return !found[0]
                    && !(value instanceof Enum || value instanceof LogicalThread)
                    && kinds.references.refOf(value) == null;
        });
        return found[0];
    }

    private static Set<Object> identitySet(Collection<Object> objects) {
        Set<Object> set = Collections.newSetFromMap(new IdentityHashMap<>());
        set.addAll(objects);
        return set;
    }

    @Override
    public List<Object> partsOf(@Nullable Object value) {
        return image(value).objects().stream().filter(this::isMutable).toList();
    }

    private Set<Long> groups() {
        if (groups != null) {
            return groups;
        }
        Object saved = saved();
        IdentityHashMap<Object, Long> fieldsNow = new IdentityHashMap<>();
        IdentityHashMap<Object, Long> copies = new IdentityHashMap<>();
        for (BodyField field : all) {
            if (field.slot.isReference()) {
                list(field, body, fieldsNow);
                list(field, saved, copies);
            }
        }
        List<Object> live = roster == null ? List.of() : roster.objects();
        for (int i = 1; i < live.size(); i++) {
            Long fields = copies.get(savedObjects.get(i));
            if (fields != null) {
                fieldsThen.put(live.get(i), fields);
            }
        }
        Set<Long> found = new HashSet<>(copies.values());
        // A part that has moved from one field to another is in both.
        fieldsNow.forEach((part, fields) -> found.add(fields | fieldsThen.getOrDefault(part, 0L)));
        groups = found;
        return found;
    }

    private void list(BodyField field, Object owner, Map<Object, Long> parts) {
        partsOf(field.slot.get(owner)).forEach(part -> parts.merge(part, field.bit, (some, more) -> some | more));
    }

    /** See {@link Values#restore}. */
    long restore(long keep) {
        Object saved = saved();
        number();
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
}
