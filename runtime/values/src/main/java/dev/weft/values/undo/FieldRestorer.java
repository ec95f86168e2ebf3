package dev.weft.values.undo;

import dev.weft.model.Replaced;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.graph.EncodedValue;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.graph.ObjectTables;
import dev.weft.values.graph.Reuse;
import dev.weft.values.jdk.CollectionCodec;
import dev.weft.values.jdk.JdkTypes;
import dev.weft.values.jdk.MapNodes;
import dev.weft.values.jdk.Mending;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.QueueLocks;
import dev.weft.values.registry.CodecRegistry;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Puts a body's fields back as they were saved, and replaces as few objects as it can, since threads may still refer to them.
 * A field that has not changed is left alone. One that has is put back in place as far as final fields lead, since
 * those are certainly the same objects. Below that, an object that has not changed stays, and so does a lock that is held. Any other is replaced.
 *
 * <p>A collection is put back by {@link Mending}. Where that cannot be done, a concurrent queue gets a new chain of nodes
 * ({@link QueueChains}) or is replaced, since any thread may have a place in it. Any other is filled afresh. Used once.
 */
final class FieldRestorer {
    /** The search for unchanged objects writes at most this many for each of the state's. */
    private static final int SEARCH_EFFORT = 16;

    private final CodecRegistry codecs;
    private final GraphCodec graphs;
    private final Object body;
    private final SavedCopy saved;

    /** Pairs each saved object with the live one that it is, in both directions. */
    private final IdentityHashMap<Object, Object> partners = new IdentityHashMap<>();

    private final Reuse reuse;

    private final Tokens tokens;
    private final StaleObjects stale;

    /** The saved objects whose live ones are put back in place. */
    private final Set<Object> refilled = Collections.newSetFromMap(new IdentityHashMap<>());

    /** The saved collections that final fields lead to, with their live ones. */
    private final IdentityHashMap<Object, Object> fixedCollections = new IdentityHashMap<>();

    private final IdentityHashMap<Object, Mending> mendings = new IdentityHashMap<>();

    /** The live collections in which an entry or an iterator may have lost its place. */
    private final Set<Object> renewed = Collections.newSetFromMap(new IdentityHashMap<>());

    /** The live TreeMaps, with the fields that lead to each. */
    private final IdentityHashMap<TreeMap<?, ?>, Long> trees = new IdentityHashMap<>();

    /** The live queues that get a new chain. A call that is under way in one would end on the old chain, so they count as replaced. */
    private final Set<Object> rechained = Collections.newSetFromMap(new IdentityHashMap<>());

    /** The fields that lead to a map whose entries are its own nodes. */
    private long withEntries;

    /** The live objects that the state was written from, by their numbers in it. Empty if they are not known. */
    private List<Object> originals = List.of();

    FieldRestorer(CodecRegistry codecs, GraphCodec graphs, Object body, SavedCopy saved) {
        this.codecs = codecs;
        this.graphs = graphs;
        this.body = body;
        this.saved = saved;
        this.reuse = new Reuse(saved.objects().size(), (node, _) -> mend(node));
        this.tokens = new Tokens(codecs, graphs);
        this.stale = new StaleObjects(tokens, body);
    }

