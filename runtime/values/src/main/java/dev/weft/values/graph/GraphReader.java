package dev.weft.values.graph;

import dev.weft.RefusedError;
import dev.weft.model.PatchedState;
import dev.weft.values.codec.DeferredOrders;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.Scalars;
import dev.weft.values.format.SizeLimits;
import dev.weft.values.format.Tag;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.identity.StringLiterals;
import dev.weft.values.keys.StaleTables;
import dev.weft.values.object.ContentsCheck;
import dev.weft.values.object.EvolvedCodec;
import dev.weft.values.object.KeyArrays;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.object.StoredHashCheck;
import dev.weft.values.reflect.WeakIdentityMap;
import dev.weft.values.registry.CapturedCopies;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.values.registry.OpaqueValue;
import dev.weft.values.registry.TypeDescriptor;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads one graph at a time, for one thread. What it allocates is in proportion to the bytes that it was given, but for
 * a fixed allowance for empty tables.
 */
final class GraphReader implements Settling.Graph {
    private static final int MOST_KEPT_OBJECTS = 64;
    private static final int SPARE_TABLE_PLACES = 1 << 22;

    private final CodecRegistry codecs;
    private final WeakIdentityMap<List<?>> carriedByBody;
    private final WalkNode root = new WalkNode(null);
    private final In valueHead = new In(Bytes.NONE);
    private In in = valueHead;
    private int start;
    private ArrayList<Object> objects = new ArrayList<>();
    private TypeDescriptor[] types = new TypeDescriptor[4];
    private int typeCount;
    private @Nullable List<String> longStrings;
    private @Nullable List<WalkNode> unsettled;
    private Reading reading = Reading.CALL;

    /** The objects that are complete with all that they lead to. */
    private BitSet finished = new BitSet();

    /** The objects that can change, and belong to this graph alone. */
    private BitSet changeable = new BitSet();

    /** Those among them that are not inside an object that has been resolved. */
    private BitSet unresolved = new BitSet();

    /** The objects that are filled, but cannot be resolved until one that they refer to is finished; by number. */
    private @Nullable Map<Integer, WalkNode> waiting;

    private @Nullable List<Object> carried;
    private boolean sharesObjects;

    /** Null while the graph has none. */
    private @Nullable ReadCallbacks callbacks;

    /** How many of the objects were known beforehand. */
    private int originals;

    /** The roots that stand for opaque objects, and so are read as such. */
    private final BitSet opaqueRoots = new BitSet();

    /** The objects that have been given defaults for fields that their bytes lacked. */
    private final BitSet withDefaults = new BitSet();

    /** A lambda or an inner object in the state has the body, and may read any of its collections. */
    private boolean reachesBody;

    /** Parts announced and not yet begun. Each takes a byte or more, so this never exceeds the bytes left. */
    private long owed;

    private long tablePlaces;
    private long queuePlaces;
    private @Nullable Object body;
    private @Nullable Object live;
    private @Nullable Object tried;
    private boolean hasAddedFields;

    /** Null while the graph has neither a table nor anything that could break one. */
    private @Nullable StaleTables tables;

    /** What the heads of the objects with {@link KeyArrays} have recorded, by their numbers. */
    private final Map<Integer, In> keySums = new HashMap<>();

    private @Nullable Reuse reuse;

    /** The objects that today's classes can reach. Worked out only if a removed field holds an object. */
    private @Nullable BitSet wanted;

    private boolean surveying;

    /** The classes of the graph's values that have lost a supertype; null for none. */
    private @Nullable Set<Class<?>> narrowed;

    GraphReader(CodecRegistry codecs, WeakIdentityMap<List<?>> carriedByBody) {
        this.codecs = codecs;
        this.carriedByBody = carriedByBody;
    }

    /** Lets go of the graph that {@link #readValues} or {@link #readState} has read. */
    void clear() {
        in = valueHead.reset(Bytes.NONE, 0, 0);
        root.clear();
        if (objects.size() > MOST_KEPT_OBJECTS) {
            objects = new ArrayList<>();
            finished = new BitSet();
            changeable = new BitSet();
            unresolved = new BitSet();
        }
        withDefaults.clear();
        finished.clear();
        changeable.clear();
        unresolved.clear();
        objects.clear();
        typeCount = 0;
        longStrings = null;
        unsettled = null;
        waiting = null;
        hasAddedFields = false;
        narrowed = null;
        tables = null;
        keySums.clear();
        reading = Reading.CALL;
        carried = null;
        body = null;
        wanted = null;
        sharesObjects = false;
        callbacks = null;
        reachesBody = false;
        tablePlaces = 0;
        queuePlaces = 0;
    }

