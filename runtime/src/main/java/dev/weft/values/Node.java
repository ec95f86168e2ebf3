package dev.weft.values;

import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value whose parts are being written or read. The chain of parents is the walk's stack. */
final class Node {
    private static final int PATH_END_STEPS = 6;
    private static final In NO_HEAD = new In(new byte[0]);

    final @Nullable Node parent;
    final Kind kind;
    final Object value;
    final @Nullable Object[] parts;

    /** Which of its parent's parts this is. */
    final int index;

    /** How many parts have been begun. */
    int begun;

    In head = NO_HEAD;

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
    Object self;

    Node(@Nullable Node parent, Kind kind, Object value, @Nullable Object[] parts) {
        this.parent = parent;
        this.kind = kind;
        this.value = value;
        this.self = value;
        this.parts = parts;
        this.index = parent == null ? 0 : parent.begun - 1;
    }

    boolean isBeingRead() {
        return head != NO_HEAD;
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
