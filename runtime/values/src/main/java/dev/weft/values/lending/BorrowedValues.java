package dev.weft.values.lending;

import dev.weft.RefusedError;
import dev.weft.jdk.JdkAccess;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.jdk.JdkTypes;
import dev.weft.values.lending.Shadow.Entry;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.IdentityIndex;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.values.registry.OpaqueValue;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.ConcurrentModificationException;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The copies that a call has got of {@link LentValues}, which describes the bytes. For one thread. */
public final class BorrowedValues {
    private final GraphCodec graphs;
    private final CodecRegistry codecs;
    private final @Nullable Object[] values;

    /** All objects of the request, lent or not, by their numbers. */
    private final List<Object> received;

    private final List<Object> kept = new ArrayList<>();
    private Shadow shadow;
    private IdentityIndex changed = new IdentityIndex();

    /** The objects that have fields which the lender's version of their class lacks. */
    private final IdentityIndex withDefaults = new IdentityIndex();

    /** The objects from which all lent ones are reached. */
    private final IdentityIndex lent = new IdentityIndex();

    private @Nullable StoreWatch stores;

    /** Whether the callee has changed its ordinary arguments, and the callbacks nothing. The call then ends as any that copies. */
    private boolean endsAsACopy;

    /** The numbers of the objects that were stored into, and are as they were. */
    private final List<Integer> rewritten = new ArrayList<>();

    /** The names of the shared monitors that the call has taken. */
    private final Set<Long> sharedLocks = new HashSet<>();

    private @Nullable In address;

    private final BitSet notes = new BitSet();

    /** The objects that the call has made, and that an exchange has added to the loan. */
    private final IdentityIndex attached = new IdentityIndex();

    private boolean hasGivenBack;

    /** Whether these are the originals, whose changes go to the borrower. No other thread relies on a lock of its copies. */
    private boolean isLenders;

    /** The name under which the copies wait for the lender's word, or 0 if none may outlast the call. */
    private long keptAs;

    /** False once a change has been found that only the end of the loan can give back or refuse. */
    private boolean canExchange = true;

    /** What an exchange has thrown. The two sides may disagree since, so nothing more goes back. */
    private @Nullable Throwable failure;

    /** For the lender, whose originals stand where the copies do when it writes their changes. */
    BorrowedValues(GraphCodec graphs, CodecRegistry codecs, Shadow shadow, List<Object> numbered) {
        this.graphs = graphs;
        this.codecs = codecs;
        this.shadow = shadow;
        this.received = numbered;
        this.values = TypeCodec.NO_PARTS;
        this.isLenders = true;
    }

    public BorrowedValues(GraphCodec graphs, CodecRegistry codecs, In in) {
        this.graphs = graphs;
        this.codecs = codecs;
        GraphCodec.Numbered read = graphs.readNumbered(in);
        values = read.values();
        received = new ArrayList<>(read.table().objects());
        read.withDefaults().forEach(withDefaults::numberOrAdd);
        for (int left = in.count(); left > 0; left--) {
            kept.add(received.get(in.count()));
        }
        while (in.remaining() > 0) {
            int number = in.count();
            if (number < received.size()) {
                lent.numberOrAdd(received.get(number));
            } else if (number > received.size()) {
                notes.set(number - received.size() - 1);
            } else {
                address = new In(in.bytes());
            }
        }
        shadow = new Shadow(graphs, codecs, lent.items());
        // Two versions of a class number their objects alike only in the request.
        canExchange = withDefaults.size() == 0;
        received.forEach(LockWatch::prepare);
    }

    public @Nullable Object[] values() {
        return values;
    }

    public CallNotes notes() {
        return CallNotes.of(notes);
    }

    /** The lambdas and inner objects among the borrowed values. */
    public List<Object> innerObjects() {
        return shadow.innerObjects();
    }

    /** The borrowed objects whose originals are only a kept callback's copies, so that they may not be changed. */
    public List<Object> keptCopies() {
        return kept;
    }

    /** Comes before the call runs. */
    public void watchStores(StoreWatch.Source source) {
        List<Object> arguments = new ArrayList<>();
        Reachable.walk(values, one -> {
            if (lent.find(one) < 0 && shadow.maybeEntry(one) != null) {
                arguments.add(one);
            }
            return lent.find(one) < 0;
        });
        stores = source.watch(shadow.changeable(), arguments, shadow.innerObjects());
    }

    /** The result is kept open while the call runs. */
    public LockWatch watchLocks() {
        return new LockWatch(sharedLocks::add);
    }

    // Exchanges

