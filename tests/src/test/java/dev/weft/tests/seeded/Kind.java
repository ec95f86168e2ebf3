package dev.weft.tests.seeded;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicMarkableReference;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.AtomicStampedReference;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The containers that many threads may use at once. Each holds a set of small numbers, its tokens, which is read as a mask
 * of bits. A token is added at most once.
 */
@SuppressWarnings({"JdkObsolete", "ImmutableEnumChecker", "unchecked"})
enum Kind {
    HASH_MAP(ConcurrentHashMap::new),
    SKIP_LIST_MAP(ConcurrentSkipListMap::new),
    HASHTABLE(Hashtable::new),
    PROPERTIES(Properties::new),
    SYNCHRONIZED_MAP(() -> Collections.synchronizedMap(new HashMap<>())),
    SYNCHRONIZED_SORTED_MAP(() -> Collections.synchronizedNavigableMap(new TreeMap<>())),
    KEY_SET(ConcurrentHashMap::newKeySet),
    SET_FROM_MAP(() -> Collections.newSetFromMap(new ConcurrentHashMap<>())),
    SKIP_LIST_SET(ConcurrentSkipListSet::new),
    LINKED_QUEUE(ConcurrentLinkedQueue::new),
    LINKED_DEQUE(ConcurrentLinkedDeque::new),
    COPY_ON_WRITE_LIST(CopyOnWriteArrayList::new),
    COPY_ON_WRITE_SET(CopyOnWriteArraySet::new),
    BLOCKING_QUEUE(LinkedBlockingQueue::new),
    BLOCKING_DEQUE(LinkedBlockingDeque::new),
    ARRAY_QUEUE(() -> new ArrayBlockingQueue<>(Integer.SIZE)),
    PRIORITY_QUEUE(PriorityBlockingQueue::new),
    TRANSFER_QUEUE(LinkedTransferQueue::new),
    DELAY_QUEUE(DelayQueue::new),
    VECTOR(Vector::new),
    STACK(Stack::new),
    SYNCHRONIZED_LIST(() -> Collections.synchronizedList(new ArrayList<>())),
    SYNCHRONIZED_SET(() -> Collections.synchronizedSet(new HashSet<>())),
    SYNCHRONIZED_SORTED_SET(() -> Collections.synchronizedSortedSet(new TreeSet<>())),
    STRING_BUFFER(() -> new StringBuffer("-".repeat(Integer.SIZE))),
    BOOLEANS(() -> Stream.generate(AtomicBoolean::new).limit(Integer.SIZE).toArray(AtomicBoolean[]::new)),
    INTEGER(AtomicInteger::new),
    LONG(AtomicLong::new),
    REFERENCE(() -> new AtomicReference<>(List.of())),
    STAMPED(() -> new AtomicStampedReference<>(null, 0)),
    MARKABLE(() -> new AtomicMarkableReference<>(new int[1], false)),
    INTEGER_ARRAY(() -> new AtomicIntegerArray(Integer.SIZE)),
    LONG_ARRAY(() -> new AtomicLongArray(Integer.SIZE)),
    REFERENCE_ARRAY(() -> new AtomicReferenceArray<>(Integer.SIZE)),
    LONG_ADDER(LongAdder::new),
    DOUBLE_ADDER(DoubleAdder::new),
    LONG_ACCUMULATOR(() -> new LongAccumulator(Long::sum, 0)),
    DOUBLE_ACCUMULATOR(() -> new DoubleAccumulator(Double::sum, 0)),
    FIELD_UPDATER(Updated::new),
    REENTRANT_LOCK(() -> new Locked(new ReentrantLock())),
    READ_WRITE_LOCK(() -> new Locked(new ReentrantReadWriteLock())),
    STAMPED_LOCK(() -> new Locked(new StampedLock())),
    PRIVATE_MONITOR(Guarded::new),
    SYNCHRONIZED_METHODS(Chain::new);

    static final int TOKENS = 31;

    private final Supplier<Object> maker;

    Kind(Supplier<Object> maker) {
        this.maker = maker;
    }

