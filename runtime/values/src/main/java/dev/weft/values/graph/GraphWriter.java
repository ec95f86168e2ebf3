package dev.weft.values.graph;

import dev.weft.values.codec.ArrayCodec;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.Heads;
import dev.weft.values.format.Scalars;
import dev.weft.values.format.SizeLimits;
import dev.weft.values.format.Tag;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.values.keys.DistinctKeys;
import dev.weft.values.keys.TableChecksum;
import dev.weft.values.object.KeyArrays;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.object.ScalaEnums;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.values.registry.OpaqueValue;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one graph at a time, depth first, for one thread. Calls the application only to list the keys of a library's
 * table and hash them, to try serialisation hooks on copies, to compare a state's mutable keys, and for a stack trace.
 */
final class GraphWriter implements WriteContext {

    private static final Out NOWHERE = new Out(0);
    private static final int FREELY_COPIED_BYTES = 1 << 16;

    /** What the bytes are for, which decides what is checked. */
    private enum Purpose {
        CALL,
        STATE,
        /** They are only compared with others, so nothing is refused that can be written at all. */
        COMPARISON
    }

    /** Which objects are written with their identity hash codes. */
    enum Hashes {
        NONE,
        /**
         * Those inside an object that {@link TypeCodec#keepsHashes keeps hashes}. A call has no more, since many copies of
         * one argument would all collide in the tables of whoever keeps them.
         */
        KEPT,
        ALL
    }

    private final GraphCodec graphs;
    private final CodecRegistry codecs;
    private final ConstantFinder constants;
    private final GraphNumbering numbering;
    private final @Nullable WriteListener listener;
    private final WalkNode root = new WalkNode(null);

    private Out out = NOWHERE;
    private Purpose purpose = Purpose.COMPARISON;
    private Hashes hashes = Hashes.NONE;

    /** The most bytes that the graph may take, and the size of the buffer at which it would have those. */
    private int limit;

    private long end;

    /** The value whose parts are being written. */
    private WalkNode top = root;

    /** The walk began at a part of a state, so the nodes of what holds that part are missing. */
    private boolean isDetached;

    /** The body whose state is being written, and whether it has transient fields. */
    private @Nullable Object body;

    private boolean bodyDropsFields;

    private int objectCount;
    private long queuePlaces;

    /** The size of the tables that have been copied for their checksums. */
    private long copiedBytes;

    /** An object that keeps hashes refers to one that was written before it, and so without them. */
    private boolean lacksHashes;

    // What is left to do once the walk has ended; null for nothing.
    private @Nullable List<Object> carried;
    private @Nullable KeyCheck keys;
    private @Nullable List<ObjectCodec> untried;
    private @Nullable List<Object> callbacks;
    private @Nullable List<Collection<Object>> listsOfCopies;

    /** Null to write each layout as it is. */
    private @Nullable UnaryOperator<TypeLayout> layouts;

    GraphWriter(
            GraphCodec graphs,
            CodecRegistry codecs,
            ConstantFinder constants,
            GraphNumbering numbering,
            @Nullable WriteListener listener) {
        this.graphs = graphs;
        this.codecs = codecs;
        this.constants = constants;
        this.numbering = numbering;
        this.listener = listener;
    }

    private void begin(Out to, Purpose why, Hashes which, @Nullable Object[] roots) {
        out = to;
        purpose = why;
        hashes = which;
        limit = why == Purpose.CALL ? SizeLimits.MAX_CALL_BYTES : SizeLimits.MAX_STATE_BYTES;
        end = (long) to.size() + limit;
        top = root.begin(RootsCodec.INSTANCE, roots, roots);
    }

    /** Lets go of the graph, so that the writer can be used again. */
    void clear() {
        out = NOWHERE;
        root.clear();
        body = null;
        bodyDropsFields = false;
        objectCount = 0;
        queuePlaces = 0;
        copiedBytes = 0;
        lacksHashes = false;
        carried = null;
        keys = null;
        untried = null;
        callbacks = null;
        listsOfCopies = null;
    }

    // Whole graphs

