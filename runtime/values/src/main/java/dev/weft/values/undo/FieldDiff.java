package dev.weft.values.undo;

import dev.weft.LogicalThread;
import dev.weft.model.StateDiff;
import dev.weft.values.graph.EncodedValue;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.graph.ObjectTables;
import dev.weft.values.object.Reachable;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.values.registry.SharedReferences;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/**
 * Compares a body's fields with their saved selves, and saves some of them, while other threads have frames in it. Two values
 * are compared by writing each alone. Equal bytes also pair up the objects below them, one to one.
 */
final class FieldDiff implements StateDiff {
    private final CodecRegistry codecs;
    private final GraphCodec graphs;
    private final SharedReferences references;
    private final ObjectTables tables;
    private final List<BodyField> all;
    private final Object body;
    private final SavedCopy saved;
    private final Runnable beforeSave;

    /** The live objects that the state was written from, by their numbers in it. Null if they are not known. */
    private final @Nullable ObjectTable table;

    private @Nullable List<Object> live;

    /** Each field's mutable objects, live and in the saved copy. Listed when they are first needed. */
    private final Map<BodyField, List<Object>> partsNow = new HashMap<>();

    private final Map<BodyField, List<Object>> partsThen = new HashMap<>();

    FieldDiff(
            CodecRegistry codecs,
            GraphCodec graphs,
            SharedReferences references,
            ObjectTables tables,
            List<BodyField> all,
            Object body,
            byte[] state,
            Runnable beforeSave) {
        this.codecs = codecs;
        this.graphs = graphs;
        this.references = references;
        this.tables = tables;
        this.all = all;
        this.body = body;
        this.saved = new SavedCopy(graphs, body, state);
        this.beforeSave = beforeSave;
        this.table = tables.maybeTable(body, state);
    }

    /** Uses this up. */
    @Override
    public byte[] save(long fields, Map<Integer, @Nullable Object> values) {
        beforeSave.run();
        Object copy = saved.body();
        List<@Nullable Object> taken = new ArrayList<>(values.values());
        all.stream()
                .filter(field -> field.isIn(fields) && field.slot.isReference())
                .forEach(field -> taken.add(field.slot.get(body)));
        shareImmutables(taken);
        for (BodyField field : all) {
            int number = Long.numberOfTrailingZeros(field.bit);
            if (field.isIn(fields)) {
                field.slot.copy(body, copy);
            } else if (values.containsKey(number)) {
                field.slot.set(copy, values.get(number));
            }
        }
        Out out = new Out();
        ObjectTable objects = graphs.writeState(out, copy);
        byte[] written = out.toBytes();
        tables.putTable(body, written, table == null ? null : inLiveTerms(objects.objects()));
        return written;
    }

    /** An immutable object that these live values have in common with the other fields must be written only once. */
    private void shareImmutables(List<@Nullable Object> taken) {
        Set<Object> immutables = identitySet(List.of());
        taken.forEach(value -> graphs.encode(value).objects().stream()
                .filter(object -> !codecs.isMutable(object) && FieldRestorer.countsByIdentity(codecs, object))
                .forEach(immutables::add));
        IdentityHashMap<Object, Object> originals = new IdentityHashMap<>();
        for (int i = 1; !immutables.isEmpty() && i < live().size(); i++) {
            if (immutables.contains(live().get(i)) && saved.objects().get(i) != live().get(i)) {
                originals.put(saved.objects().get(i), live().get(i));
            }
        }
        if (!originals.isEmpty()) {
            saved.replace(originals, this::isReference);
        }
    }

    /** Replaces each object of the saved copy by the live one that it stands for. Most are at the two ends, in their old order. */
    private ObjectTable inLiveTerms(List<Object> written) {
        List<Object> savedObjects = saved.objects();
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

    @Override
    public long differing(long fields) {
        long differing = 0;
        for (BodyField field : all) {
            if (field.isIn(fields) && differs(field)) {
                differing |= field.bit;
            }
        }
        return differing;
    }

    /** Equal bytes are not enough, since a field may have been given another object that looks the same. */
    private boolean differs(BodyField field) {
        EncodedValue now = graphs.encode(field.slot.get(body));
        EncodedValue then = graphs.encode(field.slot.get(saved.body()));
        if (!now.matches(then)) {
            return true;
        }
        List<Object> again = null;
        for (int i = 0; !live().isEmpty() && i < now.objects().size(); i++) {
            Object object = now.objects().get(i);
            Integer number = saved.maybeNumber(then.objects().get(i));
            if (number != null
                    && number < live().size()
                    && live().get(number) != object
                    && FieldRestorer.countsByIdentity(codecs, object)) {
                // A codec may make objects just to write them, and those are new each time.
                again = again == null ? graphs.encode(field.slot.get(body)).objects() : again;
                if (i >= again.size() || again.get(i) == object) {
                    return true;
                }
            }
        }
        return false;
    }

    @Override
    public Map<Integer, Long> checksums(long fields) {
        Map<Integer, Long> sums = new HashMap<>();
        for (BodyField field : all) {
            if (field.isIn(fields)) {
                byte[] bytes = graphs.encode(field.slot.get(body)).bytes();
                long sum = bytes == null ? 0 : sum(new CRC32(), bytes) << Integer.SIZE | sum(new CRC32C(), bytes);
                sums.merge(Long.numberOfTrailingZeros(field.bit), sum, (earlier, next) -> 31 * earlier + next);
            }
        }
        return sums;
    }

    private static long sum(Checksum checksum, byte[] bytes) {
        checksum.update(bytes);
        return checksum.getValue();
    }

    @Override
    public void detach(long fields) {
        all.stream()
                .filter(field -> field.isIn(fields) && field.slot.isReference())
                .forEach(field -> field.slot.set(body, null));
    }

    @Override
    public long sharing(long fields) {
        if (fields == 0 || codecs.ofBody(body.getClass()).references().length < 2) {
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
            addCounterparts(parts);
            for (BodyField field : all) {
                if (!field.isIn(listed) && (containsAny(parts, now(field)) || containsAny(parts, then(field)))) {
                    closure |= field.bit;
                }
            }
        }
        return closure;
    }

    /** A live part and its saved copy are one, so a part that has moved from one field to another is in both. */
    private void addCounterparts(Set<Object> parts) {
        List<Object> live = live();
        List<Object> savedObjects = saved.objects();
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
        return partsThen.computeIfAbsent(field, _ -> partsOf(field.slot.get(saved.body())));
    }

    private List<Object> live() {
        if (live == null) {
            live = table == null ? List.of() : table.objects();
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
        if (table == null) {
            return fields | suspects;
        }
        return leadsToAny(live().subList(1, live().size()).toArray(), missing)
                ? fields | formerFieldsWith(missing)
                : fields;
    }

    private long formerFieldsWith(Set<Object> objects) {

        long fields = 0;
        for (BodyField field : all) {
            Object[] parts = then(field).stream()
                    .map(saved::maybeNumber)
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
            return found.size() < wanted.size() && !isReference(value);
        });
        return found;
    }

    /** Whether it is saved by its name. */
    private boolean isReference(Object value) {
        return value instanceof Enum || value instanceof LogicalThread || references.refOf(value) != null;
    }

    private static Set<Object> identitySet(Collection<Object> objects) {
        Set<Object> set = Collections.newSetFromMap(new IdentityHashMap<>());
        set.addAll(objects);
        return set;
    }

    @Override
    public List<Object> partsOf(@Nullable Object value) {
        return graphs.encode(value).objects().stream().filter(codecs::isMutable).toList();
    }
}
