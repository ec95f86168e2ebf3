package dev.weft.thread;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What some code has changed, as the {@link Barrier} reported it. Most of the objects may be no part of any state, such
 * as the buffer of a {@code toString}. Only a snapshot can tell.
 */
final class ChangeLog {
    /** Bounds the garbage that a log keeps alive. */
    private static final int MOST_TARGETS = 1 << 20;

    private @Nullable Set<Object> targets;
    private @Nullable Object latest;
    private boolean incomplete;
    private boolean hasPart;
    private long assigned;

    /** Null stands for an object that is not known. */
    synchronized void add(@Nullable Object target) {
        if (target == null || (targets != null && targets.size() >= MOST_TARGETS)) {
            incomplete = true;
            return;
        }
        if (target == latest) {
            return;
        }
        if (targets == null) {
            targets = Collections.newSetFromMap(new IdentityHashMap<>(4));
        }
        latest = target;
        targets.add(target);
    }

    synchronized boolean has(Object target) {
        return target == latest || (targets != null && targets.contains(target));
    }

    synchronized void foundPart() {
        hasPart = true;
    }

    /** Whether one of the objects is already known to be in the state. */
    synchronized boolean hasPart() {
        return hasPart;
    }

    synchronized void assign(long fields) {
        assigned |= fields;
    }

    /** The fields of the body itself that were given a value. */
    synchronized long assigned() {
        return assigned;
    }

    synchronized List<Object> targets() {
        return targets == null ? List.of() : List.copyOf(targets);
    }

    /** Whether anything that the code had reached may have changed. */
    synchronized boolean isIncomplete() {
        return incomplete;
    }

    synchronized boolean hasOnlyAssignments() {
        return targets == null && !incomplete;
    }

    synchronized boolean isEmpty() {
        return assigned == 0 && hasOnlyAssignments();
    }

    synchronized void clear() {
        targets = null;
        latest = null;
        incomplete = false;
        hasPart = false;
        assigned = 0;
    }
}
