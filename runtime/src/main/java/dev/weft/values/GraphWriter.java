package dev.weft.values;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes one graph at a time, depth first, for one thread. Calls the application only to list the keys of a library's
 * hash table, to compare a state's mutable keys, and for a stack trace.
 */
final class GraphWriter implements Roster {
    /** The most places that a graph's ArrayBlockingQueues may have: empty ones take memory, but no bytes. */
    static final int MAX_QUEUE_PLACES = 1 << 22;

    private static final Out NOWHERE = new Out(0);

    /** Which of the objects that hash by identity are written with their hash codes. */
    enum Hashes {
        NONE,
        /**
         * Those inside an object that {@link HashUse#keepsHashes keeps hashes}. A call has no more, since many copies of
         * one argument would all collide in the tables of whoever keeps them.
         */
        KEPT,
        ALL
    }

    Out out;
    final Kinds kinds;

    /** False to write {@link ValueConstants} and {@link Markers} as any other values. */
    boolean namesValues = true;

    Hashes hashes = Hashes.NONE;

    /** Records what is written. */
    @Nullable
    Tape tape;

    private int limit;
    private long end;
    private final Node root = new Node(null);
    private final Numbering objects;
    private final Numbering types;
    private @Nullable Map<String, Integer> longStrings;
    private @Nullable List<Object> carried;
    private @Nullable KeyCheck keys;
    private @Nullable List<ObjectKind> untried;

    /** An object that keeps hashes refers to one that was written before it, and so without them. */
    private boolean lacksHashes;

    /** Takes the place of the three numberings. */
    private @Nullable Outline outline;

    private int lastHead;
    private long queuePlaces;
    private Node top = root;
    private boolean isSequel;
    private boolean isCall;
    private boolean isState;

    GraphWriter(Kinds kinds, Out out, int limit, @Nullable Object[] roots) {
        this(kinds, out, limit, roots, new Numbering(), new Numbering());
    }

    private GraphWriter(Kinds kinds, Out out, int limit, @Nullable Object[] roots, Numbering objects, Numbering types) {
        this.objects = objects;
        this.types = types;
        this.kinds = kinds;
        this.out = out;
        begin(out, limit, roots);
    }

    /** For a new writer, or one that has been cleared. */
    GraphWriter begin(Out to, int mostBytes, @Nullable Object[] roots) {
        out = to;
        limit = mostBytes;
        end = (long) to.size() + mostBytes;
        top = root.begin(Roots.KIND, roots, roots);
        return this;
    }

    /** Lets go of the graph that {@link #writeCall} or {@link #writeBody} has written. */
    void clear() {
        out = NOWHERE;
        root.clear();
        objects.clear();
        types.clear();
        hashes = Hashes.NONE;
        longStrings = null;
        carried = null;
        keys = null;
        untried = null;
        queuePlaces = 0;
        lacksHashes = false;
        isCall = false;
        isState = false;
    }

    Roster roster() {
        return objects.roster();
    }

    /** Writes the roots as copies, and shared objects among them by reference. */
    void writeValues(String what) {
        out.u8(Tag.VERSION).varint(top.parts.length);
        try {
            walk();
        } catch (Unfit e) {
            throw e.refusal("cannot copy " + what + top.path(top.begun - 1));
        }
    }

    /** As {@link #writeValues}, for arguments or a result. */
    void writeCall(String what) {
        int start = out.size();
        isCall = true;
        hashes = hashes == Hashes.NONE ? Hashes.KEPT : hashes;
        writeValues(what);
        if (lacksHashes) {
            out.truncate(start);
            GraphWriter again = new GraphWriter(kinds, out, limit, top.parts);
            again.hashes = Hashes.ALL;
            again.writeCall(what);
        } else if (untried != null) {
            new GraphReader(kinds, new In(out.array(), start, out.size() - start)).readValues();
            untried.forEach(kind -> kind.isUntried = false);
        }
    }