    /** Restores all fields but those in {@code keep}. */
    Replaced restore(List<BodyField> all, byte[] state, long keep, ObjectTables tables) {
        ObjectTable last = tables.maybeTable(body, state);
        originals = last == null ? List.of() : last.objects();
        Map<BodyField, List<EncodedValue>> changed = pairUnchanged(all);
        // Kept fields go first: what they share with others must not be refilled.
        for (boolean kept : new boolean[] {true, false}) {
            for (BodyField field : changed.keySet()) {
                if (field.isIn(keep) == kept && field.isFixed()) {
                    pairThroughFinalFields(field.slot.get(saved.body()), field.slot.get(body), !kept);
                }
            }
        }
        Set<Object> present = liveObjects(changed, ~0L);
        pairHeldLocks(changed, keep, present);
        boolean searchedAll = pairUnchangedBelow(changed, keep, present);
        pairCollections();
        noteFormerObjects(all, changed, keep);
        boolean unmarked =
                last == null && all.stream().anyMatch(field -> !field.isIn(keep) && mayHoldALookalike(field));
        Object restored = codecs.ofBody(body.getClass()).scratch();
        ObjectTable table = graphs.readCopy(state, restored, body, reuse);
        tables.putTable(body, state, withKept(table, changed, keep));
        long replaced = 0;
        long renewedFields = 0;
        Set<Class<?>> staleClasses = new HashSet<>();
        Set<Class<?>> changedClasses = new HashSet<>();
        for (BodyField field : all) {
            List<EncodedValue> versions = changed.get(field);
            if (field.isIn(keep) || (versions == null && field.slot.isReference())) {
                continue;
            }
            field.slot.copy(restored, body);
            if (versions != null) {
                for (Object then : unpaired(versions.getFirst())) {
                    replaced |= field.bit;
                    staleClasses.add(then.getClass());
                    unmarked |= !searchedAll && !codecs.isMutable(then);
                }
                replaced |= losesAPart(versions.getFirst(), versions.getLast()) ? field.bit : 0;
                for (Object then : versions.getFirst().objects()) {
                    changedClasses.add(then.getClass());
                    if (rechained.contains(partners.get(then))) {
                        replaced |= field.bit;
                        staleClasses.add(then.getClass());
                    }
                    renewedFields |= renewed.contains(partners.get(then)) ? field.bit : 0;
                }
            }
        }
        renewedFields |= renewTrees(keep);
        return new Replaced(
                replaced,
                renewedFields,
                withEntries & ~keep,
                FieldTypes.mayHaveLedTo(staleClasses, all, body),
                FieldTypes.mayHaveLedTo(changedClasses, all, body),
                unmarked,
                stale::isReachedFrom,
                stale::mayIncludeHeldLock);
    }

    /** A tree fills the node of a removed key with the next one, and no comparison shows that if the key was put back. Returns the trees' fields. */
    private long renewTrees(long keep) {
        long renewedFields = 0;
        for (var tree : trees.entrySet()) {
            if ((tree.getValue() & keep) == 0 && !renewed.contains(tree.getKey())) {
                MapNodes.renew(tree.getKey());
                renewedFields |= tree.getValue();
            }
        }
        return renewedFields;
    }

    /** Chooses how each changed collection is put back, now that it is known which of its elements stay. */
    private void pairCollections() {
        fixedCollections.forEach((then, now) -> {
            if (partners.containsKey(then) || partners.containsKey(now) || QueueLocks.isHeld(now)) {
                return;
            }
            Mending mending = new Mending((CollectionCodec) codecs.of(now.getClass()), now, tokens::of);
            if (mending.isPossible(
                    then, element -> tokens.of(partners.getOrDefault(element, element)), this::isWhole)) {
                mendings.put(now, mending);
                pair(then, now, true);
            } else if (!(now instanceof Queue && JdkTypes.isConcurrent(now.getClass())) || QueueChains.canRefill(now)) {
                pair(then, now, true);
            } else if (QueueChains.canRechain(now)) {
                rechained.add(now);
                pair(then, now, true);
            }
        });
    }

    /** A copy is complete as soon as it is read, unless something in it is finished only with the whole graph. */
    private boolean isWhole(@Nullable Object then) {
        if (then == null || Tokens.isAtom(then) || partners.containsKey(then)) {
            return !refilled.contains(then);
        }
        int late = TypeCodec.SETTLES | TypeCodec.ORDERED | TypeCodec.REBUILDS | TypeCodec.RESOLVES;
        return graphs.encode(then).objects().stream()
                .noneMatch(part -> codecs.of(part.getClass()).is(late));
    }

    /** The reader offers each object that is put back in place. False leaves it to be filled afresh. */
    private boolean mend(GraphNode node) {
        if (!(node.codec() instanceof CollectionCodec)) {
            return false;
        }
        Object collection = node.value();
        if (rechained.contains(collection)) {
            QueueChains.rechain((Queue<?>) collection, node.parts());
            stale.addShifted(collection);
            return true;
        }
        Mending mending = mendings.get(collection);
        Mending.Outcome outcome = mending == null ? Mending.Outcome.FAILED : mending.mend(node.parts());
        // Only these iterators work by key or on a snapshot, and so need no old node.
        if (outcome != Mending.Outcome.EXACT
                || !JdkTypes.isConcurrent(collection.getClass())
                || collection instanceof Queue) {
            stale.addShifted(collection);
            renewed.add(collection);
        }
        return outcome != Mending.Outcome.FAILED;
    }

