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
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
    private @Nullable List<Object> live;
    private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();

    /** Each field's mutable objects, live and in the second body. Listed when they are first needed. */
    private final Map<BodyField, List<Object>> partsNow = new HashMap<>();

    private final Map<BodyField, List<Object>> partsThen = new HashMap<>();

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
        kinds.references.enrol(body, written, roster == null ? null : inLiveTerms(writer.objects()));
        return written;
    }

    /** Puts each saved copy's live twin in its place. Most are at the two ends, in their old order. */
    private Roster inLiveTerms(List<Object> written) {
        List<Object> objects = new ArrayList<>(written);
        int first = 1;
        int end = objects.size();
        int savedEnd = savedObjects.size();
        for (; first < Math.min(end, savedEnd) && objects.get(first) == savedObjects.get(first); first++) {
            objects.set(first, live().get(first));
        }
        for (; Math.min(end, savedEnd) > first && objects.get(end - 1) == savedObjects.get(savedEnd - 1); end--) {
            objects.set(end - 1, live().get(--savedEnd));
        }
        IdentityHashMap<Object, Object> rest = new IdentityHashMap<>();
        for (int i = first; i < savedEnd; i++) {
            rest.put(savedObjects.get(i), live().get(i));
        }
        objects.subList(first, end).replaceAll(object -> rest.getOrDefault(object, object));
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
        Set<Object> parts = identitySet(List.of());
        long closure = fields;
        for (long listed = 0; listed != closure; ) {
            for (BodyField field : all) {
                if (field.isIn(closure & ~listed)) {
                    parts.addAll(now(field));
                    parts.addAll(then(field));
                }
            }
            listed = closure;
            addTwins(parts);
            for (BodyField field : all) {
                if (!field.isIn(listed) && (containsAny(parts, now(field)) || containsAny(parts, then(field)))) {
                    closure |= field.bit;
                }
            }
        }
        return closure;
    }

    /** A live part and its saved copy are one, so a part that has moved from one field to another is in both. */
    private void addTwins(Set<Object> parts) {
        List<Object> live = live();
        for (int i = 1; i < live.size(); i++) {
            if (parts.contains(live.get(i)) || parts.contains(savedObjects.get(i))) {
                parts.add(live.get(i));
                parts.add(savedObjects.get(i));
            }
        }
    }

    private static boolean containsAny(Set<Object> set, List<Object> objects) {
        return !set.isEmpty() && objects.stream().anyMatch(set::contains);
    }

    private List<Object> now(BodyField field) {
        return partsNow.computeIfAbsent(field, _ -> partsOf(field.slot.get(body)));
    }

    private List<Object> then(BodyField field) {
        return partsThen.computeIfAbsent(field, _ -> partsOf(field.slot.get(saved())));
    }

    private List<Object> live() {
        if (live == null) {
            live = roster == null ? List.of() : roster.objects();
        }
        return live;
    }

    @Override
    public long fieldsWith(Collection<Object> objects, long asSaved, long suspects) {
        if (objects.isEmpty()) {
            return 0;
        }
        Set<Object> wanted = identitySet(objects);
        Set<Object> missing = identitySet(objects);
        long fields = 0;
        for (BodyField field : all) {
            if (field.slot.isReference() && !field.isIn(asSaved)) {
                List<Object> found = find(field.slot.get(body), wanted);
                found.forEach(missing::remove);
                fields |= found.isEmpty() ? 0 : field.bit;
            }
        }
        // For one that is still in the state, sharing gives the fields that it has left.
        if (missing.isEmpty()) {
            return fields;
        }
        if (roster == null) {
            return fields | suspects;
        }
        return leadsToAny(live().subList(1, live().size()).toArray(), missing)
                ? fields | formerFieldsWith(missing)
                : fields;
    }

    private long formerFieldsWith(Set<Object> objects) {
        saved();
        number();
        long fields = 0;
        for (BodyField field : all) {
            Object[] parts = then(field).stream()
                    .map(numbers::get)
                    .filter(Objects::nonNull)
                    .map(live()::get)
                    .toArray();
            fields |= leadsToAny(parts, objects) ? field.bit : 0;
        }
        return fields;
    }

    @Override
    public boolean leadsToAny(@Nullable Object value, Collection<Object> objects) {
        return !objects.isEmpty() && !find(value, identitySet(objects)).isEmpty();
    }

    /** It goes into the JDK's collections too, since an iterator or an entry changes what lies inside one. */
    private List<Object> find(@Nullable Object root, Set<Object> wanted) {
        List<Object> found = new ArrayList<>();
        Reachable.walk(root, value -> {
            if (wanted.contains(value)) {
                found.add(value);
            }
            return found.size() < wanted.size()
                    && !(value instanceof Enum || value instanceof LogicalThread)
                    && kinds.references.refOf(value) == null;
        });
        return found;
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
