package dev.weft.values.lending;

import dev.weft.model.Ref;
import dev.weft.values.codec.ArrayCodec;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.Primitive;
import dev.weft.values.format.Scalars;
import dev.weft.values.format.ValueException;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.PartWriter;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.IdentityIndex;
import dev.weft.values.reflect.JdkValues;
import dev.weft.values.reflect.RawMemory;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.values.registry.OpaqueValue;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Array;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What each object that some roots lead to held at one moment: the bytes of its head, and its parts. A later comparison finds every
 * change that a copy would show, whatever code has made it. For one thread.
 */
final class Shadow {
    /** A larger array of primitives is noted by its digest, so that a call which waits keeps no second copy of it. */
    private static final int MOST_ARRAY_BYTES = 16 * 1024;

    /**
     * One object.
     *
     * @param from where its head begins in the shadow's buffer
     * @param holder the object through which it was first reached, and null for a root
     */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Entry(
            Object object,
            TypeCodec codec,
            int from,
            int to,
            @Nullable Object[] parts,
            @Nullable Entry holder) {}

    /** What an object is known to have held just after it was filled: the head of that object, and those parts unless they are null. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Image(Object head, @Nullable Object @Nullable [] parts) {}

    private final GraphCodec graphs;
    private final CodecRegistry codecs;
    private final PartWriter heads;
    private final IdentityIndex numbers = new IdentityIndex();
    private final List<Entry> entries = new ArrayList<>();
    private boolean canChange;
    private long size;

    Shadow(GraphCodec graphs, CodecRegistry codecs, List<? extends @Nullable Object> roots) {
        this.graphs = graphs;
        this.codecs = codecs;
        this.heads = graphs.headWriter();
        addAll(roots, null, Map.of());
    }

    /** A shadow of the same objects as they are now, and of those that they have gained. */
    Shadow renewed() {
        return next(null, Map.of());
    }

    /** As {@link #renewed}, if only the objects with an image are to be renewed. Any other change goes on showing as one. */
    Shadow renewedBy(IdentityHashMap<Object, Image> images) {
        return next(this, images);
    }

    private Shadow next(@Nullable Shadow earlier, Map<Object, Image> images) {
        Shadow next = new Shadow(graphs, codecs, List.of());
        next.addAll(
                entries.stream()
                        .filter(entry -> entry.holder == null)
                        .map(Entry::object)
                        .toList(),
                earlier,
                images);
        next.addAll(entries.stream().map(Entry::object).toList(), earlier, images); // what was taken out is still lent
        return next;
    }

    private void addAll(List<? extends @Nullable Object> roots, @Nullable Shadow earlier, Map<Object, Image> images) {
        int first = entries.size();
        for (Object root : roots) {
            add(root, null, earlier, images);
        }
        for (int i = first; i < entries.size(); i++) {
            Entry holder = entries.get(i);
            for (Object part : holder.parts) {
                add(part, holder, earlier, images);
            }
        }
    }

    private void add(
            @Nullable Object object, @Nullable Entry holder, @Nullable Shadow earlier, Map<Object, Image> images) {
        if (object == null || Scalars.isScalarType(object.getClass())) {
            return;
        }
        try {
            TypeCodec codec = codecs.of(object.getClass()).forValue(object);
            if (codec.hasIdentity() && numbers.find(object) < 0) {
                int from = heads.out().size();
                Image image = earlier == null ? null : images.get(object);
                Entry old = earlier == null || image != null ? null : earlier.maybeEntry(object);
                @Nullable Object[] parts;
                if (earlier != null && old != null) {
                    heads.out().raw(earlier.heads.out().array(), old.from, old.to - old.from);
                    codec = old.codec;
                    parts = old.parts;
                } else {
                    parts = writeHead(image == null ? object : image.head, codec);
                    parts = image != null && image.parts != null ? image.parts : parts;
                }
                numbers.numberOrAdd(object);
                entries.add(new Entry(
                        object, codec, from, heads.out().size(), parts == object ? parts.clone() : parts, holder));
                canChange |= !codec.is(TypeCodec.IMMUTABLE);
                size += 1 + parts.length + (object.getClass().isArray() ? Array.getLength(object) / Long.SIZE : 0);
            }
        } catch (ValueException _) {
            // The request's writer refuses the object and says where it lies, unless it is inside a constant that goes
            // by name.
        }
    }

