package dev.weft.values;

import dev.weft.RefusedError;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads one graph at a time, for one thread. What it allocates is in proportion to the bytes that it was given, but for
 * a fixed allowance for empty tables.
 */
final class GraphReader implements Roster {
    private static final int SETTLE_ROUNDS = 8;
    private static final int MOST_KEPT_OBJECTS = 64;
    private static final int SPARE_TABLE_PLACES = 1 << 22;

    final Kinds kinds;
    private final Node root = new Node(null);
    private final In valueHead = new In(Bytes.NONE);
    private In in;
    private int start;
    private ArrayList<Object> objects = new ArrayList<>();
    private Descriptor[] types = new Descriptor[4];
    private int typeCount;
    private @Nullable List<String> longStrings;
    private @Nullable List<Node> unsettled;
    private @Nullable List<Node> settledEarly;
    private @Nullable List<Object> carried;
    private boolean sharesObjects;

    /** A lambda or an inner object in the state has the body, and may read any of its collections. */
    private boolean reachesBody;

    /** Parts announced and not yet begun. Each takes a byte or more, so this never exceeds the bytes left. */
    private long owed;

    private long tablePlaces;
    private long queuePlaces;
    private @Nullable Object body;
    private @Nullable Object live;
    private @Nullable Reuse reuse;

    /** The objects that today's classes can reach. Worked out only if a removed field holds an object. */
    private @Nullable BitSet wanted;

    private boolean surveying;

    /** Objects in use that stand in for saved ones, by number. Those in {@code refill} get the saved contents. */
    record Reuse(@Nullable Object[] objects, BitSet refill) {}

    GraphReader(Kinds kinds, In in) {
        this.kinds = kinds;
        this.in = in;
        this.start = in.position();
    }

    /** For a reader that has been cleared. */
    GraphReader begin(In from) {
        in = from;
        start = from.position();
        return this;
    }

    /** Lets go of the graph that {@link #readValues} or {@link #readBody} has read. */
    void clear() {
        in = valueHead.reset(Bytes.NONE, 0, 0);
        root.clear();
        if (objects.size() > MOST_KEPT_OBJECTS) {
            objects = new ArrayList<>();
        }
        objects.clear();
        typeCount = 0;
        longStrings = null;
        unsettled = null;
        settledEarly = null;
        carried = null;
        body = null;
        wanted = null;
        sharesObjects = false;
        reachesBody = false;
        tablePlaces = 0;
        queuePlaces = 0;
    }

    Roster roster() {
        return new Numbering.Listed(objects.toArray(), objects.size());
    }

    @Nullable
    Object[] readValues() {
        int version = in.u8();
        if (version != Tag.VERSION) {
            throw new RefusedError("cannot read a value in format " + version + ": this version of Weft knows format "
                    + Tag.VERSION + ". Run the newer Weft that wrote it");
        }
        @Nullable Object[] roots = parts(in.count());
        walk(root.begin(Roots.KIND, roots, roots));
        if (unsettled != null) {
            if (settledEarly != null) {
                unsettled.addAll(0, settledEarly);
            }
            settle(unsettled);
        }
        return roots;
    }

    /** Reads into a scratch copy of a live body. Without {@code inUse}, what is read is only there to be looked at. */
    void readScratch(Object scratch, Object liveBody, @Nullable Reuse inUse) {
        live = liveBody;
        reuse = inUse;
        readBody(scratch);
    }

    void readBody(Object blank) {
        body = blank;
        @Nullable Object[] roots = readValues();
        if (roots.length != 1 || roots[0] != blank || in.remaining() > 0) {
            throw new IllegalArgumentException("malformed input: not the state of a shared object");
        }
        if (carried != null) {
            Object keeper = live != null && reuse != null ? live : blank;
            kinds.carriedBy.put(keeper, Arrays.asList(carried, kinds.carriedBy.get(keeper)));
        }
    }

    /** The objects with identity that were read, by number. */
    @Override
    public List<Object> objects() {
        return objects;
    }

    private void walk(Node roots) {
        Node top = roots;
        int part = -1;
        try {
            while (top != null) {
                if (top.begun < top.parts.length) {
                    part = top.begun++;
                    owed--;
                    top = readPart(top, part);
                } else {
                    part = -1;
                    close(top);
                    top = top.parent;
                }
            }
        } catch (Unfit e) {
            throw refusal(e, Objects.requireNonNull(top), part);
        }
    }

