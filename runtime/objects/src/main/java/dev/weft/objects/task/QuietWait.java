package dev.weft.objects.task;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;

/** Waits for a future and runs nothing meanwhile. The JDK's own waits run the future's stages, and a pool worker's queued jobs. */
public final class QuietWait implements ForkJoinPool.ManagedBlocker {
    private final CountDownLatch done = new CountDownLatch(1);
    private final long nanos;

    private QuietWait(long nanos) {
        this.nanos = nanos;
    }

    /** Returns whether the future is done. {@link Long#MAX_VALUE} is no limit. */
    public static boolean await(CompletableFuture<?> future, long nanos) throws InterruptedException {
        QuietWait wait = new QuietWait(nanos);
        var _ = future.whenComplete((_, _) -> wait.done.countDown());
        ForkJoinPool.managedBlock(wait);
        return future.isDone();
    }

    @Override
    public boolean block() throws InterruptedException {
        if (nanos == Long.MAX_VALUE) {
            done.await();
        } else {
            var _ = done.await(nanos, TimeUnit.NANOSECONDS);
        }
        return true;
    }

    @Override
    public boolean isReleasable() {
        return done.getCount() == 0;
    }
}
