package dev.weft.values.lending;

import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.reflect.WeakIdentityMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Notes which objects {@code synchronized} blocks lock while some call in this process has borrowed values. */
public final class LockedCopies {
    private static final AtomicInteger BORROWERS = new AtomicInteger();
    private static final WeakIdentityMap<Boolean> LOCKED = new WeakIdentityMap<>();

    private LockedCopies() {}

    /** Only objects with an identity hash code are noted, which spares most other locks. */
    static void prepare(Object copy) {
        var _ = System.identityHashCode(copy);
    }

    public static void beginWatching() {
        BORROWERS.incrementAndGet();
    }

    public static void endWatching() {
        BORROWERS.decrementAndGet();
    }

    /** Any thread is about to lock a plain object. */
    public static void locking(@Nullable Object lock) {
        if (BORROWERS.get() > 0 && lock != null && IdentityHashes.mayHaveOne(lock) && !includes(lock)) {
            LOCKED.put(lock, true);
        }
    }

    static boolean includes(Object copy) {
        return !LOCKED.isEmpty() && LOCKED.get(copy) != null;
    }
}
