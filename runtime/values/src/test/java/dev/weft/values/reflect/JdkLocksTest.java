package dev.weft.values.reflect;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.junit.jupiter.api.Test;

class JdkLocksTest {
    private final ReentrantReadWriteLock locks = new ReentrantReadWriteLock();
    private final Lock read = locks.readLock();
    private final Lock write = locks.writeLock();

    @Test
    void aWriterGetsTheLockThatAReaderHasLeftLocked() throws Exception {
        Thread holder = endAfter(read::lock);
        var writer = CompletableFuture.runAsync(write::lock, Thread::startVirtualThread);
        while (!locks.hasQueuedThreads()) {
            Thread.sleep(1);
        }
        JdkLocks.unlockFor(holder, read);
        writer.get(1, TimeUnit.MINUTES);
    }

    @Test
    void aHolderOfBothHalvesGivesUpEach() throws Exception {
        Thread holder = endAfter(() -> {
            write.lock();
            read.lock();
        });
        JdkLocks.unlockFor(holder, read);
        assertThat(locks.getReadLockCount()).isZero();
        assertThat(locks.isWriteLocked()).isTrue();
        JdkLocks.unlockFor(holder, write);
        assertThat(write.tryLock()).isTrue();
    }

    @Test
    @SuppressWarnings("LockNotBeforeTry")
    void aLivingReaderKeepsItsOwnHolds() throws Exception {
        int abandoned = 200_000;
        Thread holder = Thread.ofPlatform().unstarted(() -> {
            for (int i = 0; i < abandoned; i++) {
                read.lock();
            }
        });
        // The JDK counts the first reader's holds apart from the others'.
        read.lock();
        holder.start();
        holder.join();
        var unlocking = CompletableFuture.runAsync(() -> {
            for (int i = 0; i < abandoned; i++) {
                JdkLocks.unlockFor(holder, read);
            }
        });
        while (!unlocking.isDone()) {
            read.lock();
            read.unlock();
        }
        unlocking.get();
        read.unlock();
        assertThat(write.tryLock()).isTrue();
    }

    private static Thread endAfter(Runnable locking) throws InterruptedException {
        Thread thread = Thread.ofPlatform().start(locking);
        thread.join();
        return thread;
    }
}