    private void noteFormerObjects(List<BodyField> all, Map<BodyField, List<EncodedValue>> changed, long keep) {
        all.stream()
                .filter(field -> !field.isIn(keep) && field.slot.isReference())
                .forEach(field -> stale.addFormer(field.slot.get(body)));
        changed.forEach((field, versions) -> {
            if (field.isIn(keep)) {
                return;
            }
            for (Object then : unpaired(versions.getFirst())) {
                Object original = maybeOriginal(then);
                if (original == null) {
                    stale.addUnknown(then.getClass());
                } else {
                    stale.addFormer(original);
                }
            }
        });
    }

    /** The reader has made copies for a kept field that has changed, whose saved objects still stand for their originals. */
    private @Nullable ObjectTable withKept(ObjectTable read, Map<BodyField, List<EncodedValue>> changed, long keep) {
        Object[] objects = read.objects().toArray();
        for (var field : changed.entrySet()) {
            if (!field.getKey().isIn(keep)) {
                continue;
            }
            if (originals.isEmpty()) {
                return null;
            }
            for (Object then : field.getValue().getFirst().objects()) {
                Integer number = partners.containsKey(then) ? null : saved.maybeNumber(then);
                if (number != null && number < originals.size()) {
                    objects[number] = originals.get(number);
                }
            }
        }
        return ObjectTable.of(objects);
    }

    /** What those of the changed fields lead to now. */
    private static Set<Object> liveObjects(Map<BodyField, List<EncodedValue>> changed, long fields) {
        Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
        changed.forEach((field, versions) -> {
            if (field.isIn(fields)) {
                objects.addAll(versions.getLast().objects());
            }
        });
        return objects;
    }

    /**
     * A copy of a lock is free, so one that is held stays, and is put back in place if it has changed. It even comes back
     * if it has left the state, unless it is a part with data of its own, which may have a new owner.
     */
    private void pairHeldLocks(Map<BodyField, List<EncodedValue>> changed, long keep, Set<Object> present) {
        Set<Object> kept = liveObjects(changed, keep);
        changed.forEach((field, versions) -> {
            for (Object then :
                    field.isIn(keep) ? List.of() : versions.getFirst().objects()) {
                Object original = partners.containsKey(then) ? null : maybeOriginal(then);
                if (original != null
                        && !kept.contains(original)
                        && (present.contains(original) || HeldLocks.isLock(original.getClass()))
                        && HeldLocks.includes(original)
                        && !pairIfUnchanged(then, original)) {
                    pairThroughFinalFields(then, original, true);
                }
            }
        });
    }

    private boolean pairIfUnchanged(Object then, Object now) {
        EncodedValue was = graphs.encode(then);
        EncodedValue is = graphs.encode(now);
        return is.matches(was) && pairAll(was.objects(), is.objects());
    }

    /**
     * Pairs each saved object of the changed fields with its original, if that and all below it are as they were. A mutable
     * one that has left the state may have a new owner, and is not taken back. Returns whether it has looked at all.
     */
    private boolean pairUnchangedBelow(Map<BodyField, List<EncodedValue>> changed, long keep, Set<Object> present) {
        long effort = (long) SEARCH_EFFORT * originals.size();
        for (var field : changed.entrySet()) {
            for (Object then : field.getKey().isIn(keep)
                    ? List.of()
                    : field.getValue().getFirst().objects()) {
                Object original = partners.containsKey(then) ? null : maybeOriginal(then);
                if (original == null || partners.containsKey(original)) {
                    continue;
                }
                EncodedValue was = graphs.encode(then);
                EncodedValue is = graphs.encode(original);
                if (is.matches(was)
                        && is.objects().stream().allMatch(part -> present.contains(part) || !codecs.isMutable(part))) {
                    pairAll(was.objects(), is.objects());
                }
                effort -= was.objects().size();
                if (effort < 0) {
                    return false;
                }
            }
        }
        return !originals.isEmpty();
    }

