package dev.weft.values.undo;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.graph.EncodedValue;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.graph.ObjectTables;
import dev.weft.values.graph.Reuse;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.QueueLocks;
import dev.weft.values.registry.CodecRegistry;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Puts a body's fields back as they were saved, and replaces as few objects as it can, since threads may still refer to them.
 * A field that has not changed is left alone. One that has is filled again in place as far as final fields lead, since
 * those are certainly the same objects. Below that, objects are replaced. Used once.
 */
final class FieldRestorer {
    private final CodecRegistry codecs;
    private final GraphCodec graphs;
    private final Object body;
    private final SavedCopy saved;

    /** Pairs each saved object with the live one that it is, in both directions. */
    private final IdentityHashMap<Object, Object> partners = new IdentityHashMap<>();

    private final Reuse reuse;

    FieldRestorer(CodecRegistry codecs, GraphCodec graphs, Object body, SavedCopy saved) {
        this.codecs = codecs;
        this.graphs = graphs;
        this.body = body;
        this.saved = saved;
        this.reuse = new Reuse(saved.objects().size());
    }

    /** Restores all fields but those in {@code keep}. Returns the fields in which a mutable object was replaced. */
    long restore(List<BodyField> all, byte[] state, long keep, ObjectTables tables) {
        Map<BodyField, List<EncodedValue>> changed = pairUnchanged(all);
        // Kept fields go first: what they share with others must not be refilled.
        for (boolean kept : new boolean[] {true, false}) {
            for (BodyField field : changed.keySet()) {
                if (field.isIn(keep) == kept && field.isFixed()) {
                    pairThroughFinalFields(field.slot.get(saved.body()), field.slot.get(body), !kept);
                }
            }
        }
        Object restored = codecs.ofBody(body.getClass()).scratch();
        ObjectTable table = graphs.readCopy(state, restored, body, reuse);
        // A kept field that has changed holds objects that the reader has not met.
        tables.putTable(body, state, changed.keySet().stream().anyMatch(field -> field.isIn(keep)) ? null : table);
        long replaced = 0;
        for (BodyField field : all) {
            List<EncodedValue> versions = changed.get(field);
            if (!field.isIn(keep) && (versions != null || !field.slot.isReference())) {
                field.slot.copy(restored, body);
                if (versions != null
                        && versions.stream()
                                .flatMap(version -> version.objects().stream())
                                .anyMatch(this::isLost)) {
                    replaced |= field.bit;
                }
            }
        }
        return replaced;
    }

    /** Pairs the objects of each reference field that is as it was. Returns the others, with their values then and now. */
    private Map<BodyField, List<EncodedValue>> pairUnchanged(List<BodyField> all) {
        Map<BodyField, List<EncodedValue>> changed = new LinkedHashMap<>();
        for (BodyField field : all) {
            if (field.slot.isReference()) {
                EncodedValue then = graphs.encode(field.slot.get(saved.body()));
                EncodedValue now = graphs.encode(field.slot.get(body));
                if (!now.matches(then) || !pairAll(then.objects(), now.objects())) {
                    changed.put(field, List.of(then, now));
                }
            }
        }
        return changed;
    }

    /** Pairs none if one has another partner: then what the fields share has changed. */
    private boolean pairAll(List<Object> then, List<Object> now) {
        for (int i = 0; i < then.size(); i++) {
            if (partners.getOrDefault(then.get(i), now.get(i)) != now.get(i)
                    || partners.getOrDefault(now.get(i), then.get(i)) != then.get(i)) {
                return false;
            }
        }
        for (int i = 0; i < then.size(); i++) {
            pair(then.get(i), now.get(i), false);
        }
        return true;
    }

    /** A final field still holds the object that it held at the save. Any other may hold a stranger. */
    private void pairThroughFinalFields(@Nullable Object firstThen, @Nullable Object firstNow, boolean refill) {
        List<@Nullable Object> due = new ArrayList<>(Arrays.asList(firstThen, firstNow));
        while (!due.isEmpty()) {
            Object now = due.removeLast();
            Object then = due.removeLast();
            if (now == null
                    || then == null
                    || now.getClass() != then.getClass()
                    || saved.maybeNumber(then) == null
                    || partners.containsKey(now)
                    || partners.containsKey(then)) {
                continue;
            }
            TypeCodec of = codecs.of(now.getClass());
            if (!refill || (of.is(TypeCodec.REFILLABLE) && !QueueLocks.isHeld(now))) {
                pair(then, now, refill);
                for (FieldSlot slot : of instanceof ObjectCodec object ? object.references() : new FieldSlot[0]) {
                    if (Modifier.isFinal(slot.field().getModifiers())) {
                        due.add(slot.get(then));
                        due.add(slot.get(now));
                    }
                }
            }
        }
    }

    private void pair(Object then, Object now, boolean refill) {
        partners.put(then, now);
        partners.put(now, then);
        Integer number = saved.maybeNumber(then);
        if (number != null) {
            reuse.put(number, now, refill);
        }
    }

    private boolean isLost(Object object) {
        return !partners.containsKey(object) && codecs.isMutable(object);
    }
}
