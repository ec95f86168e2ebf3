package dev.weft.values.reflect;

import dev.weft.jdk.JdkField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The locks inside the JDK's blocking queues. Many of a queue's methods call the application back while they hold one, and
 * a snapshot may stop the thread there. So a saver never waits for such a lock.
 */
public final class QueueLocks {
    private static final FieldSlot SYNC = FieldSlot.of(JdkField.LOCK_SYNC);
    private static final FieldSlot OWNER = FieldSlot.of(JdkField.SYNC_OWNER);

    private static final ClassValue<List<FieldSlot>> LOCKS = new ClassValue<>() {
        @Override
        protected List<FieldSlot> computeValue(Class<?> type) {
            return Fields.of(type).stream()
                    .filter(field -> field.getType() == ReentrantLock.class && Classes.isJdk(field.getDeclaringClass()))
                    .map(FieldSlot::new)
                    .toList();
        }
    };

    private QueueLocks() {}

    private static List<ReentrantLock> of(Object queue) {
        return LOCKS.get(queue.getClass()).stream()
                .map(slot -> (ReentrantLock) slot.require(queue))
                .toList();
    }

    private static @Nullable Thread ownerOf(ReentrantLock lock) {
        return lock.isLocked() ? (Thread) OWNER.get(SYNC.require(lock)) : null;
    }

    public static boolean isHeldBy(Object queue, Thread thread) {
        return of(queue).stream().anyMatch(lock -> ownerOf(lock) == thread);
    }

    /** Whether the value is a queue that some thread has locked. */
    public static boolean isHeld(Object value) {
        return value instanceof BlockingQueue && of(value).stream().anyMatch(ReentrantLock::isLocked);
    }

    /** Whether a thread waits for a lock of a queue that is not {@linkplain #isHeld held}, or for an element or room in it. */
    public static boolean isAwaited(Collection<?> queue) {
        List<ReentrantLock> locks = of(queue);
        // Each of the JDK's queues has one lock for all its conditions, or one for each in the same order.
        List<Condition> conditions = Fields.references(queue.getClass()).stream()
                .map(slot -> slot.get(queue))
                .filter(Condition.class::isInstance)
                .map(Condition.class::cast)
                .toList();
        return barging(
                queue,
                () -> locks.stream().anyMatch(ReentrantLock::hasQueuedThreads)
                        || IntStream.range(0, conditions.size())
                                .anyMatch(i -> locks.get(i % locks.size()).hasWaiters(conditions.get(i))));
    }

    /** Runs the action with the locks of a queue that is not {@linkplain #isHeld held}, ahead of any stopped thread that waits for a fair one. */
    public static <T> T barging(Collection<?> queue, Supplier<T> action) {
        List<ReentrantLock> locks = of(queue);
        for (ReentrantLock lock : locks) {
            while (!lock.tryLock()) {
                Thread.yield();
            }
        }
        try {
            return action.get();
        } finally {
            locks.forEach(ReentrantLock::unlock);
        }
    }

    /** The queue's elements. It waits for a lock only while the queue's own code runs under it. */
    public static @Nullable Object[] elements(Collection<?> queue) {
        List<ReentrantLock> taken = new ArrayList<>(2);
        boolean hasAll = true;
        try {
            for (ReentrantLock lock : of(queue)) {
                if (barge(lock)) {
                    taken.add(lock);
                } else {
                    hasAll = false;
                }
            }
            return hasAll
                    ? queue.toArray()
                    : withoutLocks(queue).stream().filter(Objects::nonNull).toArray();
        } finally {
            taken.forEach(ReentrantLock::unlock);
        }
    }

    /** False if the owner is in a callback, or parked. A fair lock would otherwise go first to a stopped waiter. */
    private static boolean barge(ReentrantLock lock) {
        while (!lock.tryLock()) {
            Thread owner = ownerOf(lock);
            if (owner != null && hasLeftTheQueuesCode(owner.getStackTrace()) && ownerOf(lock) == owner) {
                return false;
            }
            Thread.yield();
        }
        return true;
    }

    private static boolean hasLeftTheQueuesCode(StackTraceElement[] stack) {
        for (StackTraceElement method : stack) {
            if (method.getClassName().matches("java\\.util\\.concurrent\\.\\w*(Queue|Deque)(\\$.*)?")) {
                return false;
            }
            if (method.getMethodName().equals("park") || !"java.base".equals(method.getModuleName())) {
                return true;
            }
        }
        return true;
    }

    private static List<@Nullable Object> withoutLocks(Collection<?> queue) {
        return switch (queue) {
            case LinkedBlockingQueue<?> _ ->
                chain(
                        FieldSlot.of(JdkField.LINKED_QUEUE_HEAD).get(queue),
                        FieldSlot.of(JdkField.LINKED_QUEUE_NODE_ITEM),
                        FieldSlot.of(JdkField.LINKED_QUEUE_NODE_NEXT));
            case LinkedBlockingDeque<?> _ ->
                chain(
                        FieldSlot.of(JdkField.LINKED_DEQUE_FIRST).get(queue),
                        FieldSlot.of(JdkField.LINKED_DEQUE_NODE_ITEM),
                        FieldSlot.of(JdkField.LINKED_DEQUE_NODE_NEXT));
            case PriorityBlockingQueue<?> _ ->
                slots(FieldSlot.of(JdkField.PRIORITY_BLOCKING_QUEUE_HEAP).get(queue), 0);
            case DelayQueue<?> _ ->
                new ArrayList<>(
                        (Collection<?>) FieldSlot.of(JdkField.DELAY_QUEUE_HEAP).require(queue));
            default ->
                slots(FieldSlot.of(JdkField.ARRAY_QUEUE_ITEMS).get(queue), (int)
                        FieldSlot.of(JdkField.ARRAY_QUEUE_TAKE_INDEX).bits(queue));
        };
    }

    /** A node that has been taken points to itself. */
    private static List<@Nullable Object> chain(@Nullable Object first, FieldSlot item, FieldSlot next) {
        List<@Nullable Object> items = new ArrayList<>();
        for (Object node = first, last = null; node != null && node != last; last = node, node = next.get(node)) {
            items.add(item.get(node));
        }
        return items;
    }

    private static List<@Nullable Object> slots(@Nullable Object array, int first) {
        List<@Nullable Object> items = new ArrayList<>(Arrays.asList((Object[]) Objects.requireNonNull(array)));
        Collections.rotate(items, -first);
        return items;
    }
}