    private @Nullable Object maybeOriginal(Object then) {
        Integer number = saved.maybeNumber(then);
        Object original = number == null || number >= originals.size() ? null : originals.get(number);
        return original != null && original.getClass() == then.getClass() ? original : null;
    }

    /** Whether the live object only looks like the saved one, as the new generation of a barrier does. */
    private boolean isLookalike(Object then, Object now) {
        Object original = maybeOriginal(then);
        return original != null && original != now && countsByIdentity(now);
    }

    private boolean mayHoldALookalike(BodyField field) {
        Object value = field.slot.isReference() && !field.isFixed() ? field.slot.get(saved.body()) : null;
        return value != null && saved.maybeNumber(value) != null && countsByIdentity(value);
    }

    private boolean countsByIdentity(Object value) {
        return countsByIdentity(codecs, value);
    }

    /** A value of the JDK's that cannot change keeps only its equality, and so does one that is resolved. */
    static boolean countsByIdentity(CodecRegistry codecs, Object value) {
        TypeCodec of = codecs.of(value.getClass());
        return !of.is(TypeCodec.RESOLVES) && (codecs.isMutable(value) || !of.isJdkObject());
    }

    /** Whether a mutable object leaves the field, be it dropped or put back in another. */
    private boolean losesAPart(EncodedValue then, EncodedValue now) {
        Set<Object> saves = Collections.newSetFromMap(new IdentityHashMap<>());
        saves.addAll(then.objects());
        return now.objects().stream().anyMatch(part -> codecs.isMutable(part) && !saves.contains(partners.get(part)));
    }

    private List<Object> unpaired(EncodedValue value) {
        return value.objects().stream()
                .filter(object ->
                        !partners.containsKey(object) && (codecs.isMutable(object) || countsByIdentity(object)))
                .toList();
    }

    /** Pairs the objects of each reference field that is as it was. Returns the others, with their values then and now. */
    private Map<BodyField, List<EncodedValue>> pairUnchanged(List<BodyField> all) {
        Map<BodyField, List<EncodedValue>> changed = new LinkedHashMap<>();
        for (BodyField field : all) {
            if (field.slot.isReference()) {
                EncodedValue then = graphs.encode(field.slot.get(saved.body()));
                EncodedValue now = graphs.encode(field.slot.get(body));
                for (Object part : now.objects()) {
                    if (part instanceof TreeMap<?, ?> tree) {
                        trees.merge(tree, field.bit, (some, more) -> some | more);
                    } else if (part instanceof HashMap
                            || (part instanceof Hashtable && !(part instanceof Properties))) {
                        withEntries |= field.bit;
                    }
                }
                if (!now.matches(then) || !pairAll(then.objects(), now.objects())) {
                    changed.put(field, List.of(then, now));
                }
            }
        }
        return changed;
    }

    /** Pairs none if one has another partner, or is not its original: then what the fields share has changed. Nor if a key has been hashed anew. */
    private boolean pairAll(List<Object> then, List<Object> now) {
        for (int i = 0; i < then.size(); i++) {
            if (partners.getOrDefault(then.get(i), now.get(i)) != now.get(i)
                    || partners.getOrDefault(now.get(i), then.get(i)) != then.get(i)
                    || isLookalike(then.get(i), now.get(i))
                    || (codecs.of(now.get(i).getClass()) instanceof CollectionCodec table
                            && !table.hashAlike(then.get(i), now.get(i)))) {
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
            if (refill && of.is(TypeCodec.REFILLABLE) && of instanceof CollectionCodec) {
                if (!pairIfUnchanged(then, now)) {
                    fixedCollections.put(then, now);
                }
            } else if (!refill || of.is(TypeCodec.REFILLABLE)) {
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
        var _ = refill ? refilled.add(then) : refilled.remove(then);
        Integer number = saved.maybeNumber(then);
        if (number != null) {
            reuse.put(number, now, refill);
        }
    }
}
