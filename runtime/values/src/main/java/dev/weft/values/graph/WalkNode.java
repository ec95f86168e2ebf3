package dev.weft.values.graph;

import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.TypeCodec;
import dev.weft.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node with its place in a walk. The chain of parents is the walk's stack. A node is used again for the next value at
 * the same depth, unless it is {@linkplain #keep kept}.
 */
final class WalkNode extends GraphNode {
    private static final int PATH_END_STEPS = 6;
    private static final int KEPT_LEVELS = 8;

    private final @Nullable WalkNode parent;
    private @Nullable WalkNode child;

    /** Which of its parent's parts this is. */
    int index;

    /** How many parts have been begun. */
    int begun;

    /** While writing: the number of the outermost object, this one or above it, that keeps hashes; or -1. */
    int keeper = -1;

    /** While reading: how many nodes were waiting to be settled when this one began. */
    int firstUnsettled;

    /** While reading: the value's number. */
    int number;

    /** While reading: the number after those of all its parts. */
    int end;

    /** While reading: the lowest number of an unfinished object that it or its parts refer to, or else its own. */
    int lowest;

    /** While reading: where {@link TypeCodec#fill} began in the head; negative until then. */
    int filledFrom;

    /** While reading: the value has yet to be resolved. */
    boolean resolves;

    /** While reading: those that have mentioned the value since it was filled, and before it was resolved. */
    private @Nullable List<WalkNode> holders;

    /** While reading: the value is in use and already right, so its parts are only passed over. */
    boolean leftAlone;

    WalkNode(@Nullable WalkNode parent) {
        super(RootsCodec.INSTANCE);
        this.parent = parent;
    }

    WalkNode begin(TypeCodec codec, Object value, @Nullable Object[] parts) {
        reset(codec, value, parts);
        index = parent == null ? 0 : parent.begun - 1;
        begun = 0;
        filledFrom = -1;
        holders = null;
        return this;
    }

    @Override
    public @Nullable WalkNode parent() {
        return parent;
    }

    /** The node for the part that has just been begun. */
    WalkNode child() {
        if (child == null) {
            child = new WalkNode(this);
        }
        return child;
    }

    /** Keeps the walk from using this node and those above it again, since it is needed after it has ended. */
    void keep() {
        for (WalkNode node = this; node.parent != null && node.parent.child == node; node = node.parent) {
            node.parent.child = null;
        }
    }

    void addHolder(WalkNode holder) {
        holders = holders == null ? new ArrayList<>() : holders;
        if (holders.isEmpty() || holders.getLast() != holder) {
            holder.keep();
            holders.add(holder);
        }
    }

    /** Puts the object among the parts of those that have mentioned this value. Returns all holders that are filled already. */
    List<WalkNode> replaceInHolders(Object resolved) {
        List<WalkNode> all = new ArrayList<>(holders == null ? List.of() : holders);
        for (WalkNode holder : all) {
            Arrays.asList(holder.parts()).replaceAll(part -> part == value() ? resolved : part);
        }
        all.add(Objects.requireNonNull(parent));
        all.removeIf(holder -> holder.filledFrom < 0);
        return all;
    }

    /** Makes it ready to be filled again. */
    WalkNode rewound() {
        head().rewind(filledFrom);
        return this;
    }

    /** Lets go of the graph. Only the first few levels are kept for the next. */
    void clear() {
        int depth = 0;
        for (WalkNode node = this;
                node != null && (depth == 0 || node.codec() != RootsCodec.INSTANCE);
                node = node.child) {
            node.begin(RootsCodec.INSTANCE, TypeCodec.NO_PARTS, TypeCodec.NO_PARTS);
            node.head().reset(Bytes.NONE, 0, 0);
            node.child = ++depth < KEPT_LEVELS ? node.child : null;
        }
    }

    /** The fields and indexes that lead to a part of this node, or to the node itself if {@code part} is negative. */
    String path(int part) {
        List<String> steps = new ArrayList<>();
        int at = part;
        for (WalkNode node = this; node != null; at = node.index, node = node.parent) {
            if (at >= 0 && at < node.parts().length) {
                steps.add(node.codec().step(node, at));
            }
        }
        Collections.reverse(steps);
        int hidden = steps.size() - 2 * PATH_END_STEPS;
        if (hidden > 1) {
            steps.subList(PATH_END_STEPS, PATH_END_STEPS + hidden).clear();
            steps.add(PATH_END_STEPS, ".(" + hidden + " more)");
        }
        return String.join("", steps);
    }
}