    /** Where the lender takes requests, if it does. Ask only once. */
    public @Nullable In maybeAddress() {
        return stores != null ? address : null;
    }

    Shadow shadow() {
        return shadow;
    }

    /** About how many parts an exchange looks at. */
    public long size() {
        return shadow.size() + received.size();
    }

    /** Whether it stands for one of the lender's objects. */
    public boolean includes(Object copy) {
        return shadow.maybeEntry(copy) != null && attached.find(copy) < 0;
    }

    public boolean mayHaveNewChanges() {
        return canExchange && stores != null && stores.hasNewStores();
    }

    /** Whether the last look has found no change that is yet to go back, and nothing has been stored since. */
    public boolean isInStep() {
        return canExchange && !endsAsACopy && changed.size() == 0 && rewritten.isEmpty() && !mayHaveNewChanges();
    }

    /** The copies are as their originals, so only the monitors that the thread still holds can guard a later change. */
    public void forgetLocksBut(List<Long> held) {
        sharedLocks.retainAll(held);
    }

    /** The call is to end with this unchecked throwable. */
    public void fail(Throwable thrown) {
        failure = thrown;
        canExchange = false;
    }

    /** Null if there are none, or they cannot go yet. Otherwise the result is run once the other side has taken them. */
    public @Nullable Runnable maybeWriteChangesSoFar(Out out, String callName) {
        if (stores != null) {
            stores.forgetNewStores();
        }
        try {
            // This comes first, so that a task's change in between shows as one later.
            Shadow next = shadow.renewed();
            if (!compare(callName)) {
                return null;
            }
            Written written = write(out, null, callName);
            canExchange = written.objects().allMatch(this::canJoin);
            return canExchange ? () -> exchanged(next, written) : null;
        } catch (RefusedError | ConcurrentModificationException _) {
            canExchange = false;
            return null;
        }
    }

    /** Whether a later change to this object of an exchange could follow it. */
    private boolean canJoin(Object object) {
        TypeCodec codec = codecs.of(object.getClass());
        if (object instanceof OpaqueValue || codec.forValue(object) != codec) {
            return false;
        }
        return isLenders
                || changed.find(object) >= 0
                || isPlainAtomic(object)
                || (!codec.is(TypeCodec.HOOKED | TypeCodec.RESOLVES | TypeCodec.INNER)
                        && codec.is(TypeCodec.IMMUTABLE | TypeCodec.REFILLABLE)
                        && !JdkTypes.isConcurrent(object.getClass())); // a wrapper guards what is inside it
    }

    /** It has one field, which goes back by compare-and-set. So the borrower may go on changing one that it has made. */
    private static boolean isPlainAtomic(Object object) {
        Class<?> type = object.getClass();
        return type == AtomicInteger.class || type == AtomicLong.class || type == AtomicBoolean.class;
    }

    private void exchanged(Shadow next, Written written) {
        int known = received.size();
        LentValues.addNew(received, written.numbered, written.secondNumbers);
        received.subList(known, received.size()).forEach(attached::numberOrAdd);
        for (int i = 0; i < known; i++) {
            if (shadow.maybeEntry(received.get(i)) == null && attached.find(received.get(i)) >= 0) {
                received.set(i, new Object()); // an ordinary argument that has joined goes by its new number
            }
        }
        shadow = next;
        hasGivenBack = true;
        settle();
    }

    /** Gives the copies the changes that {@link LentValues#writeChanges} has written. */
    public void takeChanges(In in, LentValues.Lender copies) {
        LentValues reader = new LentValues(graphs, codecs, shadow, received);
        try {
            reader.takeChanges(in, copies);
        } catch (RefusedError | RuntimeException e) {
            fail(e);
            return;
        }
        shadow = reader.shadow();
        reader.withDefaults().forEach(withDefaults::numberOrAdd);
        canExchange &= withDefaults.size() == 0;
        settle();
    }

    private void settle() {
        changed = new IdentityIndex();
        rewritten.clear();
        received.forEach(LockWatch::prepare);
        if (stores != null) {
            stores.settled(shadow.changeable());
        }
    }

    // The end of the loan

