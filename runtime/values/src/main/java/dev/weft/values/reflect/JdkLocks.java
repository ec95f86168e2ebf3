package dev.weft.values.reflect;

import dev.weft.jdk.JdkField;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock.ReadLock;
import java.util.concurrent.locks.ReentrantReadWriteLock.WriteLock;

/** Looks into the JDK's locks, and unlocks them for threads that never will. */
public final class JdkLocks {
    private static final FieldSlot OWNER = FieldSlot.of(JdkField.SYNC_OWNER);
    private static final FieldSlot STATE = FieldSlot.of(JdkField.LONG_SYNC_STATE);

    /** A read-write lock counts all read holds in the upper half of its state. */
    private static final long READ_HOLD = 1L << Integer.SIZE;

    private JdkLocks() {}

    /** Whether any thread has this half or the other one, since a copy of either would not exclude that thread. */
    public static boolean isEitherHalfHeld(Lock half) {
        JdkField sync = half instanceof ReadLock ? JdkField.READ_LOCK_SYNC : JdkField.WRITE_LOCK_SYNC;
        return STATE.bits(FieldSlot.of(sync).require(half)) != 0;
    }

    /** Gives up one hold of the holder's. Other kinds of lock are left alone, since their code is the application's. */
    public static void unlockFor(Thread holder, Lock lock) {
        Class<?> type = lock.getClass();
        if (type != ReentrantLock.class && type != WriteLock.class && type != ReadLock.class) {
            return;
        }
        JdkField field = type == ReentrantLock.class
                ? JdkField.LOCK_SYNC
                : type == ReadLock.class ? JdkField.READ_LOCK_SYNC : JdkField.WRITE_LOCK_SYNC;
        Object sync = FieldSlot.of(field).require(lock);
        if (type == ReadLock.class) {
            dropReadHold(lock, sync);
        } else if (OWNER.get(sync) == holder) {
            OWNER.set(sync, Thread.currentThread());
            lock.unlock();
            if (OWNER.get(sync) == Thread.currentThread()) {
                OWNER.set(sync, holder);
            }
        }
    }

    /**
     * Changes only the count of all holds, since living readers may be using the counts by thread. Giving up a hold of our own
     * afterwards wakes a writer. If none is to be had, the holder has the write lock too, and its unlocking does that.
     */
    private static void dropReadHold(Lock lock, Object sync) {
        boolean locked = lock.tryLock();
        try {
            long state;
            do {
                state = STATE.bits(sync);
            } while (state / READ_HOLD > (locked ? 1 : 0)
                    && !RawMemory.compareAndSetLong(sync, STATE.offset(), state, state - READ_HOLD));
        } finally {
            if (locked) {
                lock.unlock();
            }
        }
    }
}
