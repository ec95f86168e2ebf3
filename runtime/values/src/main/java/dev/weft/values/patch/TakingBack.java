package dev.weft.values.patch;

import dev.weft.values.bytecode.HashUse;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.jdk.CollectionCodec;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.RawMemory;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the objects that have been touched back as their shadows have them, in place. It is only an attempt: its caller then looks
 * whether anything still differs, and if so leaves the rest to the general undoing.
 */
@SuppressWarnings("unchecked")
final class TakingBack implements Places.Findings {
    private static final long FIRST_BYTE = RawMemory.firstElement(byte[].class);

    /** A key that leads to more is taken to have been touched. */
    private static final int MOST_KEY_PARTS = 64;

    /** Some elements in a row that differ. Their index counts in the live collection. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Row(
            int index, @Nullable Object[] stored, @Nullable Object[] live) {}

    private final Shadows shadows;
    private final List<Row> rows = new ArrayList<>();

    private TakingBack(Shadows shadows) {
        this.shadows = shadows;
    }

    /** False if it has surely failed, as where a key would call a shared object. Collections come last, since they may hash or compare the others. */
    static boolean tryAll(Shadows shadows, List<Shadow> touched) {
        TakingBack back = new TakingBack(shadows);
        if (touched.stream().flatMap(TakingBack::touchedHashKeys).anyMatch(back::mayHaveOtherHash)) {
            return false;
        }
        return Keys.ask(shadows.codecs, () -> {
            touched.forEach(back::fieldsOrElements);
            return touched.stream()
                    .filter(shadow -> shadow.collectionCodec() != null)
                    .allMatch(back::collection);
        });
    }

    /** The stored keys of a hash collection that the hold may have taken out and put in again. */
    private static Stream<@Nullable Object> touchedHashKeys(Shadow shadow) {
        if (!shadow.codec.is(TypeCodec.SETTLES)) {
            return Stream.empty();
        }
        if (shadow.places instanceof Rows chunked && !shadow.isWhole) {
            return chunked.dirty.stream().flatMap(chunk -> keysAmong(chunk.stored.parts(), 0, shadow.stride()));
        }
        return keysAmong(shadow.allParts(), shadow.firstElement(), shadow.stride());
    }

    private static Stream<@Nullable Object> keysAmong(@Nullable Object[] parts, int first, int stride) {
        return IntStream.iterate(first, at -> at < parts.length, at -> at + stride)
                .mapToObj(at -> parts[at]);
    }

    /**
     * Whether the key leads to anything that has been touched. It could then come back to its old place in the order, and yet lie under
     * the hash that the hold had given it. No comparison with the stored state would show that, nor would the general undoing mend it.
     */
    private boolean mayHaveOtherHash(@Nullable Object key) {
        if (key == null
                || shadows.maybeOfPart(key) == null
                || HashUse.of(key.getClass()).byIdentity()) {
            return false;
        }
        List<@Nullable Object> reached = new ArrayList<>(List.of(key));
        for (int i = 0; i < reached.size(); i++) {
            Shadow shadow = shadows.maybeOfPart(reached.get(i));
            if (shadow != null) {
                Collections.addAll(reached, shadow.allParts());
                if (shadow.isTouched || reached.size() > MOST_KEY_PARTS) {
                    return true;
                }
            }
        }
        return false;
    }

    private void fieldsOrElements(Shadow shadow) {
        if (shadow.codec instanceof ObjectCodec object) {
            In head = new In(shadow.bytes(), shadow.headAt(), shadow.headLength());
            for (FieldSlot field : object.primitives()) {
                field.setBits(shadow.value, field.primitive().read(head));
            }
            for (int i = 0; i < object.references().length; i++) {
                object.references()[i].set(shadow.value, shadow.parts[i]);
            }
        } else if (shadow.isPrimitiveArray() && !findsPlaces(shadow)) {
            Blocks.lookAtAll(shadow, this);
        } else if (shadow.value instanceof Object[] array) {
            List<Row> found = findsPlaces(shadow) ? rows : List.of(new Row(0, shadow.allParts(), array));
            found.forEach(row -> System.arraycopy(row.stored, 0, array, row.index, row.stored.length));
        }
    }

    private boolean findsPlaces(Shadow shadow) {
        rows.clear();
        return !shadow.isWhole && shadow.places != null && shadow.places.look(this);
    }