    /**
     * The changeable copies that the call has got as its arguments, by their numbers, with nulls for all other objects. The reply will
     * say that they may be kept under this name. From now on, a store into one counts as late.
     */
    public List<@Nullable Object> keepArguments(long name, Predicate<Object> isCallback) {
        List<@Nullable Object> arguments = new ArrayList<>(received);
        IdentityIndex wanted = new IdentityIndex();
        IdentityIndex ofCallbacks = new IdentityIndex();
        for (Entry entry : shadow.entries()) {
            Entry holder = entry.holder();
            if (holder == null ? isCallback.test(entry.object()) : ofCallbacks.find(holder.object()) >= 0) {
                ofCallbacks.numberOrAdd(entry.object());
            } else if (!entry.codec().is(TypeCodec.IMMUTABLE) && attached.find(entry.object()) < 0) {
                wanted.numberOrAdd(entry.object());
            }
        }
        if (wanted.size() == 0 || stores == null) {
            return List.of();
        }
        keptAs = name;
        stores.end();
        arguments.replaceAll(one -> one != null && wanted.find(one) >= 0 ? one : null);
        return arguments;
    }

    /** Returns whether the reply has more to tell than the outcome, and refuses a change that cannot go back. */
    public boolean findChanges(String callName) {
        return compare(callName) || attached.size() > 0 || keptAs != 0;
    }

    /** Whether the call has stored into any copy since the last exchange. */
    private boolean compare(String callName) {
        if (failure != null) {
            throw JdkAccess.unchecked(failure);
        }
        changed = new IdentityIndex();
        rewritten.clear();
        endsAsACopy = false;
        StoreWatch watch = stores;
        List<Entry> different = shadow.entries().stream()
                .filter(entry ->
                        shadow.hasChanged(entry) || StaleCaches.hasDataInPlaceOfACache(entry, shadow, codecs, watch))
                .toList();
        for (int i = 0; watch != null && i < received.size(); i++) {
            if (watch.isStoredInto(received.get(i)) && !watch.isChangedOnlyByCallee(received.get(i))) {
                rewritten.add(i);
            }
        }
        if (!different.isEmpty()) {
            endsAsACopy = watch != null
                    && !hasGivenBack
                    && rewritten.isEmpty()
                    && different.stream().map(Entry::object).allMatch(watch::isChangedOnlyByCallee);
            if (!endsAsACopy) {
                addChanges(different, callName);
                rewritten.removeIf(number -> changed.find(received.get(number)) >= 0);
            }
        }
        return changed.size() > 0 || !rewritten.isEmpty();
    }

    private void addChanges(List<Entry> different, String callName) {
        IdentityIndex numbered = new IdentityIndex();
        received.forEach(numbered::numberOrAdd);
        Predicate<Object> lacksOriginal = object -> numbered.find(object) < 0;
        List<Entry> due = new ArrayList<>();
        List<Object> withoutOriginals = new ArrayList<>();
        for (Entry entry : different) {
            if (lacksOriginal.test(entry.object())) {
                refuseIf(maybeObstacleInside(entry, numbered), entry, callName);
                withoutOriginals.add(entry.object());
            } else {
                due.add(entry);
            }
        }
        if (!withoutOriginals.isEmpty()) {
            // An added field's default was made here. It goes back as a new value of that field.
            shadow.holdersOf(withoutOriginals, lacksOriginal).stream()
                    .filter(holder -> withDefaults.find(holder.object()) >= 0)
                    .forEach(due::add);
        }
        Map<Object, String> guarded = Guards.reasons(shadow, codecs, attached, !isLenders);
        for (Entry entry : due) {
            refuseIf(maybeObstacle(entry, guarded), entry, callName);
            changed.numberOrAdd(entry.object());
        }
    }

    private void refuseIf(@Nullable String obstacle, Entry entry, String callName) {
        if (obstacle != null) {
            throw new RefusedError("A callback in " + callName + " changed "
                    + shadow.describe(entry, entry.object())
                    + ", and that change cannot reach the original: " + obstacle + ". Leave it as it is and"
                    + " return a new value, or keep it in a shared object and change it in a method of that.");
        }
    }

    private @Nullable String maybeObstacle(Entry entry, Map<Object, String> guarded) {
        Class<?> type = entry.object().getClass();
        // A synchronized wrapper or an atomic array guards the plain collection or array inside it.
        Entry holder = entry.holder();
        Class<?> guard = holder != null
                        && holder.codec() instanceof ObjectCodec
                        && !(holder.object() instanceof AtomicReference)
                        && JdkTypes.isConcurrent(holder.object().getClass())
                ? holder.object().getClass()
                : type;
        boolean isOwnAtomic = isPlainAtomic(entry.object()) && attached.find(entry.object()) >= 0;
        if (JdkTypes.isConcurrent(guard) && !(entry.object() instanceof Iterator) && !isOwnAtomic && !isLenders) {
            return "other threads may be using a " + guard.getTypeName() + " at the same time";
        }
        if (guarded.containsKey(entry.object())) {
            return guarded.get(entry.object());
        }
        // The entry has another codec than its class if it carries the fields of another version.
        if (entry.codec().is(TypeCodec.REFILLABLE) || codecs.of(type).is(TypeCodec.REFILLABLE)) {
            return null;
        }
        return "a " + type.getTypeName() + " cannot be filled again in place";
    }