    /** Returns the node whose parts come next. */
    private Node readPart(Node parent, int part) {
        int tag = in.count();
        if (tag == Tag.HASHED) {
            int hash = in.i32();
            return open(parent, part, type(in.count()), hash);
        }
        if (tag >= Tag.NEW_TYPE) {
            return open(parent, part, type(tag), 0);
        }
        if (tag == Tag.SAME_OBJECT) {
            sharesObjects = true;
            parent.parts[part] = earlier(objects, body == null ? 0 : 1);
        } else if (tag == Tag.SAME_STRING) {
            parent.parts[part] = earlier(longStrings == null ? List.of() : longStrings, 0);
        } else {
            Object value = readUntyped(tag, in, kinds);
            parent.parts[part] = value;
            if (value instanceof String text && text.length() >= Tag.LONG_STRING) {
                longStrings = longStrings == null ? new ArrayList<>() : longStrings;
                longStrings.add(text);
            }
        }
        return parent;
    }

    /** For a tag up to {@link Tag#STRING}. */
    static @Nullable Object readUntyped(int tag, In in, Kinds kinds) {
        return switch (tag) {
            case Tag.NULL -> null;
            case Tag.FALSE -> false;
            case Tag.TRUE -> true;
            case Tag.INT -> Integer.valueOf(in.i32());
            case Tag.LONG -> Long.valueOf(in.i64());
            default -> kinds.literals.canonical(Text.read(in));
        };
    }

    private Object earlier(List<?> known, int first) {
        int number = in.count();
        if (number < first || number >= known.size()) {
            throw new IllegalArgumentException("malformed input: a reference to value " + number);
        }
        return known.get(number);
    }

    private Descriptor type(int tag) {
        if (tag == Tag.NEW_TYPE) {
            int length = in.count();
            if (typeCount == types.length) {
                types = Arrays.copyOf(types, typeCount * 4);
            }
            Descriptor type = kinds.descriptors.find(in.array(), in.skip(length), length);
            types[typeCount++] = type;
            return type;
        }
        if (tag < Tag.FIRST_TYPE || tag - Tag.FIRST_TYPE >= typeCount) {
            throw new IllegalArgumentException("malformed input: a value with tag " + tag);
        }
        return types[tag - Tag.FIRST_TYPE];
    }

    private Node open(Node parent, int part, Descriptor type, int hash) {
        int length = in.count();
        int headAt = in.skip(length);
        Kind kind = isWanted(parent, part, type) ? type.kind(kinds) : type.unread;
        if (!kind.hasIdentity) {
            Object plain = kind.create(valueHead.reset(in.array(), headAt, length), 0, this);
            reachesBody |= plain == body;
            parent.parts[part] = plain;
            return parent;
        }
        @Nullable Object[] parts = parts(in.count());
        int number = objects.size();
        Node node = parent.child();
        Object value = kind.create(node.head.reset(in.array(), headAt, length), parts.length, this);
        if (hash != 0) {
            IdentityHashes.give(value, hash);
        }
        Object inUse = reuse == null ? null : reuse.objects[number];
        node.begin(kind, inUse == null ? value : inUse, parts);
        node.leftAlone = reuse != null && inUse != null && !reuse.refill.get(number);
        node.isReused = inUse != null;
        node.isNew = live == null || (inUse == null && number > 0 && (reuse != null || kind.is(Kind.HOOKED)));
        node.number = number;
        node.firstUnsettled = unsettled == null ? 0 : unsettled.size();
        if (live != null && number == 0) {
            node.self = live;
        }
        objects.add(node.value);
        parent.parts[part] = node.value;
        return node;
    }

    private @Nullable Object[] parts(int count) {
        owed += count;
        if (owed > in.remaining()) {
            throw new IllegalArgumentException("malformed input: " + owed + " values in " + in.remaining() + " bytes");
        }
        return count == 0 ? Kind.NO_PARTS : new Object[count];
    }

    private void close(Node node) {
        if (node.leftAlone) {
            return;
        }
        node.kind.fill(node, this);
        if (node.kind.is(Kind.SETTLES)) {
            if (unsettled == null) {
                unsettled = new ArrayList<>();
            }
            node.keep();
            unsettled.add(node);
        }
        if (node.kind.is(Kind.HOOKED) && !node.isReused) {
            resolve(node);
        }
    }