    void writeAlone(Out to, @Nullable Object value, Hashes which) {
        begin(to, Purpose.COMPARISON, which, new Object[] {value});
        writeRoots("a field");
    }

    void writeCall(Out to, @Nullable Object[] values, String what) {
        writeCall(to, values, what, Hashes.KEPT);
    }

    void writeCall(Out to, @Nullable Object[] values, String what, Hashes which) {
        int start = to.size();
        begin(to, Purpose.CALL, which, values);
        writeRoots(what);
        if (lacksHashes) {
            out.truncate(start);
            graphs.newWriter(new GraphNumbering(), null).writeCall(out, values, what, Hashes.ALL);
            return;
        }
        if (keys != null) {
            keys.run(graphs, "cannot copy " + what, () -> orderCheck(start));
        }
        if (untried != null) {
            graphs.newReader().readValues(writtenFrom(start));
            untried.forEach(ObjectCodec::markTried);
        }
    }

    /** For a graph that refers to objects of an earlier one. No trial could read it, so the checks are made on a whole graph. */
    void writeSequel(Out to, @Nullable Object[] values, String what) {
        begin(to, Purpose.CALL, Hashes.ALL, values);
        writeRoots(what);
        if (keys != null || untried != null) {
            graphs.newWriter(new GraphNumbering(), null).writeCall(new Out(), values, what);
        }
    }

    /** The callbacks with data in the call that has been written. */
    List<Object> callbacks() {
        return callbacks == null ? List.of() : callbacks;
    }

    private void writeRoots(String what) {
        out.u8(purpose == Purpose.COMPARISON ? Tag.FIRST_VERSION : Tag.VERSION).varint(top.parts().length);
        try {
            walk();
            writeListsOfCopies();
        } catch (ValueException e) {
            throw e.refusal("cannot copy " + what + top.path(top.begun - 1));
        }
    }

    void writeState(Out to, Object body) {
        ObjectCodec codec = codecs.ofBody(body.getClass());
        int start = to.size();
        begin(to, Purpose.STATE, Hashes.ALL, new Object[] {body});
        this.body = body;
        bodyDropsFields = codec.dropsFields();
        out.u8(Tag.VERSION).u8(1);
        try {
            if (codec.dropsFields()) {
                checkTransients(body, codec);
            }
            top.begun = 1;
            // The body takes number 0 under another identity: a field that holds it holds a reference.
            numberOf(RootsCodec.INSTANCE);
            if (listener != null) {
                listener.value(body, out.size());
            }
            open(body, codec.forValue(body));
            walk();
            writeListsOfCopies();
            unrepeatableIf((keys != null && !keys.isEmpty()) || carried != null);
            if (keys != null) {
                if (codecs.partsMayBeLocked()) {
                    keys.spareOriginals();
                }
                keys.run(graphs, "cannot save " + body.getClass().getName(), () -> orderCheck(start));
            }
            if (carried != null) {
                graphs.setCarried(body, carried);
            }
            if (untried != null) {
                graphs.newReader().readTrial(writtenFrom(start), body, Reading.TRIAL);
                untried.forEach(ObjectCodec::markTried);
            }
        } catch (ValueException e) {
            throw e.refusal("cannot save " + body.getClass().getName() + top.path(top.begun - 1));
        }
    }

    private TransientOrderCheck orderCheck(int start) {
        return new TransientOrderCheck(codecs, numbering.table().objects(), body, reading -> {
            GraphReader reader = graphs.newReader();
            reader.readTrial(writtenFrom(start), body, reading);
            return reader.table().objects();
        });
    }

    private In writtenFrom(int start) {
        return new In(out.array(), start, out.size() - start);
    }

    // For a PartWriter, which describes these

    void beginParts(Out to) {
        begin(to, Purpose.COMPARISON, Hashes.ALL, TypeCodec.NO_PARTS);
        isDetached = true;
    }

    void writeDetached(@Nullable Object value) {
        @Nullable Object[] roots = {value};
        top = root.begin(RootsCodec.INSTANCE, roots, roots);
        purpose = Purpose.STATE;
        walk();
        purpose = Purpose.COMPARISON;
        unrepeatableIf(keys != null || carried != null || untried != null);
    }

