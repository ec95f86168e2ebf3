package dev.weft.values.undo;

import dev.weft.jdk.JdkField;
import dev.weft.loop.SpinLock;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.IdentityIndex;
import dev.weft.values.reflect.QueueLocks;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.invoke.VarHandle;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives one of the JDK's linked concurrent queues a new chain of nodes, so that whoever holds the queue finds its saved elements.
 *
 * <p>Its iterators must stay on the old chain, or they would give elements twice. But a node that has been taken points to itself,
 * which sends an iterator to the queue's head, and nothing leads to such a node. So the nodes of a queue that outside code can hold
 * are noted beforehand, and those that have been taken are tied to the old chain.
 */
public final class QueueChains {
    /** One class of queue. Only a deque has links that lead back. */
    private record Kind(
            Function<Collection<?>, Queue<?>> maker,
            FieldSlot head,
            FieldSlot next,
            @Nullable FieldSlot previous) {
        Kind(Function<Collection<?>, Queue<?>> maker, JdkField head, JdkField next, @Nullable JdkField previous) {
            this(maker, FieldSlot.of(head), FieldSlot.of(next), previous == null ? null : FieldSlot.of(previous));
        }

        /** That also goes for the JDK's markers of a deque's ends, which all deques share. */
        boolean isTaken(Object node) {
            return next.get(node) == node || (previous != null && previous.get(node) == node);
        }
    }

    private static final Map<Class<?>, Kind> KINDS = Map.of(
            ConcurrentLinkedQueue.class,
            new Kind(
                    ConcurrentLinkedQueue::new,
                    JdkField.CONCURRENT_QUEUE_HEAD,
                    JdkField.CONCURRENT_QUEUE_NODE_NEXT,
                    null),
            ConcurrentLinkedDeque.class,
            new Kind(
                    ConcurrentLinkedDeque::new,
                    JdkField.CONCURRENT_DEQUE_HEAD,
                    JdkField.CONCURRENT_DEQUE_NODE_NEXT,
                    JdkField.CONCURRENT_DEQUE_NODE_PREVIOUS),
            LinkedBlockingQueue.class,
            new Kind(LinkedBlockingQueue::new, JdkField.LINKED_QUEUE_HEAD, JdkField.LINKED_QUEUE_NODE_NEXT, null),
            LinkedBlockingDeque.class,
            new Kind(
                    LinkedBlockingDeque::new,
                    JdkField.LINKED_DEQUE_FIRST,
                    JdkField.LINKED_DEQUE_NODE_NEXT,
                    JdkField.LINKED_DEQUE_NODE_PREVIOUS),
            LinkedTransferQueue.class,
            new Kind(LinkedTransferQueue::new, JdkField.TRANSFER_QUEUE_HEAD, JdkField.TRANSFER_QUEUE_NODE_NEXT, null));

    /** The nodes that one queue has had, for as long as anything leads to them. */
    private static final class Nodes {
        private final SpinLock lock = new SpinLock();
        private List<WeakReference<Object>> all = new ArrayList<>();
        private int afterSweep;

        void add(Object node) {
            try (var _ = lock.lock()) {
                all.add(new WeakReference<>(node));
                if (all.size() > 2 * afterSweep) {
                    all.removeIf(each -> each.refersTo(null));
                    afterSweep = all.size();
                }
            }
        }

        List<Object> takeAll() {
            try (var _ = lock.lock()) {
                List<WeakReference<Object>> taken = all;
                all = new ArrayList<>();
                afterSweep = 0;
                return taken.stream()
                        .map(WeakReference::get)
                        .filter(Objects::nonNull)
                        .toList();
            }
        }
    }

    private static final WeakIdentityMap<Nodes> NOTED = new WeakIdentityMap<>();

    private QueueChains() {}

    /** The JDK's other concurrent queues keep their elements in an array. */
    private static final Set<Class<?>> WITHOUT_NODES =
            Set.of(ArrayBlockingQueue.class, PriorityBlockingQueue.class, DelayQueue.class);

