package dev.weft.values.reflect;

import java.util.concurrent.locks.AbstractOwnableSynchronizer;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock.ReadLock;
import java.util.concurrent.locks.ReentrantReadWriteLock.WriteLock;

/** Unlocks the JDK's locks for threads that never will. */
public final class JdkLocks {
    private static final FieldSlot OWNER = FieldSlot.of(AbstractOwnableSynchronizer.class, "exclusiveOwnerThread");
    private static final Class<?> READ_WRITE = Classes.jdkClass(ReentrantReadWriteLock.class.getName() + "$Sync");
    private static final FieldSlot FIRST_READER = FieldSlot.of(READ_WRITE, "firstReader");
    private static final FieldSlot FIRST_READERS_HOLDS = FieldSlot.of(READ_WRITE, "firstReaderHoldCount");

    private JdkLocks() {}

    /** Gives up one hold of the holder's. Other kinds of lock are left alone, since their code is the application's. */
    public static void unlockFor(Thread holder, Lock lock) {
        Class<?> type = lock.getClass();
        if (type != ReentrantLock.class && type != WriteLock.class && type != ReadLock.class) {
            return;
        }
        Object sync = FieldSlot.of(type, "sync").require(lock);
        if (type == ReadLock.class) {
            // Only the first reader's count is kept outside its own thread.
            Object first = FIRST_READER.get(sync);
            long holds = FIRST_READERS_HOLDS.bits(sync);
            FIRST_READER.set(sync, Thread.currentThread());
            FIRST_READERS_HOLDS.setBits(sync, 2);
            lock.unlock();
            FIRST_READERS_HOLDS.setBits(sync, holds);
            FIRST_READER.set(sync, first);
        } else if (OWNER.get(sync) == holder) {
            OWNER.set(sync, Thread.currentThread());
            lock.unlock();
            if (OWNER.get(sync) == Thread.currentThread()) {
                OWNER.set(sync, holder);
            }
        }
    }
}
