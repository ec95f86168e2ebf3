package dev.weft.objects.barrier;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.values.reflect.WeakIdentityMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A callback's changes are stored after it has released its shared monitors. The next holder of one may have read an original by
 * then, and would overwrite the change. So a thread that has one of those monitors while the changes are stored may not change those
 * originals until it has taken the monitor anew. If it changed one earlier, the callback fails instead.
 *
 * <p>Such a hold began during the call that has lent the values, so holds are noted only while this process has such a call.
 */
public final class LateStores {
    private static final AtomicInteger LOANS = new AtomicInteger();
    private static final AtomicInteger NOTED_HOLDS = new AtomicInteger();
    private static final AtomicLong CLOCK = new AtomicLong();
    private static final ThreadLocal<Map<Long, Hold>> HOLDS = ThreadLocal.withInitial(HashMap::new);

    /** The last store into each original. */
    private static final WeakIdentityMap<Store> STORES = new WeakIdentityMap<>();

    private static final class Hold {
        long began = CLOCK.incrementAndGet();
        int entries = 1;
    }

    private static final class Store {
        final Set<Long> monitors;
        volatile long ended = Long.MAX_VALUE;

        Store(Set<Long> monitors) {
            this.monitors = new HashSet<>(monitors);
        }
    }

    private LateStores() {}

    /** A call that lends changeable values begins, or has taken them back. */
    public static void countLoans(int change) {
        LOANS.addAndGet(change);
    }

    static boolean any() {
        return NOTED_HOLDS.get() > 0;
    }

    private static boolean isWatching() {
        return LOANS.get() > 0 || any();
    }

    // Holds

    /** The name that the monitor has in call chains, on all members. */
    public static long nameOf(Ref ref) {
        ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
        return segment == null ? ref.hash() : segment.monitorName(ref);
    }

    public static void entered(Ref ref) {
        if (isWatching()) {
            entered(nameOf(ref));
        }
    }

    private static void entered(long monitor) {
        Hold hold = any() ? HOLDS.get().get(monitor) : null;
        if (hold != null) {
            hold.entries++;
        } else if (LOANS.get() > 0) {
            NOTED_HOLDS.incrementAndGet();
            HOLDS.get().put(monitor, new Hold());
        }
    }

    /** The thread has the monitor again after a wait. */
    public static void regained(Ref ref) {
        if (!isWatching()) {
            return;
        }
        long monitor = nameOf(ref);
        Hold hold = any() ? HOLDS.get().get(monitor) : null;
        if (hold != null) {
            hold.began = CLOCK.incrementAndGet();
        } else {
            entered(monitor);
        }
    }

    public static void exiting(Ref ref) {
        if (any()) {
            exiting(nameOf(ref));
        }
    }

    private static void exiting(long monitor) {
        Hold hold = any() ? HOLDS.get().get(monitor) : null;
        if (hold != null && --hold.entries == 0) {
            HOLDS.get().remove(monitor);
            NOTED_HOLDS.decrementAndGet();
        }
    }

    /** A call enters an object, and may have taken monitors on other members. Returns those, for {@link #leaving} at its end. */
    public static List<Long> arriving() {
        List<Long> monitors = isWatching() ? held() : List.of();
        monitors.forEach(LateStores::entered);
        return monitors;
    }

    public static void leaving(List<Long> monitors) {
        monitors.forEach(LateStores::exiting);
    }

    private static List<Long> held() {
        ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
        return segment == null ? List.of() : segment.callChain().monitors();
    }

    // Stores

    /** Comes before the originals are compared and filled, for a callback that took those monitors. The result is run afterwards. */
    public static Runnable storing(List<Object> originals, Set<Long> monitors) {
        Store store = new Store(monitors);
        if (!monitors.isEmpty()) {
            held().forEach(store.monitors::remove);
        }
        if (store.monitors.isEmpty()) {
            return () -> {};
        }
        for (Object original : originals) {
            PartType.of(original).claiming();
            STORES.put(original, store);
        }
        return () -> {
            store.ended = CLOCK.incrementAndGet();
            if (!any()) {
                originals.forEach(original -> STORES.remove(original, store));
            }
        };
    }

    /** Comes before and after a change to the target, which may be a view of an original. */
    static void changing(Object target) {
        Object original = HOLDS.get().isEmpty() ? null : PartType.behind(target, LateStores::mayBeStale);
        if (original != null && !Parts.isInCodec()) {
            throw new RefusedError("This thread may not change " + ChangeNames.of(original)
                    + " in this hold: a callback changed it, and released the same monitor before its change could be"
                    + " stored, so this thread may have read the old value. Hold the monitor around the whole call of the"
                    + " callback.");
        }
    }

    private static boolean mayBeStale(Object original) {
        Store store = STORES.get(original);
        return store != null
                && store.monitors.stream()
                        .map(HOLDS.get()::get)
                        .anyMatch(hold -> hold != null && hold.began < store.ended);
    }
}