    /** Writes the fields of the only root, which is a shared object's body. */
    void writeBody(Object body, ObjectKind kind) {
        int start = out.size();
        out.u8(Tag.VERSION).u8(1);
        try {
            isState = true;
            hashes = Hashes.ALL;
            if (kind.dropsFields) {
                checkTransients(body, kind);
            }
            top.begun = 1;
            // The body takes number 0 under another identity: a field that holds it holds a reference.
            objects.numberOrAdd(Roots.KIND);
            if (tape != null) {
                tape.add(body, out.size());
            }
            open(body, kind.forValue(body));
            walk();
            spoilIf(keys != null || carried != null);
            if (keys != null) {
                keys.run(kinds, "cannot save " + body.getClass().getName());
            }
            if (carried != null) {
                kinds.carriedBy.put(body, carried);
            }
            if (untried != null) {
                new GraphReader(kinds, new In(out.array(), start, out.size() - start)).readBody(kind.scratch());
                untried.forEach(tried -> tried.isUntried = false);
            }
        } catch (Unfit e) {
            throw e.refusal("cannot save " + body.getClass().getName() + top.path(top.begun - 1));
        }
    }

    /** A writer of more parts of the same state, with a buffer of its own. The two number things alike. */
    GraphWriter sequel(Tape record) {
        longStrings = longStrings != null ? longStrings : new HashMap<>();
        GraphWriter sequel = new GraphWriter(kinds, new Out(), limit, Kind.NO_PARTS, objects, types);
        sequel.longStrings = longStrings;
        sequel.tape = record;
        sequel.isSequel = true;
        sequel.hashes = hashes;
        return sequel;
    }

    /** For a {@link #sequel}. */
    void writeOne(@Nullable Object value) {
        @Nullable Object[] roots = {value};
        top = root.begin(Roots.KIND, roots, roots);
        isState = true;
        walk();
        isState = false;
        spoilIf(keys != null || carried != null || untried != null);
    }

    // For an outline, which leads the walk itself down to its blocks

    static GraphWriter forOutline(Kinds kinds, Out out, Outline outline) {
        GraphWriter writer = new GraphWriter(kinds, out, ValueCodec.MAX_STATE_BYTES, Kind.NO_PARTS);
        writer.outline = outline;
        writer.resume(out);
        return writer;
    }

    void resume(Out to) {
        begin(to, ValueCodec.MAX_STATE_BYTES, Kind.NO_PARTS);
        isState = true;
        hashes = Hashes.ALL;
    }

    /** Writes the body up to its parts, and enters it. */
    Node openBody(Object body) {
        ObjectKind kind = kinds.ofBody(body.getClass());
        spoilIf(kind.transients.mayBeLost() || kind.forValue(body) != kind);
        numberOf(body, kind);
        open(body, kind);
        spoilIf(top == root);
        return top;
    }

    /** Writes the value up to its parts. If it has any, enters it and returns its node. */
    @Nullable
    Node open(@Nullable Object value) {
        Node outer = top;
        write(value);
        need(0);
        return top == outer ? null : top;
    }

    /** Writes the parts of the value that was just entered, and leaves it. */
    void finish(Node node) {
        walkTo(node);
        leave();
    }

    /** Enters a value that is written already. */
    void enter(Object value, Kind kind) {
        top = top.child().begin(kind, value, Kind.NO_PARTS);
    }

    void leave() {
        top = Objects.requireNonNull(top.parent);
    }

    /** Where the last head began, with its length. */
    int lastHead() {
        return lastHead;
    }

    /** How many objects and long strings it has numbered, with its sequels. */
    int numbered() {
        return objects.items().size() + (longStrings == null ? 0 : longStrings.size());
    }

    /** Writing has done something that could not be repeated for a part of the state alone. */
    private void spoilIf(boolean condition) {
        Outline.require(outline == null || !condition);
        if (tape != null && condition) {
            tape.spoilt = true;
        }
    }

    /** The objects with identity that were met, in order. */
    @Override
    public List<Object> objects() {
        return objects.items();
    }

    private void walk() {
        walkTo(root);
    }

    private void walkTo(Node last) {
        while (true) {
            Node node = top;
            if (node.begun < node.parts.length) {
                write(node.parts[node.begun++]);
                need(0);
            } else if (node != last) {
                leave();
            } else {
                return;
            }
        }
    }