    /** About how many parts a comparison of all entries looks at. */
    long size() {
        return size;
    }

    /** Adds the object's head to the buffer, and returns its parts. */
    private @Nullable Object[] writeHead(Object object, TypeCodec codec) {
        long size = codec instanceof ArrayCodec array && !(object instanceof Object[])
                ? (long) Array.getLength(object) * array.width()
                : 0;
        if (size <= MOST_ARRAY_BYTES) {
            return heads.writeHead(object, codec);
        }
        heads.out().bytes(digest(object, size));
        return TypeCodec.NO_PARTS;
    }

    private static byte[] digest(Object array, long size) {
        MessageDigest digest;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
        byte[] piece = new byte[MOST_ARRAY_BYTES];
        long first = RawMemory.firstElement(array.getClass());
        for (long at = 0; at < size; at += piece.length) {
            int length = (int) Math.min(piece.length, size - at);
            RawMemory.copy(array, first + at, piece, RawMemory.firstElement(byte[].class), length);
            digest.update(piece, 0, length);
        }
        return digest.digest();
    }

    List<Entry> entries() {
        return entries;
    }

    /** The lambdas and inner objects. */
    List<Object> innerObjects() {
        List<Object> found = new ArrayList<>();
        for (Entry entry : entries) {
            if (entry.codec.is(TypeCodec.INNER)) {
                found.add(entry.object);
            }
        }
        return found;
    }

    boolean canChange() {
        return canChange;
    }

    /** Whether one of the objects is of a class that another version may have with fields that can change. */
    boolean mayChangeElsewhere() {
        return entries.stream()
                .map(entry -> entry.object.getClass())
                .anyMatch(type -> !Classes.isJdk(type) && !type.isRecord() && !type.isHidden());
    }

    /** The objects that can change. */
    List<Object> changeable() {
        return entries.stream()
                .filter(entry -> !entry.codec.is(TypeCodec.IMMUTABLE))
                .map(Entry::object)
                .toList();
    }

    /** The entries that held one of these objects, and so on upwards from each that passes the test. */
    List<Entry> holdersOf(List<Object> objects, Predicate<Object> goesOn) {
        IdentityHashMap<Object, List<Entry>> holders = new IdentityHashMap<>();
        for (Entry holder : entries) {
            for (Object part : holder.parts) {
                if (part != null && numbers.find(part) >= 0) {
                    holders.computeIfAbsent(part, _ -> new ArrayList<>()).add(holder);
                }
            }
        }
        List<Entry> found = new ArrayList<>();
        IdentityIndex seen = new IdentityIndex();
        for (List<Object> due = new ArrayList<>(objects); !due.isEmpty(); ) {
            for (Entry holder : holders.getOrDefault(due.removeLast(), List.of())) {
                if (seen.numberOrAdd(holder.object) < 0) {
                    found.add(holder);
                    if (goesOn.test(holder.object)) {
                        due.add(holder.object);
                    }
                }
            }
        }
        return found;
    }

    @Nullable
    Entry maybeEntry(Object object) {
        int number = numbers.find(object);
        return number < 0 ? null : entries.get(number);
    }

    /** Whether the entry is a hash collection's, and a change to one of its parts could change that part's hash. */
    boolean mayLoseKeys(Entry entry) {
        return entry.codec.is(TypeCodec.SETTLES) && Arrays.stream(entry.parts).anyMatch(heads::mayChangeHash);
    }

    /** Whether the object itself has changed, whatever its parts have done. */
    boolean hasChanged(Entry entry) {
        if (codecs.of(entry.object.getClass()).forValue(entry.object) != entry.codec) {
            return true; // a callback of another version has given it values to carry
        }
        if (entry.codec.is(TypeCodec.IMMUTABLE) && !(entry.object instanceof OpaqueValue)) {
            return false;
        }
        Out out = heads.out();
        int end = out.size();
        @Nullable Object[] parts = writeHead(entry.object, entry.codec);
        boolean sameHead = Arrays.equals(out.array(), entry.from, entry.to, out.array(), end, out.size());
        out.truncate(end);
        return !sameHead || firstOtherPart(entry, parts) >= 0;
    }