    Object make() {
        return maker.get();
    }

    /** Adds or removes the token by a store or a mutator, also if {@code flips} is false, as for one that is not there. */
    static void change(Object container, int token, boolean adds, boolean flips) {
        int bit = 1 << token;
        int step = !flips ? 0 : adds ? bit : -bit;
        switch (container) {
            case DelayQueue<?> queue -> change((Collection<Due>) queue, new Due(token), adds, 0);
            case Collection<?> elements -> change((Collection<Integer>) elements, token, adds, flips ? token : 0);
            case Map<?, ?> map -> change((Map<Integer, String>) map, token, adds, flips ? token : 0);
            case StringBuffer text -> text.setCharAt(token, adds ? 'x' : '-');
            case AtomicBoolean[] flags -> flags[token].set(adds);
            case AtomicInteger number -> number.addAndGet(step);
            case AtomicLong number -> number.updateAndGet(old -> old + step);
            case AtomicReference<?> reference ->
                ((AtomicReference<List<Integer>>) reference)
                        .updateAndGet(old -> Stream.concat(old.stream(), Stream.of(token))
                                .filter(each -> adds || each != token)
                                .toList());
            case AtomicStampedReference<?> stamped -> {
                for (int old = stamped.getStamp(); !stamped.compareAndSet(null, null, old, old + step); ) {
                    old = stamped.getStamp();
                }
            }
            case AtomicMarkableReference<?> markable -> {
                var cell = (AtomicMarkableReference<int[]>) markable;
                for (int[] old = cell.getReference();
                        !cell.compareAndSet(old, new int[] {old[0] + step}, false, false); ) {
                    old = cell.getReference();
                }
            }
            case AtomicIntegerArray array -> array.set(token, adds ? 1 : 0);
            case AtomicLongArray array -> array.compareAndSet(token, adds ? 0 : 1, adds ? 1 : 0);
            case AtomicReferenceArray<?> array ->
                ((AtomicReferenceArray<String>) array).set(token, adds ? "here" : null);
            case LongAdder adder -> adder.add(step);
            case DoubleAdder adder -> adder.add(step);
            case LongAccumulator sum -> sum.accumulate(step);
            case DoubleAccumulator sum -> sum.accumulate(step);
            default -> ((Own) container).change(token, adds, step);
        }
    }

    private static <T> void change(Collection<T> elements, T element, boolean adds, int way) {
        switch ((adds ? 0 : 4) + way % 4) {
            case 0 -> elements.add(element);
            case 1 -> elements.addAll(List.of(element));
            case 2 -> Stream.of(element).forEach(elements instanceof Deque<T> deque ? deque::push : elements::add);
            case 3 -> Collections.addAll(elements, element);
            case 4 -> elements.remove(element);
            case 5 -> elements.removeIf(element::equals);
            default -> elements.removeAll(List.of(element));
        }
    }

    private static void change(Map<Integer, String> map, int token, boolean adds, int way) {
        switch ((adds ? 0 : 4) + way % 4) {
            case 0 -> map.putIfAbsent(token, "here");
            case 1 -> map.put(token, "here");
            case 2 -> map.computeIfAbsent(token, _ -> "here");
            case 3 -> map.merge(token, "here", String::concat);
            case 4 -> map.remove(token);
            case 5 -> map.keySet().remove(token);
            default -> map.computeIfPresent(token, (_, _) -> null);
        }
    }