    // The walk

    private void walk() {
        while (true) {
            WalkNode node = top;
            if (node.begun < node.parts().length) {
                write(node.parts()[node.begun++]);
                need(0);
            } else if (node != root) {
                top = Objects.requireNonNull(node.parent());
            } else {
                return;
            }
        }
    }

    private void write(@Nullable Object value) {
        if (listener != null) {
            listener.value(value, out.size());
        }
        TypeCodec constant = value == null ? null : constants.maybeCompared(value, purpose != Purpose.COMPARISON);
        if (value != null && constant != null) {
            open(value, constant);
        } else if (Scalars.write(value, out) || value == null) {
            return;
        } else if (value instanceof String text) {
            writeLongString(text);
        } else {
            writeTyped(value);
        }
    }

    private void writeTyped(Object value) {
        TypeCodec ofClass = codecs.of(value.getClass());
        TypeCodec codec = ofClass.forValue(value);
        unrepeatableIf(codec != ofClass && codec.hasIdentity());
        if (codec instanceof ObjectCodec object && !object.isOrdinary()) {
            codec = inspect(value, object);
        }
        if (purpose == Purpose.STATE && codec.is(TypeCodec.RESOLVES) && ofClass instanceof ObjectCodec object) {
            if (object.isScalaEnum()) {
                ScalaEnums.requireNoBareId(value);
            }
            graphs.pooled.check(value, object);
        }
        if (value == body && bodyDropsFields) {
            keys().noteBody(top);
        }
        if (purpose == Purpose.CALL && codec.isJdkObject() && isBare() && MeetingPlaces.includes(value.getClass())) {
            throw MeetingPlaces.refusal(value.getClass());
        }
        int number = codec.hasIdentity() ? numberOf(value) : -1;
        if (number >= 0) {
            out.u8(Tag.SAME_OBJECT).varint(number);
            lacksHashes |= hashes == Hashes.KEPT && number < top.keeper;
            if (listener != null) {
                listener.repeatedObject(number);
            }
        } else {
            if (codec.is(TypeCodec.INNER) && purpose != Purpose.COMPARISON && codecs.isCallbackWithData(value)) {
                beginCallback(value);
            } else if (value instanceof OpaqueValue opaque && purpose != Purpose.COMPARISON) {
                announceList(opaque.copies());
            }
            if ((codec.hasIdentity() || codec.is(TypeCodec.CONSTANT)) && needsHash(value, codec)) {
                out.u8(Tag.HASHED).i32(System.identityHashCode(value));
            }
            open(value, codec);
        }
    }

    private void beginCallback(Object callback) {
        if (purpose == Purpose.CALL) {
            callbacks = callbacks == null ? new ArrayList<>() : callbacks;
            callbacks.add(callback);
        }
        announceList(codecs.capturedCopies().copiesToList(callback, purpose == Purpose.STATE));
    }

    private void announceList(Collection<Object> copies) {
        if (!copies.isEmpty()) {
            unrepeatableIf(true);
            out.u8(Tag.HOLDS_COPIES);
            listsOfCopies = listsOfCopies == null ? new ArrayList<>() : listsOfCopies;
            listsOfCopies.add(copies);
        }
    }

    /** They come last, when each object has its number. */
    private void writeListsOfCopies() {
        if (listsOfCopies == null) {
            return;
        }
        for (Collection<Object> copies : listsOfCopies) {
            // An object that is listed twice stays so, since that has a meaning of its own.
            Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
            List<Object> repeated =
                    copies.stream().filter(copy -> !seen.add(copy)).toList();
            int[] numbers = Stream.of(copies, repeated)
                    .filter(some -> !some.isEmpty())
                    .flatMapToInt(some -> IntStream.of(numbering.numbersOf(some)))
                    .toArray();
            out.varint(numbers.length);
            for (int number : numbers) {
                out.varint(number);
            }
            need(0);
        }
    }

    private void unrepeatableIf(boolean condition) {
        if (listener != null && condition) {
            listener.unrepeatable();
        }
    }