    ObjectTable table() {
        return ObjectTable.of(objects.toArray());
    }

    List<Object> withDefaults() {
        return numbered(withDefaults, 0, objects.size());
    }

    @Nullable
    Object[] readValues(In from) {
        in = from;
        start = from.position();
        int version = in.u8();
        if (!Tag.isKnownVersion(version)) {
            throw new RefusedError(
                    "cannot read a value in format " + version + ": this version of Weft knows up to format "
                            + PatchedState.FORMAT + ". Run the newer Weft that wrote it");
        }
        @Nullable Object[] roots = parts(in.count());
        walk(root.begin(RootsCodec.INSTANCE, roots, roots));
        if (unsettled != null) {
            new Settling(this, unsettled, 0).run();
        }
        if (tables != null) {
            mendAll(tables);
        }
        keySums.forEach(this::checkKeys);
        if (narrowed != null) {
            checkHolders(narrowed);
        }
        if (callbacks != null) {
            finishCallbacks(callbacks, Arrays.asList(roots), version < Tag.VERSION);
        }
        return roots;
    }

    private void checkKeys(int number, In sums) {
        Object holder = objects.get(number);
        if (holder == body || codecs.of(holder.getClass()).is(TypeCodec.KEY_ARRAYS)) { // or it was resolved to another
            ValueException moved =
                    codecs.withoutCalls(() -> KeyArrays.of(holder).maybeRefusal(holder, sums));
            if (moved != null) {
                throw refusal(moved, root);
            }
        }
    }

    private void finishCallbacks(ReadCallbacks read, List<?> roots, boolean isOlder) {
        CapturedCopies copies = codecs.capturedCopies();
        Object keeper = live != null ? live : body;
        read.finish(
                in,
                roots,
                objects,
                originals,
                copies,
                one -> keeper == null || (isOlder && copies.wasMadeElsewhere(one, keeper)));
    }

    private ReadCallbacks callbacks() {
        callbacks = callbacks == null ? new ReadCallbacks() : callbacks;
        return callbacks;
    }

    private void noteSupertypes(TypeDescriptor type, Object value) {
        if (type.hasLostSupertype(value)) {
            narrowed = narrowed == null ? new HashSet<>() : narrowed;
            narrowed.add(value.getClass());
        }
    }

    private void checkHolders(Set<Class<?>> classes) {
        try {
            for (Object one : objects) {
                TypeCodec codec = one == body ? codecs.ofBody(one.getClass()) : codecs.of(one.getClass());
                if (codec instanceof ObjectCodec object) {
                    ContentsCheck.ofHolder(one, object, classes);
                }
            }
        } catch (ValueException e) {
            throw refusal(e, root);
        }
    }

    private static void requireKnown(int tag) {
        if (Tag.isReserved(tag)) {
            throw new RefusedError("cannot read a value with tag " + tag + ", which this version of Weft does not know."
                    + " Run the newer Weft that wrote it");
        }
    }

    /** Reads a graph whose numbers go on from these objects, and some of whose objects are in use. */
    @Nullable
    Object[] readAfter(List<Object> known, BitSet opaque, @Nullable Reuse inUse, In from) {
        opaqueRoots.or(opaque);
        objects.addAll(known);
        finished.set(0, known.size());
        originals = known.size();
        reuse = inUse;
        return readValues(from);
    }

    /** A table that has been mended may hash otherwise than before, and be a key itself. */
    private void mendAll(StaleTables doubtful) {
        for (int round = 0; round < Settling.ROUNDS && doubtful.mend(); round++) {
            hasAddedFields = true;
            if (unsettled != null) {
                new Settling(this, unsettled, 0).addKeysAgain();
            }
        }
        ValueException broken = doubtful.maybeRefusal();
        if (broken != null) {
            throw refusal(broken, root);
        }
    }

    /** Reads into a scratch copy of a live body. Without {@code inUse}, what is read is only there to be looked at. */
    void readCopy(In from, Object scratch, Object liveBody, @Nullable Reuse inUse) {
        live = liveBody;
        reuse = inUse;
        readState(from, scratch);
    }

    /** Reads what has just been written: a call, or else the state of that body, for which a scratch one stands everywhere. */
    void readTrial(In from, @Nullable Object writtenBody, Reading why) {
        if (writtenBody == null) {
            reading = why;
            readValues(from);
        } else {
            tried = writtenBody;
            readState(from, codecs.ofBody(writtenBody.getClass()).scratch(), why);
        }
    }

    void readState(In from, Object blank) {
        readState(from, blank, Reading.LOAD);
    }