    private static final FieldSlot ITERATORS = FieldSlot.of(JdkField.ARRAY_QUEUE_ITERATORS);

    /** Notes that outside code can hold the queue, and its new nodes. It does nothing for another class. */
    public static void note(Queue<?> queue, Predicate<Object> isNew) {
        Kind kind = KINDS.get(queue.getClass());
        if (WITHOUT_NODES.contains(queue.getClass()) && NOTED.get(queue) == null) {
            var _ = NOTED.putIfAbsent(queue, new Nodes());
        } else if (kind != null) {
            Nodes known = NOTED.get(queue);
            Nodes nodes = known != null ? known : NOTED.putIfAbsent(queue, new Nodes());
            chainOf(queue, kind).stream().filter(isNew).forEach(nodes::add);
        }
    }

    /** It may be cut short if another thread is changing the queue. */
    private static List<Object> chainOf(Object queue, Kind kind) {
        Object head = kind.head.get(queue);
        List<Object> chain = new ArrayList<>();
        if (head != null && kind.previous != null) {
            follow(kind.previous.get(head), kind.previous, kind, chain);
            chain = new ArrayList<>(chain.reversed());
        }
        follow(head, kind.next, kind, chain);
        return chain;
    }

    private static void follow(@Nullable Object first, FieldSlot link, Kind kind, List<Object> found) {
        for (Object node = first; node != null && !kind.isTaken(node); node = link.get(node)) {
            found.add(node);
        }
    }

    /** Whether {@link #rechain} may be used. A thread that is blocked in the queue is failed, and must get nothing of the new chain. */
    static boolean canRechain(Object queue) {
        return KINDS.containsKey(queue.getClass()) && mayStay(queue);
    }

    /** Whether a queue without nodes may be filled afresh. A heap's iterators have snapshots, but those of a ring would end early. */
    static boolean canRefill(Object queue) {
        return WITHOUT_NODES.contains(queue.getClass())
                && !(queue instanceof ArrayBlockingQueue && ITERATORS.get(queue) != null)
                && mayStay(queue);
    }

    private static boolean mayStay(Object queue) {
        return NOTED.get(queue) != null && !QueueLocks.isAwaited((Queue<?>) queue);
    }

    /** Gives the queue a new chain with these elements. It is never empty in between. */
    static void rechain(Queue<?> queue, @Nullable Object[] elements) {
        Kind kind = Objects.requireNonNull(KINDS.get(queue.getClass()));
        Object fresh = kind.maker.apply(Arrays.asList(elements));
        List<Object> noted = Objects.requireNonNull(NOTED.get(queue)).takeAll();
        var _ = QueueLocks.barging(queue, () -> {
            List<Object> chain = chainOf(queue, kind);
            tie(noted, kind.next, chain.isEmpty() ? null : chain.getFirst());
            if (kind.previous != null) {
                tie(noted, kind.previous, chain.isEmpty() ? null : chain.getLast());
            }
            VarHandle.releaseFence(); // a reader may take no lock
            for (Field field : Fields.of(queue.getClass())) {
                FieldSlot slot = new FieldSlot(field);
                if (!Modifier.isFinal(field.getModifiers())) {
                    slot.copy(fresh, queue);
                } else if (slot.get(queue) instanceof AtomicInteger count) {
                    count.set(elements.length);
                }
            }
            return queue;
        });
    }

    /** Each node that points to itself, among these and those that they lead to, points to the old chain's end instead. */
    private static void tie(List<Object> nodes, FieldSlot link, @Nullable Object end) {
        IdentityIndex seen = new IdentityIndex();
        for (Object first : nodes) {
            for (Object node = first; node != null && seen.numberOrAdd(node) < 0; node = link.get(node)) {
                if (link.get(node) == node) {
                    link.set(node, end);
                }
            }
        }
    }
}