    /** For an object that was not in the request. One inside a constant is this process's own, as any static is. */
    private static @Nullable String maybeObstacleInside(Entry entry, IdentityIndex numbered) {
        Entry holder = entry.holder();
        while (holder != null && numbered.find(holder.object()) < 0) {
            holder = holder.holder();
        }
        return holder != null && holder.codec().is(TypeCodec.HOOKED)
                ? "the readResolve or readObject of "
                        + holder.object().getClass().getTypeName() + " has replaced it"
                : null;
    }

    /** Writes the outcome and the objects that {@link #findChanges} found. All other lent objects go by their numbers. */
    public void giveBack(Out out, @Nullable Object outcome, String what) {
        Written written = write(out, outcome, what);
        IdentityIndex inReply = new IdentityIndex();
        written.objects().forEach(inReply::numberOrAdd);
        List<Object> suspects = new ArrayList<>(attached.items());
        if (outcome != null && notes().guardsResult()) {
            inReply.items().stream().filter(one -> changed.find(one) < 0).forEach(suspects::add);
        } else if (changed.size() > 0) {
            suspects.addAll(attachedAmong(inReply));
        }
        List<Object> collected = stores == null || suspects.isEmpty() ? List.of() : stores.stayingBehind(suspects);
        out.varint(collected.size());
        if (!collected.isEmpty()) {
            IdentityIndex known = new IdentityIndex();
            received.forEach(one -> known.numberOrAdd(known.find(one) < 0 ? one : new Object()));
            for (Object part : collected) {
                out.varint(attached.find(part) >= 0 ? known.find(part) : (long) received.size() + inReply.find(part));
            }
        }
        out.i64(keptAs);
    }

    /** @param numbered all objects of the loan and of the reply, from {@code first} on */
    private record Written(List<Object> numbered, int first, BitSet secondNumbers) {
        Stream<Object> objects() {
            return numbered.stream().skip(first);
        }
    }

    private Written write(Out out, @Nullable Object outcome, String what) {
        @Nullable Object[] roots = new Object[1 + changed.size()];
        roots[0] = outcome;
        int[] numbersInRequest = new int[changed.size()];
        List<@Nullable Object> unchanged = new ArrayList<>(received);
        for (int i = 0; i < received.size(); i++) {
            int change = changed.find(received.get(i));
            if (change >= 0) {
                roots[1 + change] = received.get(i);
                numbersInRequest[change] = i;
            }
            if (endsAsACopy || change >= 0 || shadow.maybeEntry(received.get(i)) == null) {
                unchanged.set(i, null);
            }
        }
        Out graph = new Out();
        List<Object> written = graphs.writeAfter(unchanged, graph, roots, what).objects();
        out.varint(written.size()).varint(changed.size());
        IdentityIndex numbersInReply = new IdentityIndex();
        written.subList(received.size(), written.size()).forEach(numbersInReply::numberOrAdd);
        BitSet secondNumbers = new BitSet();
        for (int change = 0; change < changed.size(); change++) {
            int number = received.size() + numbersInReply.find(received.get(numbersInRequest[change]));
            secondNumbers.set(number);
            out.varint(numbersInRequest[change]).varint(number);
        }
        out.varint(changed.size() == 0 ? 0 : sharedLocks.size());
        if (changed.size() > 0) {
            sharedLocks.forEach(out::i64);
        }
        out.raw(graph.array(), 0, graph.size());
        out.varint(rewritten.size());
        rewritten.forEach(number -> out.varint(number));
        return new Written(written, received.size(), secondNumbers);
    }

    /** The new objects that the changed ones lead to. What only the outcome has is a result, and so a copy as any is. */
    private List<Object> attachedAmong(IdentityIndex inReply) {
        List<Object> attached = new ArrayList<>();
        Reachable.walk(changed.toArray(), one -> {
            if (shadow.maybeEntry(one) != null) {
                return changed.find(one) >= 0;
            }
            if (inReply.find(one) >= 0) {
                return attached.add(one);
            }
            // The tables and nodes of the JDK's collections have no numbers.
            return one.getClass().isArray() || one.getClass().getPackageName().startsWith("java.util");
        });
        return attached;
    }
}