    /** Whether a field that the state lacked has been given its default, or a table has been mended. */
    boolean hasAddedFields() {
        return hasAddedFields;
    }

    private void readState(In from, Object blank, Reading why) {
        body = blank;
        reading = why;
        @Nullable Object[] roots = readValues(from);
        if (in.remaining() > 0) {
            requireKnown(in.array()[in.position()]);
        }
        if (roots.length != 1 || roots[0] != blank || in.remaining() > 0) {
            throw new IllegalArgumentException("malformed input: not the state of a shared object");
        }
        if (carried != null) {
            Object keeper = live != null && reuse != null ? live : blank;
            carriedByBody.put(keeper, Arrays.asList(carried, carriedByBody.get(keeper)));
        }
    }

    private void walk(WalkNode roots) {
        WalkNode top = roots;
        int part = -1;
        try {
            while (top != null) {
                if (top.begun < top.parts().length) {
                    part = top.begun++;
                    owed--;
                    top = readPart(top, part);
                } else {
                    part = -1;
                    close(top);
                    top = top.parent();
                }
            }
        } catch (ValueException e) {
            throw refusal(e, Objects.requireNonNull(top), part);
        }
    }

    /** Returns the node whose parts come next. */
    private WalkNode readPart(WalkNode parent, int part) {
        int tag = in.count();
        if (tag == Tag.HOLDS_COPIES) {
            callbacks().expectList(objects.size());
            tag = in.count();
        }
        if (tag == Tag.HASHED) {
            int hash = in.i32();
            return open(parent, part, type(in.count()), hash);
        }
        if (tag >= Tag.NEW_TYPE) {
            return open(parent, part, type(tag), 0);
        }
        if (tag == Tag.SAME_OBJECT) {
            sharesObjects = true;
            int number = earlier(objects, body == null ? 0 : 1);
            if (number < originals && objects.get(number) instanceof OpaqueValue && !ignores(parent, part)) {
                throw new ValueException("a callback has taken it from a field that this version of the classes lacks."
                        + " Use a copy of it until every process has that field");
            }
            parent.parts()[part] = objects.get(number);
            parent.lowest = finished.get(number) ? parent.lowest : Math.min(parent.lowest, number);
            WalkNode unresolvedYet = waiting == null ? null : waiting.get(number);
            if (unresolvedYet != null) {
                unresolvedYet.addHolder(parent);
            }
        } else if (tag == Tag.SAME_STRING) {
            List<String> known = longStrings == null ? List.of() : longStrings;
            parent.parts()[part] = known.get(earlier(known, 0));
        } else {
            Object value = StringLiterals.canonical(Scalars.read(tag, in));
            parent.parts()[part] = value;
            if (value instanceof String text && text.length() >= Tag.LONG_STRING) {
                longStrings = longStrings == null ? new ArrayList<>() : longStrings;
                longStrings.add(text);
            }
        }
        return parent;
    }

    private int earlier(List<?> known, int first) {
        int number = in.count();
        if (number < first || number >= known.size()) {
            throw new IllegalArgumentException("malformed input: a reference to value " + number);
        }
        return number;
    }

    private TypeDescriptor type(int tag) {
        if (tag == Tag.NEW_TYPE) {
            if (typeCount == types.length) {
                types = Arrays.copyOf(types, typeCount * 4);
            }
            TypeDescriptor type = codecs.readDescriptor(in);
            types[typeCount++] = type;
            return type;
        }
        if (tag < Tag.FIRST_TYPE || tag - Tag.FIRST_TYPE >= typeCount) {
            requireKnown(tag);
            throw new IllegalArgumentException("malformed input: a value with tag " + tag);
        }
        return types[tag - Tag.FIRST_TYPE];
    }

