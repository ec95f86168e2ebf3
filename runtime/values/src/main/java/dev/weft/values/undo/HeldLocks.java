package dev.weft.values.undo;

import dev.weft.values.jdk.BorrowedPermits;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.JdkLocks;
import java.lang.reflect.Modifier;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * Finds the parts whose copy would let a second thread in, since who holds a lock is not state. A thread needs no variable to have
 * a lock, a stamp or a permit, so the lock itself is asked. For the saver, while the object is frozen.
 */
final class HeldLocks {
    private HeldLocks() {}

    static boolean isLock(Class<?> type) {
        return type == Object.class
                || Classes.isAny(type, Lock.class, ReadWriteLock.class, StampedLock.class, Semaphore.class);
    }

    /**
     * Whether it is a lock that some thread has, or has one in a transient field. Of monitors only the saver's count: any other
     * thread that has one has it in a variable, and so fails if it is replaced.
     */
    static boolean includes(Object part) {
        if (isHeld(part)) {
            return true;
        }
        if (!Classes.isJdk(part.getClass())) {
            for (FieldSlot slot : SavedCopy.referencesOf(part.getClass())) {
                if (Modifier.isTransient(slot.field().getModifiers()) && isHeld(slot.get(part))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isHeld(@Nullable Object value) {
        return value != null
                && (Thread.holdsLock(value)
                        || switch (value) {
                            case ReentrantLock lock -> lock.isLocked();
                            case ReentrantReadWriteLock lock -> lock.isWriteLocked() || lock.getReadLockCount() > 0;
                            case StampedLock lock -> lock.isWriteLocked() || lock.isReadLocked();
                            case Semaphore semaphore ->
                                BorrowedPermits.of(semaphore).anyAreBorrowed();
                            case ReentrantReadWriteLock.ReadLock half -> JdkLocks.isEitherHalfHeld(half);
                            case ReentrantReadWriteLock.WriteLock half -> JdkLocks.isEitherHalfHeld(half);
                            // A view of a StampedLock does not say whether it is held.
                            case Lock half -> Classes.isJdk(half.getClass());
                            default -> false;
                        });
    }
}