    private int firstOtherPart(Entry entry, @Nullable Object[] parts) {
        for (int i = 0; i < parts.length; i++) {
            if (!isSame(entry.parts[i], parts[i]) && maybeEmptyCache(entry, i) == null) {
                return i;
            }
        }
        return -1;
    }

    /** Each reading makes new handles and JDK values, and a throwable gives a new array for its trace each time. */
    boolean isSame(@Nullable Object then, @Nullable Object now) {
        return then == now
                || (then != null && now != null && isSameValue(then, now))
                || (then instanceof StackTraceElement[] one
                        && now instanceof StackTraceElement[] other
                        && Arrays.equals(one, other));
    }

    private boolean isSameValue(Object then, Object now) {
        return hasExactEquals(then.getClass()) ? then.equals(now) : codecs.isSameShared(then, now);
    }

    /** Equal URIs and addresses can still differ in their text. */
    private static boolean hasExactEquals(Class<?> type) {
        return Scalars.isScalarType(type)
                || (JdkValues.contains(type.getName()) && !type.getPackageName().equals("java.net"));
    }

    /** Equal for two keys of a lent map if they are {@linkplain #isSame the same}. */
    Object tokenOf(@Nullable Object key) {
        if (key == null || hasExactEquals(key.getClass())) {
            return Optional.ofNullable(key);
        }
        Ref shared = codecs.maybeRefOf(key);
        int number = numbers.find(key);
        return shared != null ? shared : number >= 0 ? number : key instanceof Enum ? key : new Object();
    }

    /** The {@code @LazyInit} field that has this part, if it was null. To fill that is no change. */
    @Nullable
    FieldSlot maybeEmptyCache(Entry entry, int part) {
        if (entry.parts[part] != null || !(codecs.of(entry.object.getClass()) instanceof ObjectCodec codec)) {
            return null;
        }
        // The entry's own layout also has the fields that the object only carries.
        return entry.codec.layout().fields().stream()
                .filter(field -> field.primitive() == Primitive.NONE)
                .skip(part)
                .findFirst()
                .map(field -> codec.slots().get(field.name()))
                .filter(slot -> Fields.isLazyInit(slot.field()))
                .orElse(null);
    }

    /**
     * Names a change for an error: the first field in which {@code changed} differs from the entry, or else the object's class
     * and the field that holds it. {@code changed} is the entry's object, or a copy of it.
     */
    String describe(Entry entry, Object changed) {
        FieldSlot field = hasNamedFields(entry) ? maybeChangedField(entry, changed) : null;
        if (field != null) {
            return "the field " + Fields.name(field.field());
        }
        return locate(entry);
    }

    /** Names the object's class, and the field that holds it. */
    static String locate(Entry entry) {
        String what = "a " + entry.object.getClass().getTypeName();
        for (Entry part = entry, holder; (holder = part.holder) != null; part = holder) {
            FieldSlot[] fields = hasNamedFields(holder) ? ((ObjectCodec) holder.codec).references() : new FieldSlot[0];
            for (int i = 0; i < fields.length; i++) {
                if (holder.parts[i] == part.object) {
                    return what + " in the field " + Fields.name(fields[i].field());
                }
            }
        }
        return what + " among its arguments and captured values";
    }

    /** The fields of lambdas and of the JDK's classes mean nothing to a user. */
    private static boolean hasNamedFields(Entry entry) {
        return entry.codec instanceof ObjectCodec codec
                && !codec.isJdkObject()
                && !codec.type().isHidden();
    }

    private @Nullable FieldSlot maybeChangedField(Entry entry, Object changed) {
        ObjectCodec codec = (ObjectCodec) entry.codec;
        In head = new In(heads.out().array(), entry.from, entry.to - entry.from);
        var _ = head.count(); // the head's length
        for (FieldSlot slot : codec.primitives()) {
            if (slot.primitive().read(head) != slot.bits(changed)) {
                return slot;
            }
        }
        int part = firstOtherPart(
                entry,
                Arrays.stream(codec.references()).map(slot -> slot.get(changed)).toArray());
        return part < 0 ? null : codec.references()[part];
    }
}
