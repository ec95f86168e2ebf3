package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.objects.shared.Admission;
import dev.weft.objects.shared.FieldMarks;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Operation;
import dev.weft.thread.api.Moving;
import dev.weft.thread.base.Retention;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.SavedLocals;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.values.Values;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.reflect.Fields;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Packs the frames of an object that goes home, and makes them anew there. Each is in the form of {@link FrameBytes}, with these extras:
 *
 * <pre>
 * callee     the ID of the method that it has called, or 0 if it waits
 * has read   whether it has read a field outside a synchronized method
 * shared     1 + the index of its values among those that go with the state, or 0 if it has its own
 * variables  see {@link Variables}
 * </pre>
 */
final class MovingFrames implements Moving {
    private record Getter(Field field, Function<Object, @Nullable Object> read) {}

    /** For the saved fields that hold references. */
    private static final ClassValue<List<Getter>> GETTERS = new ClassValue<>() {
        @Override
        protected List<Getter> computeValue(Class<?> type) {
            return Fields.of(type).stream()
                    .filter(field -> !Modifier.isTransient(field.getModifiers()) && field.getType() != Identity.class)
                    .filter(field -> !field.getType().isPrimitive())
                    .map(field -> new Getter(field, Fields.getter(field)))
                    .toList();
        }
    };

    /** Only recursions have more, and those are then worked out anew. */
    private static final int MOST_PLACES = 4_096;

    private record Key(long place, @Nullable Operation callee) {}

    /** A place, as this process has resolved it. */
    private record Resolved(FramePlace place, Operation method, UnwindingSites.Site site) {}

    private final class Shared implements Berth {
        final Ref object;
        final byte[] bytes;

        /** One array for each frame. Null until the object has been loaded, and for good if they could not be read. */
        volatile @Nullable Object @Nullable [] values;

        volatile String failure = "its object was not loaded with the values of its variables";

        Shared(Ref object, byte[] bytes) {
            this.object = object;
            this.bytes = bytes;
        }

        @Override
        public void close() {
            expected.remove(object, this);
        }
    }

    private final Catalog catalog;
    private final Values values;
    private final FrameBytes bytes;
    private final UnwindingSites sites;
    private final Bodies bodies;
    private final Map<Departures.Exit, byte[]> starts = new ConcurrentHashMap<>();
    private final Map<Key, Resolved> places = new ConcurrentHashMap<>();
    private final Map<Ref, Shared> expected = new ConcurrentHashMap<>();

    MovingFrames(Catalog catalog, Values values, FrameBytes bytes, UnwindingSites sites, Bodies bodies) {
        this.bodies = bodies;
        this.catalog = catalog;
        this.values = values;
        this.bytes = bytes;
        this.sites = sites;
    }

    // On the borrower

    @Override
    public Packed pack(List<Frame> frames, Predicate<Frame> waits) throws Unmovable {
        return pack(frames.getFirst().body(), frames, waits, null, null, new ArrayList<>());
    }

    @Override
    public Packed packHeld(ResidentObject held, List<Frame> frames, Predicate<Frame> waits, @Nullable Berth earlier)
            throws Unmovable {
        Object body = Objects.requireNonNull(held.body());
        Identity identity = Identity.require(body);
        // The holder would find what these have made changed, in the middle of its hold.
        if (identity.type.callbacks.hasOnLoad()) {
            throw new Unmovable(null, "it holds the monitor of an object that has an @OnLoad method");
        }
        if (identity.retention() != Retention.NOT_AT_ALL || identity.hasLent()) {
            throw new Unmovable(null, "it holds the monitor of an object that has a transient value, or has lent one");
        }
        List<@Nullable Object> shared = new ArrayList<>();
        if (earlier != null) {
            shared.addAll(Arrays.asList(Objects.requireNonNull(((Shared) earlier).values)));
        }
        return pack(
                body,
                frames,
                waits,
                Objects.requireNonNull(held.holder()),
                Objects.requireNonNull(held.state()),
                shared);
    }