    /**
     * A hook needs the object's parts, so those are settled now, and again with the rest in case they are in a cycle.
     * As in Java's serialisation, a part that refers back to the object keeps the unresolved one.
     */
    private void resolve(Node node) {
        if (unsettled != null) {
            List<Node> own = unsettled.subList(node.firstUnsettled, unsettled.size());
            settledEarly = settledEarly == null ? new ArrayList<>() : settledEarly;
            for (Node part : own) {
                try {
                    part.kind.settle(part);
                } catch (RuntimeException _) {
                    // It may depend on an object that is still empty. If not, it throws again at the end.
                }
            }
            settledEarly.addAll(own);
            own.clear();
        }
        Object resolved = node.kind.resolve(node.value);
        if (resolved != node.value) {
            IdentityHashes.give(resolved, System.identityHashCode(node.value));
            replace(node, resolved);
        }
    }

    /**
     * The nodes are in post-order, so one round is right for a tree. In a cycle a key may hash a collection that comes
     * later: then the collections that went wrong are settled again.
     */
    private void settle(List<Node> nodes) {
        boolean mayDependOnLater = (sharesObjects || reachesBody) && nodes.size() > 1;
        List<Node> due = nodes;
        for (int round = 1; ; round++) {
            Map<Node, Unfit> wrong = new LinkedHashMap<>();
            List<Node> collapsed = new ArrayList<>();
            for (Node node : due) {
                try {
                    node.kind.settle(node);
                } catch (RuntimeException e) {
                    wrong.put(node, Refusals.thrownWhileSettling(e));
                }
            }
            for (Node node : nodes) {
                try {
                    if (!wrong.containsKey(node) && !node.kind.isIntact(node, mayDependOnLater)) {
                        wrong.put(node, Refusals.keysCollapsed());
                        collapsed.add(node);
                    }
                } catch (RuntimeException e) {
                    wrong.put(node, Refusals.thrownWhileSettling(e));
                }
            }
            boolean last = !mayDependOnLater || round == SETTLE_ROUNDS;
            for (Node node : collapsed) {
                if (last && node.kind.keepTies(node)) {
                    wrong.remove(node);
                }
            }
            if (wrong.isEmpty()) {
                return;
            }
            due = List.copyOf(wrong.keySet());
            if (last) {
                var first = wrong.entrySet().iterator().next();
                throw refusal(first.getValue(), first.getKey(), -1);
            }
        }
    }

    /** What only removed fields reach stays as bytes, because its classes may be gone too. */
    private boolean isWanted(Node parent, int part, Descriptor type) {
        if (!surveying && !parent.kind.ignores(part)) {
            return true;
        }
        if (surveying || !type.unread.hasIdentity) {
            return false;
        }
        if (wanted == null) {
            GraphReader survey =
                    new GraphReader(kinds, new In(in.array(), start, in.position() + in.remaining() - start));
            survey.surveying = true;
            wanted = Unread.wanted(survey.readValues(), kinds);
        }
        return wanted.get(objects.size());
    }

    /** Puts another object in the place of the node's value. */
    void replace(Node node, Object constant) {
        objects.set(node.number, constant);
        Objects.requireNonNull(node.parent).parts[node.index] = constant;
    }

    /** The blank body, if the graph is a state and its first object is being read. */
    Object body(Class<?> type) {
        if (body == null || body.getClass() != type || !objects.isEmpty()) {
            throw new IllegalArgumentException("malformed input: the state of a " + type.getName() + " out of place");
        }
        return body;
    }

    /** The size to give a hash table. Past the allowance it gets what its entries need, and may change its order. */
    int tableSize(int saved, int entries) {
        int needed = (int) Math.min(1 << 30, 4L * entries + 16);
        if (saved > needed) {
            tablePlaces += saved;
        }
        return saved > needed && tablePlaces > SPARE_TABLE_PLACES ? needed : saved;
    }

    /** Keeps the values of carried fields alive with the body. */
    void hold(Object values) {
        if (carried == null) {
            carried = new ArrayList<>();
        }
        carried.add(values);
    }

    int queueCapacity(int saved) {
        queuePlaces += saved;
        if (queuePlaces > GraphWriter.MAX_QUEUE_PLACES) {
            throw new IllegalArgumentException("malformed input: queues of " + queuePlaces + " places");
        }
        return saved;
    }

    private RefusedError refusal(Unfit reason, Node node, int part) {
        String subject = body == null
                ? "cannot read the copied value"
                : "cannot load " + body.getClass().getName();
        return reason.refusal(subject + node.path(part));
    }
}
