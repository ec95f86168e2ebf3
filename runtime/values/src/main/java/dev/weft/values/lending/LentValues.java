package dev.weft.values.lending;

import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.Reuse;
import dev.weft.values.jdk.JdkTypes;
import dev.weft.values.jdk.MapNodes;
import dev.weft.values.lending.Shadow.Entry;
import dev.weft.values.reflect.IdentityIndex;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.values.registry.OpaqueValue;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The caller's side of a call whose changes to some values come back. {@link BorrowedValues} is the other side.
 *
 * <p>The request is a graph, the count and the numbers of the objects that are a kept callback's copies, and then the numbers of
 * the objects from which all lent ones are reached. The reply has the count of its
 * objects, the count of the changed ones, each one's numbers in the request and in the reply, the count and the names of
 * the shared monitors that the callback has taken, and a graph. That graph's numbers
 * go on from the request's, and its roots are the outcome and the changed objects. Then come the count and the
 * numbers of the objects that the callback has stored into and left as they were, and those of the objects that are
 * collected copies: the callback has put them into a lent value, and their originals stay behind. The reply ends with the name
 * under which the borrower may have kept its arguments, or 0.
 *
 * <p>{@link CallNotes} may follow the lent objects' numbers. They are counted from one above the count of objects.
 * The request may then end with the count of its objects, and an address. The borrower can then <em>exchange</em> changes
 * in either direction while the call runs. They have the form of a reply up to its collected copies, and their new objects join the loan under the next numbers.
 */
public final class LentValues {
    /** What the layer that keeps shared objects has to say and do when originals change. */
    public interface Lender {
        /** Names the call in errors. */
        String callName();

        /** The shared object that has the original in its state, if the thread has come back into that during the call. */
        default @Nullable Object maybeReenteredOwner(Object original) {
            return null;
        }

        /** The shared object that has the original in its state, if its monitor is among those, and the thread lacks that now. */
        default @Nullable Object maybeUnlockedOwner(Object original, Set<Long> lockedMeanwhile) {
            return null;
        }

        /** Keeps the threads that have taken those monitors since from overwriting the changes. The result is run once those are stored. */
        default Runnable storingAfterRelease(List<Object> originals, Set<Long> lockedMeanwhile) {
            return () -> {};
        }

        /** Runs the action, which changes those objects, so that they are saved and undone as after any other write. */
        void change(List<Object> originals, Runnable action);

        /** The callback has stored what this original holds already. That may be borrowed in its turn. */
        default void storedAgain(Object original) {}

        /** These collected copies have come back. The test tells all the objects of the request and the reply. */
        default void collected(List<Object> copies, Predicate<Object> hasTravelled) {}

        /** The borrower's copies of these objects may outlast the call. It knows them by this name, and by their places here. */
        default void kept(long name, List<Object> originals) {}
    }

    /** Why a kept callback may not make a change, and what to do instead. */
    public static final String KEPT =
            "the callback has been kept or returned, so what it has captured is only a copy. Reach the value"
                    + " through a field of its shared object, or keep the callback's own data in a field of a new inner object";

    private static final String CHANGED_MEANWHILE =
            "other code changed the original meanwhile. Give each thread a value"
                    + " of its own, or keep it in a shared object and change it in a method of that";

    private final GraphCodec graphs;
    private final CodecRegistry codecs;
    private Shadow shadow;

    /** All objects of the request, lent or not, by their numbers. */
    private final List<Object> sent;

    /** The lent objects that are themselves copies, which a kept callback has captured. */
    private final IdentityIndex kept = new IdentityIndex();

    /** The names of the shared monitors that the callback has taken. */
    private final Set<Long> lockedMeanwhile = new HashSet<>();

    /** Whether an exchange has changed originals. */
    private boolean hasStored;

    private boolean guardsResult;

    /** The objects of the last exchange that have been given defaults for fields which the other side's version lacks. */
    private List<Object> withDefaults = List.of();

    /** The list grows with each exchange. */
    LentValues(GraphCodec graphs, CodecRegistry codecs, Shadow shadow, List<Object> sent) {
        this.codecs = codecs;
        this.graphs = graphs;
        this.shadow = shadow;
        this.sent = sent;
    }

