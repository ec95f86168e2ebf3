package dev.weft.values;

import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value whose parts are being written or read. The chain of parents is the walk's stack, and is used again for
 * the next value at the same depth unless it is {@linkplain #keep kept}. */
final class Node {
    private static final int PATH_END_STEPS = 6;
    private static final int KEPT_LEVELS = 8;

    final @Nullable Node parent;
    Kind kind = Roots.KIND;
    Object value = Kind.NO_PARTS;

    @Nullable
    Object[] parts = Kind.NO_PARTS;

    /** Which of its parent's parts this is. */
    int index;

    /** How many parts have been begun. */
    int begun;

    /** Empty unless the value is being read. */
    final In head = new In(Bytes.NONE);

    private @Nullable Node child;

    /** The plain JDK object that stands in for the JDK half of an application's subclass. */
    @Nullable
    Node base;

    /** While writing: the number of the outermost object, this one or above it, that keeps hashes; or -1. */
    int keeper = -1;

    /** While reading: how many nodes were waiting to be settled when this one began. */
    int firstUnsettled;

    /** While reading: the value's number. */
    int number;

    /** The value is in use, and stands in for the saved one. */
    boolean isReused;

    /** The value is in use and already right, so its parts are only passed over. */
    boolean leftAlone;

    /** Whether the value is new and will be used, so that its transient fields need their initialisers. */
    boolean isNew;

    /** What {@code this} means in an initialiser: the value, unless that is a scratch copy of a body. */
    Object self = Kind.NO_PARTS;

    Node(@Nullable Node parent) {
        this.parent = parent;
    }

    Node begin(Kind of, Object what, @Nullable Object[] itsParts) {
        kind = of;
        value = what;
        self = what;
        parts = itsParts;
        index = parent == null ? 0 : parent.begun - 1;
        begun = 0;
        return this;
    }

    /** The node for the part that has just been begun. */
    Node child() {
        if (child == null) {
            child = new Node(this);
        }
        return child;
    }

    /** Keeps the walk from using this node and those above it again, since it is needed after it has ended. */
    void keep() {
        for (Node node = this; node.parent != null && node.parent.child == node; node = node.parent) {
            node.parent.child = null;
        }
    }

    /** Lets go of the graph. Only the first few levels are kept for the next. */
    void clear() {
        int depth = 0;
        for (Node node = this; node != null && (depth == 0 || node.kind != Roots.KIND); node = node.child) {
            node.begin(Roots.KIND, Kind.NO_PARTS, Kind.NO_PARTS).head.reset(Bytes.NONE, 0, 0);
            node.base = null;
            node.child = ++depth < KEPT_LEVELS ? node.child : null;
        }
    }

    boolean isBeingRead() {
        return head.array() != Bytes.NONE;
    }

    /** The fields and indexes that lead to a part of this node, or to the node itself if {@code part} is negative. */
    String path(int part) {
        List<String> steps = new ArrayList<>();
        int at = part;
        for (Node node = this; node != null; at = node.index, node = node.parent) {
            if (at >= 0 && at < node.parts.length) {
                steps.add(node.kind.step(node, at));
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
