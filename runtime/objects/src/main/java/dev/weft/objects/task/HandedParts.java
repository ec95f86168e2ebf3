package dev.weft.objects.task;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Immutables;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * The parts and locks that a task was handed, if its owner's body has gone before it begins. The object's next body has others, so these
 * exclude nobody, are never signalled, and are out of date. The task runs, so that its handlers do, but is refused where it would rely on them.
 */
final class HandedParts {
    private final Ref owner;
    private final List<Object> parts;

    /** The task has had its error, as a running one has at a failover. Its handlers may then tell the object. */
    private boolean wasRefused;

    HandedParts(Ref owner, List<Object> parts) {
        this.owner = owner;
        this.parts = parts;
    }

    /** Those of a task's captured objects that are its owner's. The owner's parts must have their claims. */
    static List<Object> among(List<Object> captured, Identity owner, boolean mayHaveParts) {
        List<Object> parts = new ArrayList<>(0);
        for (Object value : captured) {
            if (isLock(value)
                    ? hasLock(owner, value)
                    : mayHaveParts && Parts.isClaimed(value) && !Immutables.isImmutable(value)) {
                parts.add(value);
            }
        }
        return parts;
    }

    /** These never change as state does, so they need have no claim. */
    private static boolean isLock(Object value) {
        return value.getClass() == Object.class
                || value instanceof Lock
                || value instanceof ReadWriteLock
                || value instanceof StampedLock
                || value instanceof Condition;
    }

    /** The body's own fields come first. They include the transient ones, and spare a pass over the state. */
    private static boolean hasLock(Identity owner, Object lock) {
        Object body = Objects.requireNonNull(owner.body());
        for (FieldSlot slot : Fields.references(body.getClass())) {
            if (isOrHas(slot.get(body), lock)) {
                return true;
            }
        }
        return Parts.partsNow(owner).stream().anyMatch(part -> isOrHas(part, lock));
    }

    private static boolean isOrHas(@Nullable Object part, Object lock) {
        return part == lock
                || (part instanceof ReentrantReadWriteLock pair
                        && (pair.readLock() == lock || pair.writeLock() == lock));
    }

    /** Comes before the task uses the object. */
    void refuseUseOf(Ref object) {
        if (object.equals(owner) && (!wasRefused || parts.stream().anyMatch(HandedParts::isHeld))) {
            throw refusal();
        }
    }

    private static boolean isHeld(Object part) {
        return Thread.holdsLock(part)
                || (part instanceof ReentrantLock lock && lock.isHeldByCurrentThread())
                || (part instanceof ReentrantReadWriteLock pair && pair.isWriteLockedByCurrentThread());
    }

    /** Comes before the task may block. */
    void refuseToWait() {
        if (!wasRefused && parts.stream().anyMatch(HandedParts::canBeAwaited)) {
            throw refusal();
        }
    }

    static boolean canBeAwaited(Object part) {
        return part instanceof CountDownLatch
                || part instanceof Semaphore
                || part instanceof BlockingQueue
                || part instanceof Condition;
    }

    private RefusedError refusal() {
        wasRefused = true;
        return new RefusedError(
                "This task was handed a " + parts.getFirst().getClass().getTypeName() + " of " + owner
                        + ", which has since moved or been loaded afresh, so that is no longer the object's. Hand the task a key or a copy, and have it get the part in a method of the object.");
    }
}