    /** See {@code Values.lend}. */
    public static @Nullable LentValues maybeWrite(
            GraphCodec graphs,
            CodecRegistry codecs,
            Out out,
            @Nullable Object[] values,
            List<? extends @Nullable Object> lent,
            boolean mayComeBack,
            @Nullable CallNotes notes,
            String what) {
        for (int start = out.size(); ; out.truncate(start), Thread.yield()) {
            Refill.Moment before = Refill.now();
            try {
                // The shadow comes first, so that another thread's change between the two passes shows as one.
                Shadow shadow = new Shadow(graphs, codecs, lent);
                if (notes == null
                        && !shadow.canChange()
                        && (mayComeBack ? shadow.entries().isEmpty() : !shadow.mayChangeElsewhere())) {
                    return null;
                }
                List<Object> sent =
                        graphs.writeAfter(List.of(), out, values, what).objects();
                if (!before.overlaps(shadow)) {
                    LentValues loan = new LentValues(graphs, codecs, shadow, new ArrayList<>(sent));
                    loan.guardsResult = notes != null && notes.guardsResult();
                    loan.writeKept(out);
                    for (int i = 0; i < sent.size(); i++) {
                        Entry entry = shadow.maybeEntry(sent.get(i));
                        if (entry != null && entry.holder() == null) {
                            out.varint(i);
                        }
                    }
                    for (int note : notes == null ? new int[0] : notes.numbers()) {
                        out.varint(sent.size() + 1L + note);
                    }
                    return loan;
                }
            } catch (ConcurrentModificationException e) {
                if (!before.overlaps(null)) {
                    throw e;
                }
            }
        }
    }

    private void writeKept(Out out) {
        Predicate<Object> isKept = codecs.capturedCopies().keptCopies(shadow.innerObjects());
        List<Integer> numbers = new ArrayList<>();
        for (int i = 0; i < sent.size(); i++) {
            if (isKept.test(sent.get(i)) && shadow.maybeEntry(sent.get(i)) != null) {
                kept.numberOrAdd(sent.get(i));
                numbers.add(i);
            }
        }
        out.varint(numbers.size());
        numbers.forEach(number -> out.varint(number));
    }

    /** Comes at the end of the request, if an address follows. */
    public void beginAddress(Out out) {
        out.varint(sent.size());
    }

    Shadow shadow() {
        return shadow;
    }

    List<Object> withDefaults() {
        return withDefaults;
    }

    /** See {@link CallNotes}. */
    public boolean guardsResult() {
        return guardsResult;
    }

    /** False if no lent value can change in this version of its class. */
    public boolean canChange() {
        return shadow.canChange();
    }

    /** The lambdas and inner objects among the lent values. */
    public List<Object> innerObjects() {
        return shadow.innerObjects();
    }

    /** The lent objects that can change. */
    public List<Object> changeable() {
        return shadow.changeable();
    }

    /**
     * Reads the reply, fills the changed originals again, and returns the outcome.
     *
     * @throws IllegalStateException if other code may have used one of those meanwhile. Its message says what has been stored.
     */
    public @Nullable Object takeBack(In in, Lender lender) {
        return take(in, lender, false);
    }

    /** As {@link #takeBack}, for changes that come while the loan goes on. */
    public void takeChanges(In in, Lender lender) {
        var _ = take(in, lender, true);
        hasStored = true;
    }

    /** Writes what has become of the originals for the borrower's copies, which must then take it. */
    public Exchange writeChanges(Out out, String callName) {
        BorrowedValues writer = new BorrowedValues(graphs, codecs, shadow, sent);
        Runnable whenTaken = writer.maybeWriteChangesSoFar(out, callName);
        if (whenTaken == null) {
            return writer.isInStep() ? Exchange.NEEDLESS : Exchange.IMPOSSIBLE;
        }
        whenTaken.run();
        shadow = writer.shadow();
        return Exchange.WRITTEN;
    }

    /** What {@link #writeChanges} has done. */
    public enum Exchange {
        WRITTEN,
        NEEDLESS,
        IMPOSSIBLE
    }