    @Override
    public void head(Shadow array, int at, int stored, byte[] live, int from, int length) {
        long first = RawMemory.firstElement(array.value.getClass());
        RawMemory.copy(array.bytes(), FIRST_BYTE + array.headAt() + at, array.value, first + at, length);
    }

    @Override
    public void parts(Shadow shadow, int at, @Nullable Object[] stored, @Nullable Object[] live) {
        if (!Differences.areSame(stored, live)) {
            rows.add(new Row((at - shadow.parts.length) / shadow.stride(), stored, live));
        }
    }

    /** False if it would have to hash a key that may not be back yet. The table is then left as it differs, for the general undoing to see. */
    private boolean collection(Shadow shadow) {
        if (findsPlaces(shadow)) {
            List<Row> found = List.copyOf(rows);
            if (shadow.value instanceof Map || shadow.value instanceof Set) {
                found.forEach(row -> removeKeys(shadow, row));
                found.forEach(row -> putKeys(shadow, row));
            } else {
                found.reversed().forEach(row -> inSequence(shadow, row));
            }
            if (findsPlaces(shadow) && rows.isEmpty()) {
                return true;
            }
        }
        if (shadow.codec instanceof CollectionCodec codec && codec.is(TypeCodec.REFILLABLE)) {
            shadow.isWhole = true;
            if (touchedHashKeys(shadow).anyMatch(this::mayHaveOtherHash)) {
                return false;
            }
            codec.refillInPlace(shadow.value, shadow.allParts());
        }
        return true;
    }

    /** A linked table would have a key at its end once it is put back. In any other, that gives the bucket its old order. */
    private void removeKeys(Shadow shadow, Row row) {
        Set<@Nullable Object> staying = Collections.newSetFromMap(new IdentityHashMap<>());
        for (int i = 0;
                Views.inside(shadow.value) instanceof LinkedHashMap && i < row.stored.length;
                i += shadow.stride()) {
            staying.add(row.stored[i]);
        }
        Set<?> keys = shadow.value instanceof Map<?, ?> map ? map.keySet() : (Set<?>) shadow.value;
        for (int i = 0; i < row.live.length; i += shadow.stride()) {
            if (!staying.contains(row.live[i])) {
                report(shadow, Change.KEY, row.live[i], 0);
                keys.remove(row.live[i]);
            }
        }
    }

    private void putKeys(Shadow shadow, Row row) {
        for (int i = 0; i < row.stored.length; i += shadow.stride()) {
            report(shadow, Change.KEY, row.stored[i], 0);
            if (shadow.value instanceof Map<?, ?> map) {
                ((Map<@Nullable Object, @Nullable Object>) map).put(row.stored[i], row.stored[i + 1]);
            } else {
                ((Collection<@Nullable Object>) shadow.value).add(row.stored[i]);
            }
        }
    }

    private void inSequence(Shadow shadow, Row row) {
        if (shadow.value instanceof Deque<?> deque && (row.index == 0 || row.index + row.live.length == deque.size())) {
            atEnd(shadow, (Deque<@Nullable Object>) deque, row);
        } else if (shadow.value instanceof List<?> list) {
            for (int i = row.live.length - 1; i >= 0; i--) {
                report(shadow, Change.INDEX, null, row.index + i);
                list.remove(row.index + i);
            }
            report(shadow, Change.INDEX, null, row.index);
            ((List<@Nullable Object>) list).addAll(row.index, Arrays.asList(row.stored));
        }
    }

    private void atEnd(Shadow shadow, Deque<@Nullable Object> deque, Row row) {
        boolean first = row.index == 0;
        Deque<@Nullable Object> end = first ? deque.reversed() : deque;
        for (int i = 0; i < row.live.length; i++) {
            report(shadow, first ? Change.TAKE_FIRST : Change.TAKE_LAST, null, 0);
            end.removeLast();
        }
        for (int i = 0; i < row.stored.length; i++) {
            report(shadow, first ? Change.ADD_FIRST : Change.ADD, null, 0);
            end.addLast(row.stored[first ? row.stored.length - 1 - i : i]);
        }
    }

    private void report(Shadow shadow, Change change, @Nullable Object key, int index) {
        shadows.changing(shadow.value, new Change.Call(shadow.value, change, key, index));
    }
}
