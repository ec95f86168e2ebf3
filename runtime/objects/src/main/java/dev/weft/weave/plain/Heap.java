package dev.weft.weave.plain;

import dev.weft.weave.code.Names;
import dev.weft.weave.plain.Node.Kind;
import dev.weft.weave.plain.Node.Place;
import java.lang.classfile.ClassFile;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The abstract objects of one call, and what may refer to what at any time in it. Links are only added, so the call is run
 * again until none is new.
 */
final class Heap {
    /** The slot for the elements of an array, and for the keys and values of one of the JDK's objects. */
    static final String ELEMENTS = "[]";

    /** The slot for the functions that one of the JDK's objects may call later. */
    static final String FUNCTIONS = "()";

    /** The slot for the objects behind a view or a stream. */
    static final String BACKING = "^";

    final Node self;
    final Node value = new Node(Kind.VALUE, Names.OBJECT, new Place());
    final Node state = new Node(Kind.STATE, Names.OBJECT, new Place());
    final Node constant = new Node(Kind.CONSTANT, Names.OBJECT, new Place());
    final Node outside = new Node(Kind.OUTSIDE, Names.OBJECT, new Place());
    final Set<Node> values = Set.of(value);

    private final Program program;
    private final DataClasses classes;
    private final Map<List<Object>, Place> places = new HashMap<>();

    /** Rises with every change. */
    private int version;

    Heap(Program program, DataClasses classes, String shared) {
        this.program = program;
        this.classes = classes;
        self = new Node(Kind.SELF, shared, new Place());
        self.place().isAttached = true;
        state.place().isAttached = true;
        outside.place().isOutside = true;
        value.place().isFixed = true;
        constant.place().isFixed = true;
    }

    int version() {
        return version;
    }

    void noteChange() {
        version++;
    }

    /** The same key, kind and type give the same node. */
    Node make(Object key, Kind kind, String type) {
        return new Node(kind, type, places.computeIfAbsent(List.of(key, kind, type), _ -> new Place()));
    }

    /** What a field or the elements of these objects may hold. */
    Set<Node> read(Site site, Node from, String slot) {
        Place place = from.place();
        return switch (from.kind()) {
            case VALUE -> values;
            case SELF, STATE -> Set.of(state);
            case CONSTANT -> Set.of(constant);
            case STATIC, OUTSIDE -> Set.of(outside);
            case COPY, MADE, LIBRARY, LAMBDA -> {
                Set<Node> held = place.slot(slot);
                if (from.kind() == Kind.COPY) {
                    held = Node.union(held, Set.of(from.as(Names.OBJECT)));
                }
                // Stores through the state or through a static are not linked, so these stand for them.
                if (place.isAttached && site.hasHeld && !place.isFixed) {
                    held = Node.union(held, Set.of(state));
                }
                yield place.isOutside && !place.isFixed ? Node.union(held, Set.of(outside)) : held;
            }
        };
    }

    void link(Node from, String slot, Set<Node> held) {
        if (from.kind() == Kind.COPY
                || from.kind() == Kind.MADE
                || from.kind() == Kind.LIBRARY
                || from.kind() == Kind.LAMBDA) {
            Set<Node> before = from.place().slot(slot);
            Set<Node> after = Node.union(before, held);
            if (after != before) {
                from.place().slots.put(slot, after);
                version++;
            }
        }
    }

    /** These nodes and all that they are linked to, but for those that fail the test. */
    static Set<Node> reach(Set<Node> from, Predicate<Node> passes) {
        Set<Node> found = new LinkedHashSet<>();
        Deque<Node> open = new ArrayDeque<>(from);
        while (!open.isEmpty()) {
            Node node = open.remove();
            if (passes.test(node) && found.add(node)) {
                node.place().slots.values().forEach(open::addAll);
            }
        }
        return found;
    }

    /** The objects that a change to this view changes. */
    static Set<Node> behind(Node view) {
        Set<Node> found = new LinkedHashSet<>();
        Deque<Node> open = new ArrayDeque<>(view.place().slot(BACKING));
        while (!open.isEmpty()) {
            Node node = open.remove();
            if (found.add(node)) {
                open.addAll(node.place().slot(BACKING));
            }
        }
        return found;
    }

    /** Whether the objects themselves may change. A shared object does not count, since only its own calls change it. */
    static boolean isChangeable(Node node) {
        return node.kind() != Kind.SELF && !node.place().isFixed;
    }

    /** Those of the objects that can have the type. */
    Set<Node> narrow(Set<Node> nodes, String type) {
        if (type.equals(Names.OBJECT)) {
            return nodes;
        }
        if (type.equals(Types.PRIMITIVE) || JdkMethods.isValue(type)) {
            return values;
        }
        Set<Node> narrowed = new LinkedHashSet<>();
        for (Node node : nodes) {
            Node kept = maybeNarrow(node, type);
            if (kept != null) {
                narrowed.add(kept);
            }
        }
        return narrowed;
    }

    private @Nullable Node maybeNarrow(Node node, String type) {
        boolean isForeign = !program.isOwn(type) || program.isModelled(type);
        return switch (node.kind()) {
            case VALUE -> isForeign && !Types.isArray(type) ? node : null;
            case SELF, MADE -> program.isSubtype(node.type(), type) ? node : null;
            // A lambda may have marker interfaces.
            case LAMBDA ->
                program.isSubtype(node.type(), type)
                                || (program.is(type, ClassFile.ACC_INTERFACE) && !JdkMethods.isContainer(type))
                        ? node
                        : null;
            case LIBRARY ->
                isForeign && mayHaveBoth(node.type(), type) && JdkMethods.mayHaveBoth(node.type(), type) ? node : null;
            case STATIC -> mayHaveBoth(node.type(), type) ? node : null;
            case STATE, COPY, CONSTANT, OUTSIDE -> maybeNarrowOpen(node, type, isForeign);
        };
    }

    private @Nullable Node maybeNarrowOpen(Node node, String type, boolean isForeign) {
        if (program.isSubtype(node.type(), type)) {
            return node;
        }
        if (!mayHaveBoth(node.type(), type)) {
            return null;
        }
        // An EnumSet brings its constants in unannounced.
        boolean isChecked = (node.kind() == Kind.STATE || node.kind() == Kind.COPY) && !program.isEnum(type);
        if (isChecked && !isForeign && !classes.mayHave(type)) {
            return null; // if such an object ever enters, the proof is made again
        }
        if (!program.isImmutable(type)) {
            return node.as(type);
        }
        if (!isChecked) {
            classes.addImmutable(type);
        }
        return constant.as(type);
    }

    private boolean mayHaveBoth(String one, String other) {
        if (program.isSubtype(one, other) || program.isSubtype(other, one)) {
            return true;
        }
        if (Types.isArray(one) || Types.isArray(other)) {
            return Types.isArray(one) && Types.isArray(other);
        }
        return (program.is(one, ClassFile.ACC_INTERFACE) && !program.is(other, ClassFile.ACC_FINAL))
                || (program.is(other, ClassFile.ACC_INTERFACE) && !program.is(one, ClassFile.ACC_FINAL));
    }
}