    private void write(@Nullable Object value) {
        if (tape != null) {
            tape.add(value, out.size());
        }
        Kind marker = namesValues && value != null ? kinds.markers.maybeKind(value, isState || isCall) : null;
        if (value != null && marker != null) {
            open(value, marker);
        } else if (writeUntyped(value, out) || value == null) {
            return;
        } else if (value instanceof String text) {
            longString(text);
        } else {
            Kind kind = kinds.of(value.getClass()).forValue(value);
            spoilIf((tape != null || outline != null) && kind.hasIdentity && kind != kinds.of(value.getClass()));
            if (kind instanceof ObjectKind object && !object.isOrdinary()) {
                kind = inspect(value, object);
            }
            if (isCall && kind.mayBeMeetingPlace && isBare() && Refusals.isMeetingPlace(value.getClass())) {
                throw Refusals.ofMeetingPlace(value.getClass());
            }
            int number = kind.hasIdentity ? numberOf(value, kind) : -1;
            if (number >= 0) {
                out.u8(Tag.SAME_OBJECT).varint(number);
                lacksHashes |= hashes == Hashes.KEPT && number < top.keeper;
                if (tape != null) {
                    tape.lastMentioned = Math.max(tape.lastMentioned, number);
                }
            } else {
                if (kind.hasIdentity && needsHash(value, kind)) {
                    out.u8(Tag.HASHED).i32(System.identityHashCode(value));
                }
                open(value, kind);
            }
        }
    }

    /** Writes nothing and returns false if the value needs a type or a number. */
    static boolean writeUntyped(@Nullable Object value, Out out) {
        if (value == null) {
            out.u8(Tag.NULL);
        } else if (value instanceof String text && text.length() < Tag.LONG_STRING) {
            Text.write(out.u8(Tag.STRING), text);
        } else if (value instanceof Integer number) {
            out.u8(Tag.INT).i32(number);
        } else if (value instanceof Long number) {
            out.u8(Tag.LONG).i64(number);
        } else if (value instanceof Boolean flag) {
            out.u8(flag ? Tag.TRUE : Tag.FALSE);
        } else {
            return false;
        }
        return true;
    }

    /** Negative if the object is met for the first time. */
    private int numberOf(Object value, Kind kind) {
        return outline == null ? objects.numberOrAdd(value) : outline.numberOfObject(value, kind);
    }

    /** The kind that writes an object which may be a constant, or has transient fields. */
    private Kind inspect(Object value, ObjectKind plain) {
        Kind kind = plain;
        if (plain.mayBeSentinel) {
            spoilIf(isSequel); // whether it is one depends on what holds it
            kind = kinds.constants.kindOf(value, kind, top);
        }
        if (namesValues && kind == plain && plain.mayBeFixed) {
            kind = kinds.valueConstants.kindOf(value, plain);
        }
        if (kind instanceof ObjectKind object && object.dropsFields && (isState || isCall)) {
            spoilIf(outline != null);
            if (isState) {
                keys = keys == null ? new KeyCheck() : keys;
                keys.note(top);
            }
            checkTransients(value, object);
        }
        return kind;
    }

    private boolean needsHash(Object value, Kind kind) {
        if (hashes == Hashes.NONE || (hashes == Hashes.KEPT && top.keeper < 0) || kind instanceof ArrayKind) {
            return false;
        }
        HashUse use = kind instanceof ObjectKind object ? object.hashUse : HashUse.of(value.getClass());
        // A collection's own nodes are no keys.
        return use.byIdentity() && !(value instanceof Iterable && kind.keepsHashes());
    }

    /** Hooks are tried on a copy when their class is first written, lest a state be saved that never loads. */
    private void checkTransients(Object value, ObjectKind kind) {
        spoilIf(kind.transients.mayBeLost());
        kind.transients.requireRepeatable(value);
        if (kind.isUntried && (untried == null || !untried.contains(kind))) {
            untried = untried == null ? new ArrayList<>() : untried;
            untried.add(kind);
        }
    }

    /** Whether the next value is passed by itself or in a lambda. A lock inside a copied object guards that copy. */
    private boolean isBare() {
        return top.parent == null || top.value.getClass().isHidden();
    }