    /** Reads in the ways that programs do: by a copy, a loop, a stream or the text. A token that is there twice shows. */
    static int read(Object container, int way) {
        return switch (container) {
            case DelayQueue<?> queue ->
                mask(queue.stream().map(due -> ((Due) due).token).toList());
            case Map<?, ?> map -> read(map.keySet(), way);
            case Collection<?> elements when way % 3 == 0 -> mask(new ArrayList<>(elements));
            case Collection<?> elements when way % 3 == 1 -> mask(elements);
            case Collection<?> elements ->
                mask(Stream.of(elements.toString().split("\\D+"))
                        .filter(word -> !word.isEmpty())
                        .map(Integer::valueOf)
                        .toList());
            case StringBuffer text -> mask(token -> text.charAt(token) == 'x');
            case AtomicBoolean[] flags -> mask(token -> flags[token].get());
            case Number number -> number.intValue();
            case AtomicReference<?> reference -> mask((List<?>) reference.get());
            case AtomicStampedReference<?> stamped -> stamped.getStamp();
            case AtomicMarkableReference<?> markable -> ((int[]) markable.getReference())[0];
            case AtomicIntegerArray array -> mask(token -> array.get(token) == 1);
            case AtomicLongArray array -> mask(token -> array.get(token) == 1);
            case AtomicReferenceArray<?> array -> mask(token -> array.get(token) != null);
            default -> ((Own) container).read();
        };
    }

    private static int mask(Iterable<?> tokens) {
        int mask = 0;
        for (Object token : tokens) {
            int bit = 1 << (Integer) token;
            mask |= (mask & bit) == 0 ? bit : Integer.MIN_VALUE;
        }
        return mask;
    }

    private static int mask(IntPredicate has) {
        return IntStream.range(0, TOKENS).filter(has).map(token -> 1 << token).sum();
    }

    private record Due(int token) implements Delayed {
        @Override
        public long getDelay(TimeUnit unit) {
            return 0;
        }

        @Override
        public int compareTo(Delayed other) {
            return Integer.compare(token, ((Due) other).token);
        }
    }

    /** A container of the application's own make. */
    private interface Own {
        void change(int token, boolean adds, int step);

        int read();
    }

    private static final class Updated implements Own {
        private static final AtomicIntegerFieldUpdater<Updated> BITS =
                AtomicIntegerFieldUpdater.newUpdater(Updated.class, "bits");

        private volatile int bits;

        @Override
        public void change(int token, boolean adds, int step) {
            BITS.addAndGet(this, step);
        }

        @Override
        public int read() {
            return bits;
        }
    }

    private static final class Locked implements Own {
        private final Object guard;
        private final List<Integer> tokens = new ArrayList<>();

        Locked(Object guard) {
            this.guard = guard;
        }

        private Lock lock(boolean writes) {
            return switch (guard) {
                case ReentrantReadWriteLock both -> writes ? both.writeLock() : both.readLock();
                case StampedLock stamped -> writes ? stamped.asWriteLock() : stamped.asReadLock();
                default -> (Lock) guard;
            };
        }

        @Override
        public void change(int token, boolean adds, int step) {
            Lock lock = lock(true);
            lock.lock();
            try {
                Kind.change(tokens, Integer.valueOf(token), adds, 0);
            } finally {
                lock.unlock();
            }
        }

        @Override
        public int read() {
            Lock lock = lock(false);
            lock.lock();
            try {
                return mask(tokens);
            } finally {
                lock.unlock();
            }
        }
    }

    private static final class Guarded implements Own {
        private final Object guard = new Object();
        private final ArrayDeque<Integer> tokens = new ArrayDeque<>();

        @Override
        public void change(int token, boolean adds, int step) {
            synchronized (guard) {
                Kind.change(tokens, Integer.valueOf(token), adds, 0);
            }
        }

        @Override
        public int read() {
            synchronized (guard) {
                return mask(tokens);
            }
        }
    }

    private static final class Chain implements Own {
        private final Link head = new Link(-1, null);

        private static final class Link {
            final int token;
            Link next;

            Link(int token, Link next) {
                this.token = token;
                this.next = next;
            }
        }

        @Override
        public synchronized void change(int token, boolean adds, int step) {
            Link before = head;
            while (before.next != null && before.next.token != token) {
                before = before.next;
            }
            before.next = adds ? new Link(token, before.next) : before.next == null ? null : before.next.next;
        }

        @Override
        public synchronized int read() {
            return mask(Stream.iterate(head.next, link -> link != null, link -> link.next)
                    .map(link -> link.token)
                    .toList());
        }
    }
}