    /**
     * @param saved the state that an undoing of the hold would bring back, if there is a holder
     * @param shared those values that must go with the state in any case. It is added to
     */
    private Packed pack(
            Object body,
            List<Frame> frames,
            Predicate<Frame> waits,
            @Nullable ThreadSegment holder,
            byte @Nullable [] saved,
            List<@Nullable Object> shared)
            throws Unmovable {
        boolean hasTransients = Identity.require(body).retention() != Retention.NOT_AT_ALL;
        IdentityHashMap<Object, Field> byValue = fieldsByValue(body);
        Set<Frame> inHold = new HashSet<>();
        Aliases aliases = new Aliases(values, body, frame -> inHold.contains(frame) || waits.test(frame));
        List<Variables> all = new ArrayList<>();
        List<PackedFrame> packed = new ArrayList<>();
        Frame current = null;
        try {
            for (Frame frame : frames) {
                current = frame;
                requireMovable(frame, waits.test(frame), hasTransients);
                all.add(Variables.of(frame, FrameBytes.objectsOf(frame.savedLocals()), byValue));
            }
            inHold.addAll(inHold(holder, frames, all));
            for (int i = 0; i < frames.size(); i++) {
                current = frames.get(i);
                aliases.add(current, all.get(i).values, what(current));
            }
            for (int i = 0; i < frames.size(); i++) {
                current = frames.get(i);
                if (aliases.shares(current)) {
                    shared.add(all.get(i).values);
                }
                packed.add(pack(current, all.get(i), aliases.shares(current) ? shared.size() : 0));
            }
            current = holder == null ? current : null;
            if (shared.isEmpty() && holder == null) {
                return new Packed(packed, Bytes.NONE);
            }
            Out out = new Out().bytes(aliases.state().bytes());
            if (saved != null && !shared.isEmpty()) {
                out.bytes(addSavedParts(body, saved, shared));
            }
            if (!shared.isEmpty()) {
                values.sequels().write(out, aliases.state(), shared.toArray(), "the variables of the waiters");
            }
            return new Packed(packed, out.toBytes());
        } catch (RefusedError | RuntimeException | StackOverflowError e) {
            throw new Unmovable(current, e instanceof RefusedError ? "Weft " + e.getMessage() : "its copy threw " + e);
        }
    }

    /**
     * The holder's frames, but for those that have called the one which took the monitor. They go on only after the hold has ended.
     * If a block elsewhere has taken it, any of them may be older than that.
     */
    private static List<Frame> inHold(@Nullable ThreadSegment holder, List<Frame> frames, List<Variables> variables) {
        int first = IntStream.range(0, frames.size())
                .filter(i -> frames.get(i).segment == holder
                        && (methodOf(frames.get(i)).isSynchronized
                                || variables.get(i).blocks() > 0))
                .findFirst()
                .orElse(frames.size());
        return frames.stream()
                .skip(first)
                .filter(frame -> frame.segment == holder)
                .toList();
    }

    /**
     * Adds the objects that the saved state was written from. With those an undoing keeps each part that has not changed, and so the threads that
     * have it. Returns that state, or no bytes if its objects are not known.
     */
    private byte[] addSavedParts(Object body, byte[] saved, List<@Nullable Object> shared) {
        Identity identity = Identity.require(body);
        byte[] folded = values.folded(body, saved, identity.largeState());
        ObjectTable table = identity.maybeTable(folded);
        if (table == null) {
            return Bytes.NONE;
        }
        shared.add(table.objects().stream().skip(1).toArray());
        return folded;
    }

    private static void requireMovable(Frame frame, boolean waits, boolean hasTransients) throws Unmovable {
        if ((siteOf(frame).callee() == null) != waits) {
            throw new Unmovable(frame, "it waits on another object's monitor");
        }
        if (hasTransients && frame.isExposed()) {
            throw new Unmovable(frame, "it may have used a transient field, whose value would not move with it");
        }
        if (methodOf(frame).continuation >= 0) {
            throw new Unmovable(frame, "it is in a suspend function");
        }
    }

    private static IdentityHashMap<Object, Field> fieldsByValue(Object body) {
        IdentityHashMap<Object, Field> byValue = new IdentityHashMap<>();
        for (Getter getter : GETTERS.get(body.getClass())) {
            Object value = getter.read.apply(body);
            if (value != null) {
                byValue.merge(value, getter.field, (one, other) -> Modifier.isFinal(one.getModifiers()) ? one : other);
            }
        }
        return byValue;
    }

    private PackedFrame pack(Frame frame, Variables variables, int shared) {
        UnwindingSites.Site site = siteOf(frame);
        SavedLocals locals = frame.savedLocals();
        byte[] start = cached(
                starts,
                site.exit(),
                _ -> FrameBytes.startOf(FramePlace.of(
                        Identity.require(frame.body()).type, methodOf(frame), frame.path(), locals, site.trace())));
        Out extras = new Out().i64(site.callee() == null ? 0 : site.callee().id).bool(frame.read != 0);
        variables.write(extras.varint(shared));
        @Nullable Object[] own = shared == 0 ? variables.values : new Object[variables.values.length];
        byte[] packed = bytes.write(
                FrameBytes.withExtras(start, extras.toBytes()),
                own.length / SavedLocals.WIDTH,
                FrameBytes.withObjects(locals, own),
                what(frame));
        return new PackedFrame(packed, variables.blocks());
    }

    private static UnwindingSites.Site siteOf(Frame frame) {
        return (UnwindingSites.Site) frame.callSite();
    }

    private static Operation methodOf(Frame frame) {
        return (Operation) Objects.requireNonNull(frame.code());
    }

    private static String what(Frame frame) {
        return "the variables of " + methodOf(frame).name;
    }

