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
import dev.weft.thread.state.SavedLocals;
import dev.weft.values.Values;
import dev.weft.values.reflect.Fields;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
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
    private final Map<Departures.Exit, byte[]> starts = new ConcurrentHashMap<>();
    private final Map<Key, Resolved> places = new ConcurrentHashMap<>();
    private final Map<Ref, Shared> expected = new ConcurrentHashMap<>();

    MovingFrames(Catalog catalog, Values values, FrameBytes bytes, UnwindingSites sites) {
        this.catalog = catalog;
        this.values = values;
        this.bytes = bytes;
        this.sites = sites;
    }

    // On the borrower

    @Override
    public Packed pack(List<Frame> frames, Predicate<Frame> waits) throws Unmovable {
        Object body = frames.getFirst().body();
        boolean hasTransients = Identity.require(body).retention() != Retention.NOT_AT_ALL;
        IdentityHashMap<Object, Field> byValue = fieldsByValue(body);
        Aliases aliases = new Aliases(values, body, waits);
        List<Variables> all = new ArrayList<>();
        List<PackedFrame> packed = new ArrayList<>();
        List<Object> shared = new ArrayList<>();
        Frame current = frames.getFirst();
        try {
            for (Frame frame : frames) {
                current = frame;
                requireMovable(frame, waits.test(frame), hasTransients);
                all.add(Variables.of(frame, FrameBytes.objectsOf(frame.savedLocals()), byValue));
                aliases.add(frame, all.getLast().values, what(frame));
            }
            for (int i = 0; i < frames.size(); i++) {
                current = frames.get(i);
                if (aliases.shares(current)) {
                    shared.add(all.get(i).values);
                }
                packed.add(pack(current, all.get(i), aliases.shares(current) ? shared.size() : 0));
            }
            if (shared.isEmpty()) {
                return new Packed(packed, Bytes.NONE);
            }
            Out out = new Out().bytes(aliases.state().bytes());
            values.sequels().write(out, aliases.state(), shared.toArray(), "the variables of the waiters");
            return new Packed(packed, out.toBytes());
        } catch (RefusedError | RuntimeException | StackOverflowError e) {
            throw new Unmovable(current, e instanceof RefusedError ? "Weft " + e.getMessage() : "its copy threw " + e);
        }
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
        for (Field field : Fields.of(body.getClass())) {
            boolean isSaved = !Modifier.isTransient(field.getModifiers()) && field.getType() != Identity.class;
            Object value = isSaved && !field.getType().isPrimitive() ? Fields.read(field, body) : null;
            if (value != null) {
                byValue.merge(value, field, (one, other) -> Modifier.isFinal(one.getModifiers()) ? one : other);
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
