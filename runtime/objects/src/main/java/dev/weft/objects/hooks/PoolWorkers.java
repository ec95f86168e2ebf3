package dev.weft.objects.hooks;

import dev.weft.jdk.JdkField;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.Lock;

/** Finds the threads that a {@link ThreadPoolExecutor} would not interrupt as it stops, since their status is set. */
final class PoolWorkers {
    private static final VarHandle DELEGATE = JdkField.DELEGATED_EXECUTOR.handle();
    private static final VarHandle LOCK = JdkField.POOL_LOCK.handle();
    private static final VarHandle WORKERS = JdkField.POOL_WORKERS.handle();
    private static final VarHandle THREAD = JdkField.POOL_WORKER_THREAD.handle();
    private static final Overrides OWN_STOP = new Overrides("shutdownNow");

    private PoolWorkers() {}

    /** Empty for any other kind of executor, and for a subclass that stops in its own way. */
    static List<Thread> interruptedIn(ExecutorService executor) {
        if (DELEGATE.coordinateTypes().getFirst().isInstance(executor)) {
            return interruptedIn((ExecutorService) DELEGATE.get(executor));
        }
        if (!(executor instanceof ThreadPoolExecutor pool) || OWN_STOP.anyIn(pool)) {
            return List.of();
        }
        Lock lock = (Lock) LOCK.get(pool);
        lock.lock();
        try {
            return ((Set<?>) WORKERS.get(pool))
                    .stream()
                            .map(worker -> (Thread) THREAD.get(worker))
                            .filter(Thread::isInterrupted)
                            .toList();
        } finally {
            lock.unlock();
        }
    }
}