    private @Nullable Object take(In in, Lender lender, boolean goesOn) {
        IdentityHashMap<Object, Patch> patches = new IdentityHashMap<>();
        Reuse reuse = new Reuse(
                in.count(),
                (node, reader) ->
                        Objects.requireNonNull(patches.get(node.value())).apply(node, reader));
        List<Object> changed = new ArrayList<>();
        BitSet secondNumbers = new BitSet();
        for (int left = in.count(); left > 0; left--) {
            changed.add(sent.get(in.count()));
            int number = in.count();
            secondNumbers.set(number);
            reuse.put(number, changed.getLast(), true);
        }
        lockedMeanwhile.clear();
        for (int left = in.count(); left > 0; left--) {
            lockedMeanwhile.add(in.i64());
        }
        lockedMeanwhile.forEach(LockWatch::lockingShared); // the originals may be borrowed in their turn
        // Copies are read first, so that a reply which cannot be read leaves no original half filled.
        int start = in.position();
        BitSet opaque = new BitSet();
        for (int i = 0; i < changed.size(); i++) {
            opaque.set(i + 1, changed.get(i) instanceof OpaqueValue);
        }
        GraphCodec.Numbered copies = graphs.readAfter(sent, opaque, null, in);
        @Nullable Object[] roots = copies.values();
        for (int left = in.count(); left > 0; left--) {
            requireAsLent(sent.get(in.count()), lender);
        }
        List<Integer> collected = new ArrayList<>();
        for (int left = goesOn ? 0 : in.count(); left > 0; left--) {
            collected.add(in.count());
        }
        long keptAs = goesOn ? 0 : in.i64();
        if (keptAs != 0) {
            lender.kept(keptAs, sent);
        }
        if (changed.isEmpty()) {
            reportCollected(collected, copies.table().objects(), lender);
            return roots[0];
        }
        in.rewind(start);
        Runnable stored = lender.storingAfterRelease(changed, lockedMeanwhile);
        try (Refill refill = new Refill(changed)) {
            for (int i = 0; i < changed.size(); i++) {
                Entry entry = shadow.maybeEntry(changed.get(i));
                if (entry != null) {
                    patches.put(
                            entry.object(),
                            new Patch(
                                    shadow,
                                    entry,
                                    roots[i + 1],
                                    codecs.of(entry.object().getClass())));
                }
                requireUnused(changed.get(i), roots[i + 1], refill, lender);
            }
            lender.change(changed.stream().map(this::carrierOf).toList(), () -> {
                StaleCaches.clearAbove(changed, shadow, codecs);
                GraphCodec.Numbered read = graphs.readAfter(sent, opaque, reuse, in);
                roots[0] = read.values()[0];
                patches.values().forEach(Patch::finish);
                reportCollected(collected, read.table().objects(), lender);
                if (goesOn) {
                    addNew(sent, read.table().objects(), secondNumbers);
                    withDefaults = List.copyOf(read.withDefaults());
                }
            });
        } finally {
            stored.run();
        }
        IdentityHashMap<Object, Shadow.Image> images = finish(patches, lender);
        if (goesOn) {
            patches.forEach((original, patch) -> images.putIfAbsent(original, patch.image()));
            shadow = shadow.renewedBy(images);
        }
        return roots[0];
    }

    /** Both sides add the new objects of an exchange so. A changed object has a second number in it, and is not new. */
    static void addNew(List<Object> known, List<Object> ofExchange, BitSet secondNumbers) {
        known.addAll(IntStream.range(known.size(), ofExchange.size())
                .filter(number -> !secondNumbers.get(number))
                .mapToObj(ofExchange::get)
                .toList());
    }

    private static void reportCollected(List<Integer> numbers, List<Object> objects, Lender lender) {
        if (!numbers.isEmpty()) {
            IdentityIndex travelled = new IdentityIndex();
            objects.forEach(travelled::numberOrAdd);
            lender.collected(numbers.stream().map(objects::get).toList(), one -> travelled.find(one) >= 0);
        }
    }

    /** The original itself, or for an opaque one the object that carries it. No field leads from that to the value. */
    private Object carrierOf(Object original) {
        Entry entry = shadow.maybeEntry(original);
        while (entry != null && entry.object() instanceof OpaqueValue) {
            entry = entry.holder();
        }
        return entry == null ? original : entry.object();
    }

    /** A store that has left the copy as it was is right only if it would leave the original so too. */
    private void requireAsLent(Object original, Lender lender) {
        Entry entry = shadow.maybeEntry(original);
        if (entry != null && differsNow(entry)) {
            Object owner = lender.maybeReenteredOwner(original);
            throw conflict(
                    shadow.describe(entry, original), owner == null ? CHANGED_MEANWHILE : reentered(owner), lender);
        }
        lender.storedAgain(original);
    }

