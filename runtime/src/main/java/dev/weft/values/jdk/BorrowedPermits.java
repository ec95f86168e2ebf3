package dev.weft.values.jdk;

import dev.weft.values.reflect.FieldSlot;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** How many of each semaphore's permits running calls have borrowed. They are saved as free. */
public final class BorrowedPermits {
    private static final FieldSlot SYNC = FieldSlot.of(Semaphore.class, "sync");

    /** By the semaphore's sync, which a subclass shares with the plain copy that is written for it. No count is 0. */
    private static final Map<Object, Integer> COUNTS = new ConcurrentHashMap<>();

    private BorrowedPermits() {}

    public static void add(Semaphore semaphore, int change) {
        COUNTS.merge(SYNC.require(semaphore), change, (count, more) -> count + more == 0 ? null : count + more);
    }

    static int of(Semaphore semaphore) {
        return COUNTS.getOrDefault(SYNC.require(semaphore), 0);
    }
}