    /** Two keys that have become equal would make a state that never loads again. */
    void requireDistinct(@Nullable Object[] parts, int first, int stride) {
        int mutable = first;
        while (isState && mutable < parts.length && !mayChangeHash(parts[mutable])) {
            mutable += stride;
        }
        if (isState && mutable < parts.length) {
            spoilIf(true);
            Set<@Nullable Object> keys = HashSet.newHashSet(parts.length / stride);
            for (int i = first; i < parts.length; i += stride) {
                if (!keys.add(parts[i])) {
                    throw Refusals.keysCollapsed();
                }
            }
        }
    }

    boolean mayChangeHash(@Nullable Object key) {
        if (key == null || key instanceof String || key instanceof Integer || key instanceof Long) {
            return false;
        }
        Kind kind = kinds.of(key.getClass());
        return kind.hasIdentity && !kind.is(Kind.IMMUTABLE);
    }

    private void longString(String text) {
        int number = outline == null ? numberOf(text) : outline.numberOfString(text);
        if (number < 0) {
            out.u8(Tag.STRING);
            text(text);
        } else {
            out.u8(Tag.SAME_STRING).varint(number);
            if (tape != null) {
                tape.repeatsStrings = true;
            }
        }
    }

    private int numberOf(String text) {
        if (longStrings == null) {
            longStrings = new HashMap<>();
        }
        return Objects.requireNonNullElse(longStrings.putIfAbsent(text, longStrings.size()), -1);
    }

    private void open(Object value, Kind kind) {
        int type = outline == null ? types.numberOrAdd(kind) : outline.numberOfType(kind);
        if (type < 0) {
            out.u8(Tag.NEW_TYPE).bytes(kind.descriptor);
        } else {
            out.varint((long) Tag.FIRST_TYPE + type);
        }
        @Nullable Object[] parts = writeHead(value, kind);
        if (tape != null) {
            tape.opened(kind, type, parts.length);
        }
        need(parts.length);
        if (parts.length > 0) {
            int keeper = top.keeper;
            top = top.child().begin(kind, value, parts);
            top.keeper = keeper < 0 && kind.keepsHashes() ? objects.size() - 1 : keeper;
        }
    }

    /** Writes what comes between the value's type and its parts, and returns those. */
    @Nullable
    Object[] writeHead(Object value, Kind kind) {
        lastHead = out.size();
        if (kind instanceof ArrayKind array && !(value instanceof Object[])) {
            // Its length is known, so a long head need not move up.
            long length = (long) Array.getLength(value) * array.width();
            need(length);
            array.writeElements(value, out.varint(length));
            out.u8(0);
            return Kind.NO_PARTS;
        }
        int headAt = out.u8(0).size();
        @Nullable Object[] parts = kind.write(value, this);
        setHeadLength(headAt);
        if (kind.hasIdentity) {
            out.varint(parts.length);
        }
        return parts;
    }

    /** One byte was left for the length; a longer head moves up to make room. */
    private void setHeadLength(int headAt) {
        int length = out.size() - headAt;
        if (length < 0x80) {
            out.array()[headAt - 1] = (byte) length;
            return;
        }
        int extra = (31 - Integer.numberOfLeadingZeros(length)) / 7;
        out.reserve(extra);
        System.arraycopy(out.array(), headAt, out.array(), headAt + extra, length);
        out.truncate(headAt - 1);
        out.varint(length).truncate(headAt + extra + length);
    }

    void text(String text) {
        need(text.length());
        Text.write(out, text);
    }

    /** Refuses the graph, before anything is copied, if that many more bytes would take it past its limit. */
    void need(long bytes) {
        if (out.size() + bytes > end) {
            throw new Unfit("the whole value would take more than the limit of " + (limit >> 20)
                    + " MB. Split the data over several calls or shared objects");
        }
    }

    /** Keeps the values of carried fields alive with the body. */
    void hold(Object values) {
        if (carried == null) {
            carried = new ArrayList<>();
        }
        carried.add(values);
    }

    void countQueuePlaces(int places) {
        queuePlaces += places;
        if (queuePlaces > MAX_QUEUE_PLACES) {
            throw new Unfit("its ArrayBlockingQueues have more than " + MAX_QUEUE_PLACES
                    + " places. Use a LinkedBlockingQueue of the same capacity");
        }
    }
}
