package dev.weft.values.graph;

import dev.weft.RefusedError;
import dev.weft.values.bytecode.HashUse;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.KeyUse;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.ValueException;
import dev.weft.values.keys.DistinctKeys;
import dev.weft.values.keys.KeyErrors;
import dev.weft.values.object.SavedData;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Does all that needs the application's code, for a graph or a closed part of one whose objects are all filled. First hash
 * collections get their keys, then {@link Rebuilding} runs initialisers and hooks, then keys and orders are checked, and last
 * objects are resolved.
 */
final class Settling {
    static final int ROUNDS = 8;

    /** What it needs of the reader. */
    interface Graph extends ReadContext {
        Reading reading();

        /** Whether it brings a callback's changes. Its keys may then lead to originals that have yet to get theirs. */
        boolean changesOriginals();

        /** Whether something in it is held twice, or has the body. Otherwise each node needs only those before it. */
        boolean isEntangled();

        /** The objects from that number on that can change, and belong to this graph alone. */
        List<Object> changeable(int first);

        /** Makes the libraries' sets and maps among its parts find their keys. Returns whether any has been changed. */
        boolean mendTables(WalkNode holder);

        /** Gives the object the identity hash code that it was written with, or else notes that it has another. */
        void giveHash(Object value, int written);

        RefusedError refusal(ValueException reason, WalkNode node);
    }

    private final Graph graph;

    /** In post-order. */
    private final List<WalkNode> nodes;

    private final int firstNumber;

    Settling(Graph graph, List<WalkNode> nodes, int firstNumber) {
        this.graph = graph;
        this.nodes = nodes;
        this.firstNumber = firstNumber;
    }

    void run() {
        Rebuilding rebuilding = Rebuilding.maybeOf(graph, nodes);
        boolean entangled = graph.isEntangled() && nodes.size() > 1;
        if (rebuilding == null) {
            keepAll(addKeys(nodes, nodes, entangled));
        } else {
            Set<WalkNode> again = rebuild(rebuilding, entangled);
            keepAll(addKeys(again, nodes, rebuilding.hasParts() || entangled));
        }
        nodes.forEach(this::reorder);
        resolve();
    }

    /** For after {@link #run}, if some keys have changed since. */
    void addKeysAgain() {
        keepAll(addKeys(nodes, nodes, true));
        nodes.forEach(this::reorder);
    }

    /** Returns the collections that must be settled once more. */
    private Set<WalkNode> rebuild(Rebuilding rebuilding, boolean entangled) {
        Set<WalkNode> again = withKeysAmong(rebuilding.values());
        again.forEach(node -> node.codec().keepAll(node, false));
        List<WalkNode> ready =
                nodes.stream().filter(node -> !again.contains(node)).toList();
        for (WalkNode node : addKeys(ready, ready, entangled).keySet()) {
            keepAll(node);
            again.add(node);
        }
        SavedData saved = rebuilding.seesState() ? new SavedData(graph.changeable(firstNumber)) : null;
        boolean moved = !again.isEmpty();
        for (WalkNode node : nodes) {
            if (again.contains(node)
                    && !addKeys(List.of(node), List.of(node), false).isEmpty()) {
                keepAll(node);
            }
            moved |= saved != null && reorder(node);
            moved |= saved != null && rebuilding.seesState(node) && graph.mendTables(node);
            rebuilding.complete(node);
        }
        rebuilding.validate();
        if (saved != null && saved.restore(rebuilding::isAdded) && !moved) {
            rebuilding.changedState();
        }
        return again;
    }

    /** A key that is hashed before its transient fields are set might keep a wrong hash for good. */
    private Set<WalkNode> withKeysAmong(List<Object> incomplete) {
        Set<@Nullable Object> keys = Collections.newSetFromMap(new IdentityHashMap<>());
        incomplete.stream()
                .filter(value -> !HashUse.of(value.getClass()).byIdentity())
                .forEach(keys::add);
        Set<WalkNode> found = new LinkedHashSet<>();
        for (WalkNode node : keys.isEmpty() ? List.<WalkNode>of() : nodes) {
            if (node.codec().is(TypeCodec.SETTLES)
                    && node.codec().keys(node).stream().anyMatch(keys::contains)) {
                found.add(node);
            }
        }
        return found;
    }

    /**
     * Settles those that are due, and returns those among all that are not right. One round does for a tree. In a cycle a key
     * may hash a collection that comes later: then those that went wrong are settled again.
     */
    private Map<WalkNode, ValueException> addKeys(Collection<WalkNode> first, List<WalkNode> all, boolean thorough) {
        return KeyUse.SEARCH.during(() -> addKeysInRounds(first, all, thorough));
    }