    private void checkedKeysOrHolderIf(boolean condition) {
        if (listener != null && condition) {
            listener.checkedKeysOrHolder();
        }
    }

    /** Negative if the object is met for the first time. */
    private int numberOf(Object value) {
        int number = numbering.numberOfObject(value);
        objectCount += number < 0 ? 1 : 0;
        return number;
    }

    /** The codec that writes an object which may be a constant, or has transient fields. */
    private TypeCodec inspect(Object value, ObjectCodec plain) {
        checkedKeysOrHolderIf(isDetached && plain.mayBeSentinel()); // whether it is one depends on what holds it
        TypeCodec codec = constants.codecOf(value, plain, top);
        if (codec instanceof ObjectCodec object && object.dropsFields() && purpose != Purpose.COMPARISON) {
            if (purpose == Purpose.STATE) {
                unrepeatableIf(true);
                keys().notePart(top);
            } else {
                keys().noteInCall(top);
            }
            checkTransients(value, object);
        }
        return codec;
    }

    private KeyCheck keys() {
        keys = keys == null ? new KeyCheck() : keys;
        return keys;
    }

    private boolean needsHash(Object value, TypeCodec codec) {
        return (hashes == Hashes.ALL || (hashes == Hashes.KEPT && top.keeper >= 0))
                && HashedObjects.include(value.getClass(), codec);
    }

    /** Hooks are tried on a copy when their class is first written, lest a state be saved that never loads. */
    private void checkTransients(Object value, ObjectCodec codec) {
        unrepeatableIf(codec.mayLoseTransients());
        codec.requireRepeatableTransients(value);
        if (codec.isUntried() && (untried == null || !untried.contains(codec))) {
            untried = untried == null ? new ArrayList<>() : untried;
            untried.add(codec);
        }
    }

    /** Whether the next value is passed by itself or in a lambda. A lock inside a copied object guards that copy. */
    private boolean isBare() {
        return top.parent() == null || top.value().getClass().isHidden();
    }

    boolean mayChangeHash(@Nullable Object key) {
        return DistinctKeys.mayChange(key, codecs);
    }

    private void writeLongString(String text) {
        if (numbering.writeLongString(text, this) && listener != null) {
            listener.repeatedString();
        }
    }

    /** See {@link GraphCodec#encodeForStoredHash}. */
    GraphWriter withLayouts(UnaryOperator<TypeLayout> older) {
        layouts = older;
        return this;
    }

    private void open(Object value, TypeCodec codec) {
        int type = numbering.numberOfType(codec);
        if (type < 0) {
            out.u8(Tag.NEW_TYPE)
                    .bytes(layouts != null ? layouts.apply(codec.layout()).toBytes() : codec.descriptor());
        } else {
            out.varint((long) Tag.FIRST_TYPE + type);
        }
        int headAt = out.size();
        @Nullable Object[] parts = writeHead(value, codec);
        if (listener != null) {
            listener.head(value, codec, out.array(), headAt, parts);
            listener.opened(codec, type, parts.length);
        }
        need(parts.length);
        if (parts.length > 0) {
            int keeper = top.keeper;
            top = top.child().begin(codec, value, parts);
            top.keeper = keeper < 0 && codec.keepsHashes() ? objectCount - 1 : keeper;
        }
    }

    /** Writes what comes between the value's type and its parts, and returns those. */
    @Nullable
    Object[] writeHead(Object value, TypeCodec codec) {
        if (codec instanceof ArrayCodec array && !(value instanceof Object[])) {
            array.writeWhole(value, this);
            return TypeCodec.NO_PARTS;
        }
        int headAt = Heads.begin(out);
        @Nullable Object[] parts = codec.write(value, this);
        if (codec.is(TypeCodec.TABLE) && (isState() || purpose == Purpose.CALL) && !codecs.partsMayBeLocked()) {
            TableChecksum.Sums sums = codecs.withoutCalls(() -> maybeSums(value));
            if (sums != null) {
                sums.write(out);
            }
        }
        if (codec.is(TypeCodec.KEY_ARRAYS) && isState() && !codecs.partsMayBeLocked()) {
            byte[] sums = codecs.withoutCalls(() -> KeyArrays.of(value).record(value));
            if (sums != null) {
                out.raw(sums, 0, sums.length);
            }
        }
        Heads.end(out, headAt);
        if (codec.hasIdentity()) {
            out.varint(parts.length);
        }
        return parts;
    }

