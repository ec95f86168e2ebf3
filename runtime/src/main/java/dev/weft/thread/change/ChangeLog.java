package dev.weft.thread.change;

import dev.weft.loop.SpinLock;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What some code has changed, as the {@code WriteBarrier} reported it. Most of the objects may be no part of any state,
 * such as the buffer of a {@code toString}. Only a snapshot can tell.
 */
public final class ChangeLog {
    /** Bounds the garbage that a log keeps alive. */
    private static final int MOST_TARGETS = 1 << 20;

    private final SpinLock lock = new SpinLock();
    private @Nullable Set<Object> targets;
    private @Nullable Object latest;
    private boolean incomplete;
    private boolean hasPart;
    private long fields;
    private long assigned;

    /** Null stands for an object that is not known. */
    public void add(@Nullable Object target) {
        try (var _ = lock.lock()) {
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
    }

    public boolean has(Object target) {
        try (var _ = lock.lock()) {
            return target == latest || (targets != null && targets.contains(target));
        }
    }

    /** One of the objects is in the state. These fields count as changed, wherever it is by the time of the save. */
    public void foundPart(long in) {
        try (var _ = lock.lock()) {
            hasPart = true;
            fields |= in;
        }
    }

    /** Whether one of the objects is already known to be in the state. */
    public boolean hasPart() {
        try (var _ = lock.lock()) {
            return hasPart;
        }
    }

    public long foundIn() {
        try (var _ = lock.lock()) {
            return fields;
        }
    }

    public void assign(long more) {
        try (var _ = lock.lock()) {
            assigned |= more;
        }
    }

    /** The fields of the body itself that were given a value. */
    public long assigned() {
        try (var _ = lock.lock()) {
            return assigned;
        }
    }

    public List<Object> targets() {
        try (var _ = lock.lock()) {
            return targets == null ? List.of() : List.copyOf(targets);
        }
    }

    /** Whether anything that the code had reached may have changed. */
    public boolean isIncomplete() {
        try (var _ = lock.lock()) {
            return incomplete;
        }
    }

    public boolean hasOnlyAssignments() {
        try (var _ = lock.lock()) {
            return targets == null && !incomplete;
        }
    }

    public boolean isEmpty() {
        try (var _ = lock.lock()) {
            return assigned == 0 && targets == null && !incomplete;
        }
    }

    public void clear() {
        try (var _ = lock.lock()) {
            targets = null;
            latest = null;
            incomplete = false;
            hasPart = false;
            fields = 0;
            assigned = 0;
        }
    }
}
