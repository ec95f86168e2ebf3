package dev.weft.scenarios;

import dev.weft.Shared;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import java.util.Stack;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A large state of every kind, and numbered ways to change each. The ways below {@link #CHEAP} change one place, and the rest do as they
 * like. {@code PatchesTest} drives it.
 */
@Shared
@SuppressWarnings({"JdkObsolete", "JavaUtilDate", "IdentityHashMapUsage", "ReturnValueIgnored", "UnusedVariable"})
public class Yard {
    public static final int CHEAP = 12;
    public static final int WAYS = 24;

    /** Each family has so many kinds. */
    public static final int KINDS = 8;

    public static final int FAMILIES = 7;

    static class Item {
        long amount;
        Object note;
        Item next;
        Item previous;
        final List<Object> tags = new ArrayList<>();
    }

    record Pair(Object one, Object other) {}

    /** Many have one hash, so that buckets become trees. */
    static final class Stop implements Comparable<Stop> {
        int id;
        int visits;

        Stop(int id) {
            this.id = id;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Stop stop && stop.id == id;
        }

        @Override
        public int hashCode() {
            return id / 16;
        }

        @Override
        public int compareTo(Stop other) {
            return Integer.compare(id, other.id);
        }
    }

    static final class Recent extends LinkedHashMap<Object, Object> {
        private static final long serialVersionUID = 1L;
        private final int most;
        int evictions;

        Recent(int most) {
            super(16, 0.75f, true);
            this.most = most;
        }

        @Override
        protected boolean removeEldestEntry(Map.Entry<Object, Object> eldest) {
            evictions += size() > most ? 1 : 0;
            return size() > most;
        }
    }

    /** Its head has sums of its keys' order. */
    static final class Timetable {
        final List<Stop> stops = new ArrayList<>();

        void add(Stop stop) {
            int at = Collections.binarySearch(stops, stop);
            stops.add(at < 0 ? -at - 1 : at, stop);
        }
    }

    private int size;
    private long steps;
    private Object anything;
    private final Map<Integer, Map<Object, Object>> maps = new HashMap<>();
    private final Map<Integer, Set<Object>> sets = new HashMap<>();
    private final Map<Integer, List<Object>> lists = new HashMap<>();
    private final Map<Integer, Queue<Object>> queues = new HashMap<>();
    private final Map<Integer, List<Object>> nested = new HashMap<>();
    private final Map<Item, Object> byIdentity = new IdentityHashMap<>();
    private final Map<DayOfWeek, Object> byDay = new EnumMap<>(DayOfWeek.class);
    private final Timetable timetable = new Timetable();
    private Item[] items;
    private Object[] objects;
    private long[] longs;
    private byte[] bytes;
    private double[][] matrix;
    private AtomicLongArray counters;
    private final AtomicLong counter = new AtomicLong();
    private final AtomicReference<Object> reference = new AtomicReference<>();
    private final StringBuilder text = new StringBuilder();
    private final StringJoiner joiner = new StringJoiner(",");
    private final BitSet bits = new BitSet();
    private final Date date = new Date(0);
    private final Random dice = new Random(1);
    private final IntSummaryStatistics statistics = new IntSummaryStatistics();
    private final Map.Entry<Object, Object> entry = new AbstractMap.SimpleEntry<>("key", null);

    public synchronized void fill(int elements) {
        size = elements;
        items = new Item[size];
        Arrays.setAll(items, _ -> new Item());
        for (int i = 0; i < size; i++) {
            link(items[i], items[(i + 1) % size]);
        }
        objects = new Object[size];
        longs = new long[8 * size];
        bytes = new byte[50 * size];
        matrix = new double[20][size];
        counters = new AtomicLongArray(4 * size);
        for (int kind = 0; kind < KINDS; kind++) {
            maps.put(kind, newMap(kind));
            sets.put(kind, newSet(kind));
            lists.put(kind, newList(kind));
            queues.put(kind, newQueue(kind));
            for (int i = 0; i < size; i++) {
                maps.get(kind).put(key(kind, 2 * i), i % 3 == 0 ? new Item() : i);
                sets.get(kind).add(key(kind, 2 * i));
                lists.get(kind).add(i % 3 == 0 ? new Pair(i, null) : "element " + i);
                queues.get(kind).add(key(kind, i * 7 % size));
            }
        }
    }

    public synchronized void empty() {
        maps.clear();
        sets.clear();
        lists.clear();
        queues.clear();
        matrix = null;
    }

    private Map<Object, Object> newMap(int kind) {
        return switch (kind) {
            case 0 -> new HashMap<>();
            case 1 -> Collections.synchronizedMap(new HashMap<>());
            case 2, 3 -> kind == 2 ? new LinkedHashMap<>() : new Recent(size);
            case 4 -> new TreeMap<>();
            case 5 -> new TreeMap<>(Collections.reverseOrder());
            case 6 -> new ConcurrentSkipListMap<>();
            default -> new ConcurrentHashMap<>();
        };
    }

    private static Set<Object> newSet(int kind) {
        return switch (kind) {
            case 0, 1 -> new HashSet<>();
            case 2, 3 -> new LinkedHashSet<>();
            case 4 -> new TreeSet<>();
            case 5 -> Collections.newSetFromMap(new HashMap<>());
            case 6 -> new ConcurrentSkipListSet<>();
            default -> ConcurrentHashMap.newKeySet();
        };
    }

    private static List<Object> newList(int kind) {
        return switch (kind % 4) {
            case 0 -> new ArrayList<>();
            case 1 -> new LinkedList<>();
            case 2 -> Collections.synchronizedList(new ArrayList<>());
            default -> kind == 3 ? new Stack<>() : new ArrayList<>();
        };
    }

    private static Queue<Object> newQueue(int kind) {
        return switch (kind % 4) {
            case 0 -> new ArrayDeque<>();
            case 1 -> kind == 1 ? new PriorityQueue<>() : new PriorityQueue<>(Collections.reverseOrder());
            case 2 -> new LinkedList<>();
            default -> new ConcurrentLinkedQueue<>();
        };
    }

    private static Object key(int kind, int number) {
        return switch (kind % 3) {
            case 0 -> kind == 3 ? new Stop(number) : "key " + number;
            case 1 -> new Stop(number);
            default -> kind == 2 ? new Stop(number) : (Object) (number % 5 == 0 ? number : -number);
        };
    }

    private Object value(Random random) {
        return switch (random.nextInt(10)) {
            case 0 -> random.nextInt(300);
            case 1 -> "text " + random.nextInt(9);
            case 2 -> "long ".repeat(20) + random.nextInt(3);
            case 3 -> new Item();
            case 4 -> new Pair(value(random), DayOfWeek.of(1 + random.nextInt(7)));
            case 5 -> items[random.nextInt(size)];
            case 6 -> new int[random.nextInt(5)];
            case 7 -> BigDecimal.valueOf(random.nextInt(), 2);
            case 8 -> new HashSet<>(List.of(1, "€"));
            default -> random.nextBoolean();
        };
    }

    public synchronized void change(int family, int kind, int way, long seed) {
        Random random = new Random(seed);
        Object key = key(kind, random.nextInt(2 * size));
        switch (family) {
            case 0 -> inMap(maps.get(kind), key, key(kind, random.nextInt(2 * size)), way, random);
            case 1 -> inSet(sets.get(kind), key, key(kind, random.nextInt(2 * size)), way, random);
            case 2 -> inList(lists.get(kind), way, random);
            case 3 -> inQueue(queues.get(kind), key, way, random);
            case 4 -> inArrays(way, random.nextInt(size), random);
            case 5 -> inItems(items[random.nextInt(size)], way, random);
            default -> inOthers(way, random);
        }
    }

    /** It calls much that could change something. */
    public synchronized long read(int kind, long seed) {
        Object key = key(kind, new Random(seed).nextInt(2 * size));
        long sum = kind == 3
                ? 0
                : String.valueOf(maps.get(kind).get(key) instanceof Item).length();
        Iterator<Map.Entry<Object, Object>> entries = maps.get(kind).entrySet().iterator();
        sum += entries.hasNext() && entries.next().getValue() == null ? 1 : 0;
        Map<Object, Integer> own = new HashMap<>(Map.of(key, 1));
        own.entrySet().forEach(one -> one.setValue(2));
        List<Object> copy = items[kind].tags.stream().collect(Collectors.toCollection(ArrayList::new));
        copy.add(new StringBuilder().append(sum).reverse());
        return sum + copy.size() + lists.get(kind).size() + (sets.get(kind).contains(key) ? 1 : 0);
    }

    private void inMap(Map<Object, Object> map, Object key, Object other, int way, Random random) {
        Object value = value(random);
        switch (way) {
            case 0, 1 -> map.put(key, value);
            case 2 -> map.remove(key);
            case 3 -> map.merge(key, value, (old, _) -> old instanceof Item ? null : value);
            case 4 -> map.computeIfAbsent(key, _ -> value);
            case 5 -> map.keySet().remove(key);
            case 6 -> map.putAll(Map.of(key, value));
            case 7 -> {
                if (map.get(key) instanceof Item item) {
                    item.amount++;
                }
            }
            case 8 -> {
                Iterator<?> some = advance(random.nextBoolean() ? map.values() : map.keySet(), random.nextInt(40));
                if (some != null) {
                    some.remove();
                }
            }
            case 9 -> {
                Map.Entry<Object, Object> some =
                        map.entrySet().stream().findFirst().orElse(null);
                if (some != null && !(map instanceof ConcurrentSkipListMap)) {
                    some.setValue(value);
                }
            }
            case 10 -> {
                if (map instanceof SequencedMap<Object, Object> sequenced) {
                    var _ = random.nextBoolean()
                            ? sequenced.pollFirstEntry()
                            : sequenced.reversed().pollFirstEntry();
                }
                if (map instanceof LinkedHashMap<Object, Object> linked) {
                    linked.putFirst(key, value);
                }
            }
            case 11 -> {
                if (map instanceof NavigableMap<Object, Object> sorted && sorted.higherKey(key) != null) {
                    sorted.subMap(key, true, sorted.higherKey(key), true).clear();
                    sorted.headMap(key, true).put(key, value);
                }
            }
            case 12 -> map.values().removeIf(_ -> random.nextInt(50) == 0);
            case 13 -> map.replaceAll((_, old) -> random.nextInt(50) == 0 ? value : old);
            case 14 -> List.of(key, other).forEach(map::remove);
            case 15 -> Map.of(key, value).forEach(map::put);
            case 16 -> map.entrySet().remove(Map.entry(key, random.nextInt(size)));
            case 17 -> map.values().remove(random.nextInt(size));
            case 18 -> {
                for (Map.Entry<Object, Object> some : map.entrySet()) {
                    if (random.nextInt(30) == 0 && !(map instanceof ConcurrentSkipListMap)) {
                        some.setValue(byDay.entrySet().size());
                    }
                }
            }
            case 19 -> Stream.of(key).collect(Collectors.toMap(one -> one, _ -> value, (_, next) -> next, () -> map));
            case 20 -> {
                if (map.keySet().stream().findFirst().orElse(null) instanceof Stop stop) {
                    stop.visits++;
                }
            }
            case 21 -> {
                // A look-up that the JDK makes itself reorders a map that is in order of use.
                var _ = Collections.unmodifiableMap(map).getOrDefault(key, other);
                var _ = Map.copyOf(Map.of(other, 1)).equals(map);
            }
            case 22 ->
                map.compute(key, (_, _) -> {
                    throw new IllegalStateException("the caller's own");
                });
            default -> {
                Map<Object, Object> copy = new LinkedHashMap<>(map);
                map.clear();
                map.putAll(copy);
                map.put(key, value);
            }
        }
    }

    private static Iterator<?> advance(Collection<?> elements, int steps) {
        Iterator<?> some = elements.iterator();
        for (int i = 0; i <= steps; i++) {
            if (!some.hasNext()) {
                return null;
            }
            some.next();
        }
        return some;
    }

    private void inSet(Set<Object> set, Object key, Object other, int way, Random random) {
        switch (way) {
            case 0, 1, 2, 3, 4 -> set.add(key);
            case 5, 6 -> set.remove(key);
            case 7 -> set.addAll(List.of(key, other));
            case 8 -> set.removeAll(List.of(key, other));
            case 9 -> {
                Iterator<?> some = advance(set, random.nextInt(40));
                if (some != null) {
                    some.remove();
                }
            }
            case 10, 11 -> {
                if (set instanceof NavigableSet<Object> sorted) {
                    var _ = way == 10
                            ? sorted.pollLast()
                            : sorted.tailSet(key, true).pollFirst();
                } else if (set instanceof LinkedHashSet<Object> linked) {
                    linked.addFirst(key);
                    linked.removeLast();
                }
            }
            case 12 -> set.removeIf(_ -> random.nextInt(50) == 0);
            case 13 -> Collections.addAll(set, key, other);
            case 14 -> Stream.of(key, other).collect(Collectors.toCollection(() -> set));
            case 15 -> set.retainAll(set.stream().skip(2).collect(Collectors.toSet()));
            case 16 -> {
                if (set.stream().findFirst().orElse(null) instanceof Stop stop && set.remove(stop)) {
                    stop.id = 2 * size + random.nextInt(1 << 30);
                    set.add(stop);
                }
            }
            default -> Stream.of(key).forEach(set::add);
        }
    }

    private void inList(List<Object> list, int way, Random random) {
        Object value = value(random);
        list.addAll(Collections.nCopies(Math.max(0, 20 - list.size()), "more"));
        int at = random.nextInt(list.size() - 10);
        switch (way) {
            case 0, 1 -> list.add(value);
            case 2 -> list.add(at, value);
            case 3 -> list.set(at, value);
            case 4 -> list.remove(at);
            case 5 -> list.addAll(at, Arrays.asList(value, null, 3));
            case 6 -> list.removeLast();
            case 7 -> {
                list.removeFirst();
                list.addLast(value);
            }
            case 8 -> list.addFirst(value);
            case 9, 10 -> {
                if (list instanceof Stack<Object> stack) {
                    stack.push(stack.pop() == null ? 1 : value);
                    return;
                }
                ListIterator<Object> some = list.listIterator(at);
                some.next();
                some.set(value);
                some.next();
                some.remove();
                some.add(way);
            }
            case 11 -> {
                if (list instanceof ArrayList) {
                    list.subList(at, at + 3).clear();
                    list.subList(1, at + 5).subList(at, at + 2).set(1, value);
                }
            }
            case 12 -> list.subList(at, at + 8).replaceAll(_ -> value);
            case 13 -> Collections.swap(list, at, 0);
            case 14 -> Collections.rotate(list, 2);
            case 15 -> list.remove((Object) ("element " + at));
            case 16 -> list.removeIf(_ -> random.nextInt(50) == 0);
            case 17 -> list.reversed().set(at, value);
            case 18 -> list.subList(at, at + 9).sort(Comparator.comparing(one -> one instanceof String));
            case 19 -> Collections.fill(list.subList(at, at + 2), value);
            case 20 -> list.subList(at, at + 1).add(value);
            case 21 -> list.add(list.size() + 1, value);
            case 22 ->
                list.replaceAll(old -> {
                    if (random.nextInt(20) == 0) {
                        throw new IllegalStateException("the caller's own");
                    }
                    return value;
                });
            default -> Collections.copy(list, Arrays.asList(value, null));
        }
    }

    private void inQueue(Queue<Object> queue, Object key, int way, Random random) {
        switch (way) {
            case 0, 1, 2 -> queue.add(key);
            case 3, 4 -> queue.poll();
            case 5, 6, 7 -> {
                for (int i = random.nextInt(way == 5 ? 50 : 3); i >= 0; i--) {
                    queue.offer(key);
                    queue.remove();
                }
            }
            case 8, 9, 10 -> {
                if (queue instanceof Deque<Object> deque) {
                    deque.push(key);
                    var _ = way == 8 ? deque.pollLast() : way == 9 ? deque.pop() : deque.offerFirst(key);
                }
            }
            case 11, 12 -> {
                Iterator<?> some = advance(queue, random.nextInt(40));
                if (some != null && (way == 12 || !(queue instanceof PriorityQueue))) {
                    some.remove();
                }
            }
            case 13 -> queue.remove(key);
            case 14 -> queue.removeIf(_ -> random.nextInt(50) == 0);
            case 15 -> queue.addAll(List.of(key, key));
            case 16 -> {
                if (queue instanceof Deque<Object> deque) {
                    Collections.asLifoQueue(deque).add(key);
                    deque.reversed().poll();
                }
            }
            default -> Stream.of(key).forEach(queue::offer);
        }
    }

    private void inArrays(int way, int at, Random random) {
        Object value = value(random);
        long number = random.nextLong();
        int end = Math.min(size, at + 5);
        switch (way) {
            case 0 -> longs[8 * at] += number;
            case 1 -> objects[at] = value;
            case 2 -> matrix[at % 2][at] = (double) number;
            case 3 -> {
                for (int i = at; i < end; i++) {
                    longs[i] = number;
                    bytes[40 * i]++;
                }
            }
            case 4 -> {
                Object[] own = objects;
                for (int i = at; i < end; i++) {
                    own[i] = value;
                }
            }
            case 5 -> {
                for (int i = 0; i < 20; i++) {
                    matrix[i][at]++;
                }
            }
            case 6 -> Arrays.fill(longs, at, at + 70, number);
            case 7 -> System.arraycopy(objects, 0, objects, at, end - at);
            case 8 -> System.arraycopy(new byte[] {1, (byte) number}, 0, bytes, 31 * at, 2);
            case 9 -> counters.addAndGet(3 * at, number);
            case 10 -> Arrays.asList(objects).set(at, value);
            case 11 -> Arrays.sort(longs, at, at + 40);
            case 12 -> Arrays.setAll(longs, i -> i % 500 == 0 ? number : longs[i]);
            case 13 -> random.nextBytes(matrix.length > 0 && number % 8 == 0 ? bytes : new byte[1]);
            case 14 -> Arrays.asList(value, 1).toArray(objects);
            case 15 -> Stream.generate(() -> value).limit(size).toArray(_ -> objects);
            case 16 -> Arrays.asList(2, value).toArray(_ -> objects);
            case 17 -> Collections.reverse(Arrays.asList(objects).subList(at, end));
            case 18 -> longs[8 * size + at] = 1;
            case 19 -> matrix[at % 20] = matrix[(at + 1) % 20];
            default -> Arrays.fill(matrix[at % 20], (double) (number % 2));
        }
    }

    private static void link(Item one, Item next) {
        one.next = next;
        next.previous = one;
    }

    private void inItems(Item item, int way, Random random) {
        switch (way % 8) {
            case 0 -> item.amount += 1 + way;
            case 1 -> item.note = value(random);
            case 2 -> {
                Item added = new Item();
                link(added, item.next);
                link(item, added);
            }
            case 3 -> link(item, item.next.next);
            case 4 -> item.tags.add(value(random));
            case 5 -> {
                Item each = item;
                for (int i = 0; i < 4; i++, each = each.next) {
                    each.amount++;
                }
            }
            case 6 -> {
                Object moved = item.note;
                item.note = item.next.note;
                item.next.note = moved;
            }
            default ->
                nested.computeIfAbsent(random.nextInt(size), _ -> new ArrayList<>())
                        .add(item);
        }
    }

    private void inOthers(int way, Random random) {
        Object value = value(random);
        switch (way) {
            case 0 -> steps++;
            case 1 -> anything = value;
            case 2 -> counter.incrementAndGet();
            case 3 -> reference.updateAndGet(_ -> value);
            case 4 -> text.append(random.nextInt());
            case 5 -> bits.flip(random.nextInt(5000));
            case 6 -> date.setTime(random.nextInt());
            case 7 -> steps += dice.ints().limit(2).sum();
            case 8 -> IntStream.of(random.nextInt(9)).forEach(statistics);
            case 9 -> entry.setValue(value);
            case 10 -> byDay.put(DayOfWeek.of(1 + random.nextInt(7)), value);
            case 11 -> joiner.add("x");
            case 12 -> byIdentity.put(items[random.nextInt(size)], value);
            case 13, 14 -> timetable.add(new Stop(random.nextInt(1000)));
            case 15 -> timetable.stops.forEach(stop -> stop.id += 1000);
            case 16 -> timetable.stops.stream().limit(1).forEach(stop -> stop.id = random.nextInt(2) * 5000);
            case 17 ->
                Stream.of(1, 2, 3)
                        .collect(Collectors.groupingBy(one -> one, () -> nested, Collectors.<Object>toList()));
            case 18 -> nested.values().stream().limit(2).forEach(List::clear);
            case 19 -> text.delete(0, text.length() / 2).insert(0, '€');
            case 20 -> anything = new CopyOnWriteArrayList<>(List.of(value));
            case 21 -> anything = anything instanceof List<?> list && list.remove(list.size() - 1) != null ? list : 1;
            case 22 -> maps.put(3, new Recent(size));
            default -> Stream.of(byDay).map(Map::entrySet).flatMap(Set::stream).forEach(one -> one.setValue(value));
        }
    }
}
