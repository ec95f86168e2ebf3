package dev.weft.values.lending;

import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.reflect.WeakIdentityMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Notes the locks that {@code synchronized} blocks take while a call has borrowed values. Its changes are stored only after it has
 * released those, so none of them guards the originals.
 */
public final class LockWatch implements AutoCloseable {
    private static final AtomicInteger BORROWERS = new AtomicInteger();
    private static final WeakIdentityMap<Boolean> LOCKED = new WeakIdentityMap<>();
    private static final ThreadLocal<@Nullable LockWatch> INNERMOST = new ThreadLocal<>();

    private final @Nullable LockWatch outer = INNERMOST.get();
    private final LongConsumer onSharedLock;

    LockWatch(LongConsumer onSharedLock) {
        this.onSharedLock = onSharedLock;
        INNERMOST.set(this);
        BORROWERS.incrementAndGet();
    }

    @Override
    public void close() {
        BORROWERS.decrementAndGet();
        INNERMOST.set(outer);
    }

    /** Only objects with an identity hash code are noted, which spares most other locks. */
    static void prepare(Object copy) {
        var _ = System.identityHashCode(copy);
    }

    /** Whether any call in this process has borrowed values. */
    public static boolean any() {
        return BORROWERS.get() > 0;
    }

    /** The calling thread takes the shared monitor of this name. */
    public static void lockingShared(long name) {
        LockWatch watch = any() ? INNERMOST.get() : null;
        if (watch != null) {
            watch.onSharedLock.accept(name);
        }
    }

    /** Any thread is about to lock a plain object. */
    public static void locking(@Nullable Object lock) {
        if (any() && lock != null && IdentityHashes.mayHaveOne(lock) && !includes(lock)) {
            LOCKED.put(lock, true);
        }
    }

    static boolean includes(Object copy) {
        return !LOCKED.isEmpty() && LOCKED.get(copy) != null;
    }
}
