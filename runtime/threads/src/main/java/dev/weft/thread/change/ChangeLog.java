package dev.weft.thread.change;

import dev.weft.loop.SpinLock;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What some code has changed, as the {@code WriteBarrier} reported it. Most of the objects may be no part of any state,
 * such as the buffer of a {@code toString}. Only a snapshot can tell.
 */
public final class ChangeLog {
    /** Bounds the garbage that a log keeps alive. */
    private static final int MOST_TARGETS = 1 << 20;

    private final SpinLock lock = new SpinLock();

    /** With the time of each one's last report. */
    private @Nullable IdentityHashMap<Object, Integer> targets;

    private @Nullable Object latest;
    private boolean incomplete;
    private boolean hasPart;
    private long fields;
    private long assigned;

    private Integer time = 0;
    private int incompleteAt;

    /** By bit number: when each field was last assigned. Null until the first tick. */
    private int @Nullable [] assignedAt;

    /** For a call's log. Clearing the log keeps them. */
    private volatile List<Baseline> baselines = List.of();

    /** Null stands for an object that is not known. */
    public void add(@Nullable Object target) {
        try (var _ = lock.lock()) {
            if (target == null || isFullNow()) {
                incomplete = true;
                incompleteAt = time;
                return;
            }
            if (target == latest) {
                return;
            }
            if (targets == null) {
                targets = new IdentityHashMap<>(4);
            }
            latest = target;
            targets.put(target, time);
        }
    }

    private boolean isFullNow() {
        return targets != null && targets.size() >= MOST_TARGETS;
    }

    /** Whether the next new target would make it incomplete. */
    public boolean needsRoom() {
        try (var _ = lock.lock()) {
            return !incomplete && isFullNow();
        }
    }

    /** Forgets these targets, if that frees enough to be worth a pass over the state each time. */
    public void makeRoom(List<Object> garbage) {
        try (var _ = lock.lock()) {
            if (targets != null && garbage.size() >= MOST_TARGETS / 2) {
                garbage.forEach(targets::remove);
                latest = null;
            }
        }
    }

    public boolean has(Object target) {
        try (var _ = lock.lock()) {
            return target == latest || (targets != null && targets.containsKey(target));
        }
    }

    /** Returns a time that is later than that of all reports so far, and no later than that of any to come. */
    public int tick() {
        try (var _ = lock.lock()) {
            assignedAt = assignedAt == null ? new int[Long.SIZE] : assignedAt;
            latest = null;
            time = time + 1;
            return time;
        }
    }

    public List<Object> targetsSince(int tick) {
        try (var _ = lock.lock()) {
            return targets == null
                    ? List.of()
                    : targets.entrySet().stream()
                            .filter(target -> target.getValue() >= tick)
                            .map(Map.Entry::getKey)
                            .toList();
        }
    }

    /** The fields that were assigned since then, or all if an unknown object was changed. */
    public long fieldsSince(int tick) {
        try (var _ = lock.lock()) {
            long since = incomplete && incompleteAt >= tick ? -1 : 0;
            for (int bit = 0; assignedAt != null && bit < Long.SIZE; bit++) {
                since |= assignedAt[bit] >= tick ? 1L << bit : 0;
            }
            return since;
        }
    }

    public List<Baseline> baselines() {
        return baselines;
    }

    /** For the object's saver. It takes the place of those that have only fields that it has too. */
    public void addBaseline(Baseline next) {
        baselines = Stream.concat(
                        baselines.stream().filter(earlier -> (earlier.fields() & ~next.fields()) != 0), Stream.of(next))
                .toList();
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
            for (long left = more; assignedAt != null && left != 0; left &= left - 1) {
                assignedAt[Long.numberOfTrailingZeros(left)] = time;
            }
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
            return targets == null ? List.of() : List.copyOf(targets.keySet());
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