    private WalkNode open(WalkNode parent, int part, TypeDescriptor type, int hash) {
        int length = in.count();
        int headAt = in.skip(length);
        TypeCodec codec =
                !isWanted(parent, part, type) ? type.opaque() : body == null ? type.codecInCall() : type.codec();
        if (!codec.hasIdentity()) {
            Object plain = codec.create(valueHead.reset(in.array(), headAt, length), 0, this);
            noteSupertypes(type, plain);
            noteHash(plain, hash);
            if (tried != null && body != null && codecs.isSameShared(plain, tried)) {
                plain = body;
            }
            if (plain == body || plain == live) {
                reachesBody = true;
                DeferredOrders.meetBody();
                parent.lowest = 0;
            }
            parent.parts()[part] = plain;
            return parent;
        }
        @Nullable Object[] parts = parts(in.count());
        int number = objects.size();
        WalkNode node = parent.child();
        Object value = codec.create(node.head().reset(in.array(), headAt, length), parts.length, this);
        if (hash != 0) {
            giveHash(value, hash);
        }
        Object inUse = reuse == null ? null : reuse.maybeObject(number);
        node.begin(codec, inUse == null ? value : inUse, parts);
        node.leftAlone = reuse != null && inUse != null && !reuse.refills(number);
        node.resolves = inUse == null && codec.is(TypeCodec.RESOLVES) && reading != Reading.BARE;
        node.setNeedsInitialisers(reading != Reading.BARE
                && (live == null || (inUse == null && number > 0 && (reuse != null || codec.is(TypeCodec.HOOKED)))));
        noteSupertypes(type, value);
        if (!codec.addedFields().isEmpty()) {
            hasAddedFields = true;
            withDefaults.set(number);
        }
        if (codec.is(TypeCodec.TABLE)
                || codec instanceof EvolvedCodec
                || parent.codec().is(TypeCodec.CONSTANT)) {
            noteChanges(parent, codec, type, value, node.head());
        }
        if (codec.is(TypeCodec.KEY_ARRAYS) && reading == Reading.LOAD && live == null) {
            In sums = type.opaque().layout().afterFields(node.head());
            if (sums.remaining() > 0) {
                keySums.put(number, sums);
            }
        }
        if (codec.is(TypeCodec.INNER) && codecs.isCallbackWithData(value)) {
            callbacks().add(number);
        }
        node.number = number;
        node.lowest = number;
        if (!codec.is(TypeCodec.IMMUTABLE) || codec.is(TypeCodec.TABLE)) {
            changeable.set(number);
            unresolved.set(number);
        }
        node.firstUnsettled = unsettled == null ? 0 : unsettled.size();
        if (live != null && number == 0) {
            node.setSelf(live);
        }
        objects.add(node.value());
        parent.parts()[part] = node.value();
        return node;
    }

    @Override
    public void giveHash(Object value, int written) {
        if (!IdentityHashes.give(value, written)) {
            noteHash(value, written);
        }
    }

    private void noteHash(Object value, int written) {
        StaleTables tables = StoredHashCheck.hashesOtherwise(value, written) ? maybeTables() : null;
        if (tables != null && written == 0) {
            tables.doubtAll();
        } else if (tables != null) {
            tables.addRehashed(value);
        }
    }

    /** A live body's state has been through this at its load, and was saved then if anything was mended. */
    private @Nullable StaleTables maybeTables() {
        if (tables == null && live == null && reading != Reading.TRIAL && reading != Reading.BARE) {
            tables = new StaleTables(
                    codecs,
                    objects,
                    (from, to) -> numbered(changeable, from, to),
                    in.position() + in.remaining() - start);
        }
        return tables;
    }

    private void noteChanges(WalkNode parent, TypeCodec codec, TypeDescriptor type, Object value, In head) {
        StaleTables tables = maybeTables();
        if (tables == null) {
            return;
        }
        if (codec.is(TypeCodec.TABLE)) {
            tables.add(
                    objects.size(), type.opaque().layout(), head, codec.layout().code());
        }
        if (codec instanceof EvolvedCodec) {
            tables.addChanged(value.getClass());
        }
        if (parent.codec().is(TypeCodec.CONSTANT)) {
            tables.doubtAll();
        }
    }

    private @Nullable Object[] parts(int count) {
        owed += count;
        if (owed > in.remaining()) {
            throw new IllegalArgumentException("malformed input: " + owed + " values in " + in.remaining() + " bytes");
        }
        return count == 0 ? TypeCodec.NO_PARTS : new Object[count];
    }

    private void close(WalkNode node) {
        WalkNode parent = node.parent();
        if (parent == null) {
            return;
        }
        node.end = objects.size();
        parent.lowest = Math.min(parent.lowest, node.lowest);
        node.filledFrom = node.leftAlone ? -1 : node.head().position();
        if (!node.leftAlone && (reuse == null || !reuse.patches(node, this))) {
            node.codec().fill(node, this);
            if (node.codec().is(TypeCodec.INNER)) {
                codecs.innerObjectRead(node.value());
            }
            // A lent original keeps the fields that the borrower's version of its class lacks.
            int rebuilds = reuse != null && live == null && reuse.refills(node.number) ? 0 : TypeCodec.REBUILDS;
            if (node.resolves || node.codec().is(TypeCodec.SETTLES | TypeCodec.ORDERED | rebuilds)) {
                leaveToSettle(node);
            }
        }
        if (node.lowest == node.number && (unsettled == null || unsettled.size() == node.firstUnsettled)) {
            finished.set(node.number);
        }
    }