    private Map<WalkNode, ValueException> addKeysInRounds(
            Collection<WalkNode> first, List<WalkNode> all, boolean thorough) {
        Collection<WalkNode> due = first;
        for (int round = 1; ; round++) {
            Map<WalkNode, ValueException> wrong = new LinkedHashMap<>();
            for (WalkNode node : due) {
                try {
                    if (node.codec().is(TypeCodec.SETTLES)) {
                        askingKeys(node, () -> node.codec().settle(node));
                    }
                } catch (RuntimeException | StackOverflowError e) {
                    wrong.put(node, KeyErrors.thrownWhileSettling(e));
                }
            }
            for (WalkNode node : all) {
                try {
                    if (node.codec().is(TypeCodec.SETTLES)
                            && !wrong.containsKey(node)
                            && !useOf(node).during(() -> node.codec().isIntact(node, thorough))) {
                        wrong.put(node, KeyErrors.keysCollapsed());
                    }
                } catch (RuntimeException | StackOverflowError e) {
                    wrong.put(node, KeyErrors.thrownWhileSettling(e));
                }
            }
            if (wrong.isEmpty() || !thorough || round == ROUNDS) {
                return wrong;
            }
            due = wrong.keySet();
        }
    }

    /** A call can still be refused, but a state has been acknowledged. */
    private void keepAll(Map<WalkNode, ValueException> wrong) {
        wrong.forEach((node, reason) -> {
            if (graph.reading() == Reading.CALL && !graph.changesOriginals()) {
                throw graph.refusal(reason, node);
            }
            keepAll(node);
            DistinctKeys.excuse(node.codec().keys(node));
        });
    }

    private void keepAll(WalkNode node) {
        askingKeys(node, () -> node.codec().keepAll(node, true));
    }

    private void askingKeys(WalkNode node, Runnable code) {
        useOf(node).during(() -> {
            code.run();
            return 0;
        });
    }

    /** A call is refused if a key does not answer, so it asks deleted ones too. */
    private KeyUse useOf(WalkNode node) {
        GraphNode collection = Objects.requireNonNullElse(node.superclass(), node);
        return graph.isState() && !collection.codec().needsEveryKey(collection) ? KeyUse.EXISTING : KeyUse.SEARCH;
    }

    /** A save's trial copy has the live order, even if that is unchecked. Its scratch body could not be passed to a key. */
    private boolean reorder(WalkNode node) {
        return node.codec().is(TypeCodec.ORDERED)
                && (!graph.isState() || graph.reading() == Reading.LOAD)
                && node.codec().reorder(node);
    }

    /** As in Java's serialisation, a part that refers back to a replaced object keeps the unresolved one. */
    private void resolve() {
        List<WalkNode> due = new ArrayList<>();
        for (WalkNode node : nodes) {
            if (node.resolves) {
                due.add(node);
            }
        }
        if (due.isEmpty()) {
            return;
        }
        SavedData saved = new SavedData(graph.changeable(firstNumber));
        Set<WalkNode> holders = new LinkedHashSet<>();
        TreeMap<Integer, WalkNode> stale = new TreeMap<>();
        for (WalkNode node : due) {
            Collection<WalkNode> inside = stale.subMap(node.number, node.end).values();
            refill(List.copyOf(inside).reversed());
            inside.clear();
            Object resolved = resolved(node);
            if (resolved != node.value()) {
                graph.giveHash(resolved, System.identityHashCode(node.value()));
                graph.replace(node, resolved);
                for (WalkNode holder : node.replaceInHolders(resolved)) {
                    stale.put(holder.number, holder);
                    holders.add(holder);
                }
            }
        }
        saved.restore((_, field) ->
                due.stream().anyMatch(node -> node.codec().addedFields().contains(field)));
        refill(List.copyOf(holders));
    }

    private Object resolved(WalkNode node) {
        try {
            return node.codec().resolve(node.value());
        } catch (ValueException e) {
            if (graph.reading() != Reading.LOAD || !node.codec().survivesResolve(e)) {
                throw graph.refusal(e, node);
            }
            Reading.warn(e);
            return node.value();
        }
    }

    private void refill(List<WalkNode> holders) {
        holders.forEach(holder -> holder.codec().fill(holder.rewound(), graph));
        keepAll(addKeys(holders, holders, holders.size() > 1));
        holders.forEach(this::reorder);
    }
}