    private static <K, V> V cached(Map<K, V> cache, K key, Function<K, V> make) {
        V value = cache.get(key);
        if (value == null) {
            value = make.apply(key);
            if (cache.size() >= MOST_PLACES) {
                cache.clear();
            }
            cache.put(key, value);
        }
        return value;
    }

    @Override
    public long placeOf(byte[] frame) {
        return FrameBytes.hashOfPlace(frame);
    }

    // On the next owner

    @Override
    public boolean canResume(Ref object, byte[] frame) {
        try {
            return catalog.has(object.type()) && FrameBytes.placeOf(frame).maybeMethod(catalog.typeOf(object)) != null;
        } catch (RefusedError | LinkageError _) {
            return false; // this version cannot serve the class at all
        }
    }

    @Override
    public Berth expect(Ref object, byte[] shared) {
        Shared berth = new Shared(object, shared);
        expected.put(object, berth);
        return berth;
    }

    /**
     * Loads a body by the function. If shared values are expected, that is given the state that they go with, which is an equivalent of the stored
     * one. They are read before any hook can change it.
     */
    Object load(Ref object, byte[] stored, Function<byte[], Object> load) {
        Shared berth = expected.isEmpty() ? null : expected.remove(object);
        if (berth == null) {
            return load.apply(stored);
        }
        In in = new In(berth.bytes);
        byte[] state = in.bytes();
        Object body = load.apply(state);
        try {
            berth.values = values.sequels()
                    .read(in, Objects.requireNonNull(Identity.require(body).maybeTable(state)));
        } catch (RefusedError | RuntimeException e) {
            berth.failure = e.toString();
        }
        return body;
    }

    @Override
    public Held landHeld(Ref object, byte[] shared, Consumer<Object> bind) {
        Shared berth = new Shared(object, Bytes.NONE);
        In in = new In(shared);
        byte[] state = in.bytes();
        Object body = bodies.read(object, state, bind, true);
        Identity identity = Identity.require(body);
        if (identity.type.callbacks.hasOnLoad()) {
            throw new IllegalStateException("its class now has an @OnLoad method");
        }
        if (in.remaining() == 0) {
            berth.values = new Object[0];
            return new Held(body, berth);
        }
        byte[] saved = in.bytes();
        @Nullable Object[] all = values.sequels().read(in, Objects.requireNonNull(identity.maybeTable(state)));
        if (saved.length > 0) {
            Object[] parts = (Object[]) Objects.requireNonNull(all[all.length - 1]);
            identity.putTable(
                    saved,
                    ObjectTable.of(
                            Stream.concat(Stream.of(body), Arrays.stream(parts)).toArray()));
            all = Arrays.copyOf(all, all.length - 1);
        }
        berth.values = all;
        return new Held(body, berth);
    }

    @Override
    public void unpack(Frame frame, byte[] packed, @Nullable Ref target, @Nullable Berth berth) {
        In extras = FrameBytes.extrasOf(packed);
        long calleeId = extras.i64();
        Operation callee = target == null ? null : catalog.typeOf(target).operation(calleeId);
        if (target != null && callee == null) {
            throw new IllegalStateException("the class of " + target + " no longer has the method that it has called");
        }
        Identity identity = Identity.require(frame.body());
        Resolved resolved =
                cached(places, new Key(FrameBytes.hashOfPlace(packed), callee), _ -> resolve(identity, packed, callee));
        frame.setMethod(resolved.method.method);
        Admission.calling(identity, resolved.method, false);
        FieldMarks.looked(frame, 0);
        FieldMarks.looked(frame, extras.bool() ? Frame.ALL_FIELDS : 0);
        int shared = extras.count();
        Variables variables = Variables.read(extras);
        if (shared != 0 || variables.hasFieldsValue()) {
            frame.borrow(Frame.ALL_FIELDS);
            frame.keepsPart = true;
        }
        SavedLocals locals = bytes.localsOf(packed, resolved.place);
        @Nullable
        Object[] copies = shared == 0 ? FrameBytes.objectsOf(locals) : sharedValues((Shared) berth, shared - 1);
        frame.beginAsUnwound(
                resolved.method,
                resolved.place.path(),
                resolved.site,
                FrameBytes.withObjects(locals, variables.in(frame, copies)));
    }

    private Resolved resolve(Identity identity, byte[] packed, @Nullable Operation callee) {
        FramePlace place = FrameBytes.placeOf(packed);
        Operation method = place.maybeMethod(identity.type);
        if (method == null) {
            throw new IllegalStateException(place.stack().getLast() + ", or a method that it is in, has been edited");
        }
        return new Resolved(place, method, sites.ofMoved(callee, place.stack(), place.path()));
    }

    private static @Nullable Object[] sharedValues(@Nullable Shared berth, int index) {
        @Nullable Object[] all = berth == null ? null : berth.values;
        if (all == null) {
            throw new IllegalStateException(
                    berth == null ? "the parts of the state that it had in variables are gone" : berth.failure);
        }
        return (@Nullable Object[]) Objects.requireNonNull(all[index]);
    }
}