    /** An object that refers to nothing unfinished is resolved at once, so that its holders only ever have the result. */
    private void leaveToSettle(WalkNode node) {
        unsettled = unsettled == null ? new ArrayList<>() : unsettled;
        node.keep();
        unsettled.add(node);
        if (node.resolves && node.lowest == node.number) {
            List<WalkNode> own = unsettled.subList(node.firstUnsettled, unsettled.size());
            new Settling(this, own, node.number).run();
            own.clear();
            finished.set(node.number, node.end);
            unresolved.clear(node.number, node.end);
        } else if (node.resolves) {
            waiting = waiting == null ? new HashMap<>() : waiting;
            waiting.put(node.number, node);
        }
    }

    /** What only removed fields reach stays as bytes, because its classes may be gone too. */
    private boolean isWanted(WalkNode parent, int part, TypeDescriptor type) {
        if (!surveying && !ignores(parent, part)) {
            return true;
        }
        if (surveying || !type.opaque().hasIdentity()) {
            return false;
        }
        if (wanted == null) {
            GraphReader survey = new GraphReader(codecs, carriedByBody);
            survey.surveying = true;
            In whole = new In(in.array(), start, in.position() + in.remaining() - start);
            @Nullable
            Object[] roots = survey.readAfter(Collections.nCopies(originals, new Object()), opaqueRoots, null, whole);
            opaqueRoots.stream().forEach(index -> roots[index] = null);
            wanted = OpaqueValue.wanted(roots);
        }
        return wanted.get(objects.size());
    }

    private boolean ignores(WalkNode parent, int part) {
        return parent == root ? opaqueRoots.get(part) : parent.codec().ignores(part);
    }

    private RefusedError refusal(ValueException reason, WalkNode node, int part) {
        String subject = body == null
                ? "cannot read the copied value"
                : "cannot load " + body.getClass().getName();
        return reason.refusal(subject + node.path(part));
    }

    // What settling asks

    @Override
    public Reading reading() {
        return reading;
    }

    @Override
    public boolean changesOriginals() {
        return originals > 0 && root.parts().length > 1;
    }

    @Override
    public boolean isEntangled() {
        return sharesObjects || reachesBody;
    }

    @Override
    public List<Object> changeable(int first) {
        // The walk is still under way if a part is settled by itself, and a chain of such must not be gone through
        // again.
        return numbered(first == 0 ? changeable : unresolved, first, objects.size());
    }

    private List<Object> numbered(BitSet numbers, int from, int to) {
        List<Object> found = new ArrayList<>();
        for (int at = numbers.nextSetBit(from); at >= 0 && at < to; at = numbers.nextSetBit(at + 1)) {
            found.add(objects.get(at));
        }
        return found;
    }

    @Override
    public boolean mendTables(WalkNode holder) {
        return tables != null && tables.mendEarly(holder.number, holder.end);
    }

    @Override
    public RefusedError refusal(ValueException reason, WalkNode node) {
        return refusal(reason, node, -1);
    }

    // What codecs ask

    @Override
    public boolean isState() {
        return body != null;
    }

    @Override
    public int nextNumber() {
        return objects.size();
    }

    @Override
    public void replace(GraphNode node, Object constant) {
        WalkNode walked = (WalkNode) node;
        objects.set(walked.number, constant);
        changeable.clear(walked.number);
        unresolved.clear(walked.number);
        Objects.requireNonNull(walked.parent()).parts()[walked.index] = constant;
    }

    @Override
    public Object body(Class<?> type) {
        if (body == null || body.getClass() != type || !objects.isEmpty()) {
            throw new IllegalArgumentException("malformed input: the state of a " + type.getName() + " out of place");
        }
        return body;
    }

    @Override
    public int tableSize(int saved, int entries) {
        int needed = ReadContext.tableSizeFor(entries);
        if (saved > needed) {
            tablePlaces += saved;
        }
        return saved > needed && tablePlaces > SPARE_TABLE_PLACES ? needed : saved;
    }

    @Override
    public int queueCapacity(int saved) {
        queuePlaces += saved;
        if (queuePlaces > SizeLimits.MAX_QUEUE_PLACES) {
            throw new IllegalArgumentException("malformed input: queues of " + queuePlaces + " places");
        }
        return saved;
    }

    @Override
    public Set<TypeLayout> layoutsIn(Object value) {
        return OpaqueValue.layoutsIn(value);
    }

    @Override
    public void hold(Object values) {
        if (carried == null) {
            carried = new ArrayList<>();
        }
        carried.add(values);
    }
}
