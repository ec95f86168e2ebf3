package dev.weft.weave.plain;

import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import dev.weft.weave.plain.Node.Kind;
import java.lang.classfile.ClassFile;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Finds out what a final static holds, by an abstract run of its class's initialiser. */
final class Constants {
    private final Proof proof;

    /** For each class, what its final statics hold, by name. It is empty while that is being worked out. */
    private final Map<String, Map<String, Set<Node>>> statics = new HashMap<>();

    /** The unmodifiable views that initialisers have made, with those collections behind them that nothing else leads to. */
    private final Set<Node> shielded = new HashSet<>();

    Constants(Proof proof) {
        this.proof = proof;
    }

    /** The value in the terms of another run's heap. */
    Set<Node> valueOf(FieldInfo field, Heap heap) {
        Set<Node> made = staticsOf(field.owner()).get(field.name());
        if (made == null) {
            return Set.of(heap.outside);
        }
        Set<Node> value = new LinkedHashSet<>();
        for (Node node : made) {
            if (node.kind() == Kind.VALUE) {
                value.add(heap.value);
            } else if (isConstant(Set.of(node))) {
                value.add(heap.constant.as(node.type()));
            } else if (node.kind() == Kind.MADE || (node.kind() == Kind.LIBRARY && isOnlyTheJdks(node))) {
                value.add(new Node(Kind.STATIC, node.type(), heap.outside.place()));
            } else {
                value.add(heap.outside);
            }
        }
        return value;
    }

    /** Whether no unknown object is behind it, and it is no function or stream, which would run code that is not followed. */
    private static boolean isOnlyTheJdks(Node node) {
        return !JdkMethods.isFunction(node.type())
                && !JdkMethods.isStream(node.type())
                && node.place().slot(Heap.BACKING).stream()
                        .allMatch(behind -> behind.kind() == Kind.LIBRARY
                                && behind.place().slot(Heap.BACKING).isEmpty());
    }

    /** Whether this field of an enum holds an immutable value in every constant. */
    boolean isConstant(FieldInfo field) {
        if (proof.program.hierarchy.isImmutable(field.type())) {
            proof.classes.addImmutable(Types.of(field.type()));
            return true;
        }
        String type = field.owner();
        while (!"java/lang/Enum".equals(proof.program.hierarchy.info(type).superclass())) {
            type = Objects.requireNonNull(proof.program.hierarchy.info(type).superclass());
        }
        Set<Node> held = new LinkedHashSet<>();
        Map<String, Set<Node>> constants = staticsOf(type);
        constants.values().stream()
                .flatMap(Set::stream)
                .forEach(constant -> held.addAll(constant.place().slot(Fields.slot(field))));
        return field.is(ClassFile.ACC_FINAL) && !constants.isEmpty() && isConstant(held);
    }

    /** If nothing can be changed through the objects, their classes become known to the proof. */
    private boolean isConstant(Set<Node> nodes) {
        Set<Node> all = Heap.reach(nodes, _ -> true);
        if (all.stream().anyMatch(node -> Heap.isChangeable(node) && !shielded.contains(node))
                || all.stream().anyMatch(this::hasUnseenOverride)) {
            return false;
        }
        for (Node node : all) {
            if (node.kind() == Kind.LAMBDA) {
                proof.classes.add(Objects.requireNonNull(node.place().lambda));
            } else if (node.kind() == Kind.MADE) {
                proof.classes.addConstant(node.type());
            }
        }
        return true;
    }

    private boolean hasUnseenOverride(Node node) {
        Lambda lambda = node.place().lambda;
        return lambda != null
                ? proof.classes.unseenOverride(lambda).isPresent()
                : node.kind() == Kind.MADE
                        && proof.classes.unseenOverride(node.type()).isPresent();
    }

    private void addShielded(Collection<Set<Node>> values) {
        Set<Node> roots = new LinkedHashSet<>();
        values.forEach(roots::addAll);
        Set<Node> all = Heap.reach(roots, _ -> true);
        // What a static holds, or some object does other than as the collection behind a view.
        Set<Node> held = new HashSet<>(roots);
        Set<Node> hidden = new HashSet<>();
        for (Node node : all) {
            node.place().slots.forEach((slot, nodes) -> (slot.equals(Heap.BACKING) ? hidden : held).addAll(nodes));
        }
        Set<Node> reachable = new HashSet<>(held);
        held.stream().filter(node -> !isShield(node)).forEach(node -> reachable.addAll(Heap.behind(node)));
        hidden.removeAll(reachable);
        all.stream().filter(Constants::isShield).forEach(hidden::add);
        hidden.stream()
                .filter(node -> !node.kind().isOpen() && node.kind() != Kind.STATIC && !node.place().isOutside)
                .filter(node -> node.kind() == Kind.LIBRARY || Types.isArray(node.type()))
                .forEach(shielded::add);
    }

    private static boolean isShield(Node node) {
        return node.place().traits.contains(Effect.Trait.SHIELDS);
    }

    private Map<String, Set<Node>> staticsOf(String type) {
        Map<String, Set<Node>> known = statics.get(type);
        if (known == null) {
            statics.put(type, Map.of());
            Method initialiser = proof.program.methods(type).get("<clinit>()V");
            known = Map.of();
            if (initialiser != null) {
                // An initialiser may do as it likes: it can call no shared object, and so reaches no state.
                Run run = new Run(proof, initialiser, (_, _, _) -> {});
                known = run.complete(false) ? run.fields.initialised() : known;
            }
            addShielded(known.values());
            statics.put(type, known);
        }
        return known;
    }
}
