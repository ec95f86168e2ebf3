package dev.weft.thread.jvm;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A weakly held value for each of some Java threads. It takes no lock, since it is used under the loop lock and by
 * threads that must not leave their carriers.
 */
public final class ThreadMap<T> {
    private static final int PUTS_BETWEEN_SWEEPS = 1_024;

    private final Map<Long, WeakReference<T>> byId = new ConcurrentSkipListMap<>();
    private final AtomicInteger putsBeforeSweep = new AtomicInteger(PUTS_BETWEEN_SWEEPS);

    public void put(Thread thread, T value) {
        byId.put(thread.threadId(), new WeakReference<>(value));
        if (putsBeforeSweep.decrementAndGet() == 0) {
            byId.values().removeIf(reference -> reference.refersTo(null));
            putsBeforeSweep.set(PUTS_BETWEEN_SWEEPS + byId.size());
        }
    }

    public @Nullable T get(Thread thread) {
        WeakReference<T> reference = byId.get(thread.threadId());
        return reference == null ? null : reference.get();
    }

    /** Returns whether the thread had a value. */
    boolean remove(Thread thread) {
        return !byId.isEmpty() && byId.remove(thread.threadId()) != null;
    }
}