    private boolean differsNow(Entry entry) {
        try {
            return shadow.hasChanged(entry);
        } catch (ConcurrentModificationException _) {
            return true;
        }
    }

    /** Mends the tables whose keys have changed, and then reports what could be seen only while storing. Returns those tables. */
    private IdentityHashMap<Object, Shadow.Image> finish(IdentityHashMap<Object, Patch> patches, Lender lender) {
        IdentityHashMap<Object, Shadow.Image> rehashed = new IdentityHashMap<>();
        String problem = null;
        for (Entry entry : shadow.entries()) {
            Patch patch = patches.get(entry.object());
            if (!rehashIfNeeded(entry, patch, lender, rehashed)) {
                problem = "a key of " + Shadow.locate(entry) + ", which no longer finds it. Put in a new key instead";
            } else if (patch != null && patch.hasCollided()) {
                problem = shadow.describe(entry, entry.object()) + ", but " + CHANGED_MEANWHILE;
            }
        }
        if (problem != null) {
            throw new IllegalStateException("A callback in " + lender.callName() + " changed " + problem
                    + ". Its other changes have been stored.");
        }
        return rehashed;
    }

    private void requireUnused(Object original, @Nullable Object copy, Refill refill, Lender lender) {
        Entry entry = shadow.maybeEntry(original);
        boolean isAlike = copy != null
                && (copy instanceof OpaqueValue) == (original instanceof OpaqueValue)
                && (copy.getClass() == original.getClass()
                        || (entry != null && entry.codec().isJdkObject()));
        Object owner = lender.maybeReenteredOwner(original);
        Object unlocked = lender.maybeUnlockedOwner(original, lockedMeanwhile);
        String reason;
        if (!isAlike) {
            reason = "that is copied as an object of another class. Return the new value instead";
        } else if (kept.find(original) >= 0) {
            reason = KEPT;
        } else if (owner != null) {
            reason = reentered(owner);
        } else if (unlocked != null) {
            reason = "that is in the state of " + unlocked + ", whose monitor it released before the change could be"
                    + " stored. Hold the monitor around the whole call";
        } else if (entry == null || refill.isTaken(original) || shadow.hasChanged(entry)) {
            reason = CHANGED_MEANWHILE;
        } else {
            return;
        }
        String change = entry != null && copy != null && isAlike
                ? shadow.describe(entry, copy)
                : "a " + original.getClass().getTypeName();
        throw conflict(change, reason, lender);
    }

    private static String reentered(Object owner) {
        return "that is in the state of " + owner + ", which the thread entered again meanwhile. Make the change"
                + " in a method of that object";
    }

    private IllegalStateException conflict(String change, String reason, Lender lender) {
        return new IllegalStateException("A callback in " + lender.callName() + " changed " + change + ", but " + reason
                + ". Its arguments and captured values are as they were"
                + (hasStored ? " at its last call or signal" : "") + ", and its other writes stay.");
    }

    /**
     * A callback that takes a key out, changes it and puts it back may leave the keys looking as they did. Returns false if the
     * collection misses a key, and cannot be filled again.
     */
    private boolean rehashIfNeeded(
            Entry entry, @Nullable Patch patch, Lender lender, IdentityHashMap<Object, Shadow.Image> rehashed) {
        @Nullable Object[] parts = patch == null ? entry.parts() : patch.maybeNewParts();
        if (parts == null || !shadow.mayLoseKeys(entry)) {
            return true;
        }
        TypeCodec codec = entry.codec();
        Object table = entry.object();
        Collection<?> keys = table instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) table;
        if (keys.containsAll(new ArrayList<>(keys)) || (patch == null && shadow.hasChanged(entry))) {
            return true;
        }
        if (!codec.is(TypeCodec.REFILLABLE) || JdkTypes.isConcurrent(table.getClass())) {
            return codec.is(TypeCodec.IMMUTABLE); // no key can have been taken out of that, so Java misses it too
        }
        rehashed.put(table, new Shadow.Image(table, null));
        GraphNode node = new GraphNode(codec);
        node.reset(codec, table, parts);
        try (var _ = new Refill(List.of(table))) {
            lender.change(List.of(table), () -> {
                Runnable givingNodesBack = MapNodes.keeping(table, shadow::tokenOf);
                codec.settle(node);
                if (!codec.isIntact(node, false)) {
                    codec.keepAll(node, true);
                }
                givingNodesBack.run();
            });
        }
        return true;
    }
}