    private TableChecksum.@Nullable Sums maybeSums(Object table) {
        // Each link of a linked map may be a map itself, and to list them all would take quadratic time.
        boolean isLink = top.codec().is(TypeCodec.TABLE) && top.value().getClass() == table.getClass();
        checkedKeysOrHolderIf(isLink);
        var sums = isLink ? null : TableChecksum.maybeOfLive(table, this::maybeCopy, this::mayChangePlace);
        // The copy that was searched lacks its transient fields, so it may miss keys that the table finds.
        return sums != null && sums.misses() != 0 && needsRebuilding(table)
                ? new TableChecksum.Sums(sums.checksum(), 0)
                : sums;
    }

    private boolean needsRebuilding(Object value) {
        return graphs.encode(value).objects().stream()
                .anyMatch(part -> codecs.of(part.getClass()).is(TypeCodec.REBUILDS));
    }

    /** A call's table is not worth a deep copy, since no saved data is locked out if it is refused. */
    private boolean mayChangePlace(@Nullable Object key) {
        try {
            return isState()
                    && key != null
                    && (mayChangeHash(key) || (key instanceof Comparable && codecs.isMutable(key)));
        } catch (ValueException _) {
            return false; // the walk refuses that key, and says where it is
        }
    }

    /** Tables whose keys lead to each other would each copy the whole graph, so the copies have an allowance. */
    private @Nullable Object maybeCopy(Object table) {
        boolean isSpent = copiedBytes > FREELY_COPIED_BYTES + 2L * out.size() && !(isDetached && copiedBytes < limit);
        checkedKeysOrHolderIf(isSpent);
        byte[] bytes = isSpent ? null : graphs.encode(table, Hashes.ALL).bytes();
        if (bytes == null) {
            return null;
        }
        copiedBytes += bytes.length;
        GraphReader reader = graphs.newReader();
        reader.readTrial(new In(bytes), null, Reading.BARE);
        return reader.table().objects().getFirst();
    }

    // What codecs ask

    @Override
    public boolean isState() {
        return purpose == Purpose.STATE || isDetached;
    }

    @Override
    public Out out() {
        return out;
    }

    @Override
    public void need(long bytes) {
        if (out.size() + bytes > end) {
            throw new ValueException("the whole value would take more than the limit of " + (limit >> 20)
                    + " MB. Split the data over several calls or shared objects");
        }
    }

    @Override
    public void countQueuePlaces(int places) {
        queuePlaces += places;
        if (queuePlaces > SizeLimits.MAX_QUEUE_PLACES) {
            throw new ValueException("its ArrayBlockingQueues have more than " + SizeLimits.MAX_QUEUE_PLACES
                    + " places. Use a LinkedBlockingQueue of the same capacity");
        }
    }

    @Override
    public void requireDistinct(@Nullable Object[] parts, int first, int stride) {
        if (purpose != Purpose.STATE) {
            return;
        }
        int mutable = first;
        while (mutable < parts.length && !mayChangeHash(parts[mutable])) {
            mutable += stride;
        }
        if (mutable < parts.length) {
            checkedKeysOrHolderIf(true);
            if (!codecs.partsMayBeLocked()) {
                requireOrExcuse(parts, first, stride);
            }
        }
    }

    private void requireOrExcuse(@Nullable Object[] parts, int first, int stride) {
        try {
            DistinctKeys.require(parts, first, stride);
        } catch (ValueException e) {
            if (listener == null || !listener.excusesEqualKeys()) {
                throw e;
            }
            DistinctKeys.excuse(IntStream.iterate(first, at -> at < parts.length, at -> at + stride)
                    .<@Nullable Object>mapToObj(at -> parts[at])
                    .toList());
        }
    }

    @Override
    public void hold(Object values) {
        if (carried == null) {
            carried = new ArrayList<>();
        }
        carried.add(values);
    }
}
