package dev.weft.bench.operations.app;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Reads and changes of one place in a large object, in many shapes. Each object has one shape, and each change adds one to its sum. */
public final class LargeObjects {
    private static final int CALLERS = 32;

    public enum Shape {
        READ,
        CHANGE,
        TRANSACTION,
        UNDONE,
        QUEUE,
        SORTED,
        RECENT,
        HEAP,
        NESTED,
        LINKED,
        ARRAY
    }

    static final class Rate {
        final int cents;
        final String terms;
        long changes;
        Rate next = this;

        Rate(int lane) {
            cents = lane;
            terms = "%080d".formatted(lane);
        }

        int price(int kg) {
            return cents * kg;
        }
    }

    record Parcel(long number, String label) {}

    @Shared
    static class Tariff {
        private final Map<String, Rate> rates = new HashMap<>();
        private final ArrayDeque<Parcel> queue = new ArrayDeque<>();
        private final TreeMap<Long, Parcel> sorted = new TreeMap<>();
        private final LinkedHashMap<Integer, Rate> recent = new LinkedHashMap<>(16, 0.75f, true);
        private final PriorityQueue<Long> heap = new PriorityQueue<>();
        private final Map<Integer, List<Parcel>> nested = new HashMap<>();
        private Rate ring = new Rate(0);
        private long[] array = {};
        private int size;
        private long next;

        synchronized void fill(Shape shape, int entries) {
            size = entries;
            array = new long[shape == Shape.ARRAY ? 12 * size : 0];
            for (int i = 0; i < size; i++) {
                switch (shape) {
                    case QUEUE -> queue.add(parcel());
                    case SORTED -> sorted.put(next, parcel());
                    case RECENT -> recent.put(i, new Rate(i));
                    case HEAP -> heap.add(next++);
                    case NESTED ->
                        nested.computeIfAbsent(i / 10, _ -> new ArrayList<>()).add(parcel());
                    case LINKED -> link(new Rate(i));
                    case ARRAY -> next++;
                    default -> rates.put("lane-" + i, new Rate(i));
                }
            }
        }

        private Parcel parcel() {
            return new Parcel(next, "parcel-" + next++);
        }

        private void link(Rate rate) {
            rate.next = ring.next;
            ring.next = rate;
            ring = rate;
        }

        synchronized Rate rate(int lane) {
            Rate rate = rates.getOrDefault("lane-" + lane, ring);
            return new Rate(rate.price(3));
        }

        synchronized void change(Shape shape, int at) {
            switch (shape) {
                case QUEUE -> {
                    queue.remove();
                    queue.add(parcel());
                }
                case SORTED -> {
                    sorted.pollFirstEntry();
                    sorted.put(next, parcel());
                }
                case RECENT -> recent.getOrDefault(at, ring).changes++;
                case HEAP -> heap.add(heap.remove() + size);
                case NESTED ->
                    nested.computeIfAbsent(at / 10, _ -> new ArrayList<>()).add(parcel());
                case LINKED -> {
                    Rate first = ring.next;
                    ring.next = first.next;
                    link(new Rate(at));
                    ring.changes = first.changes + 1;
                }
                case ARRAY -> array[12 * at]++;
                default -> rates.getOrDefault("lane-" + at, ring).changes++;
            }
        }

        /** How many changes the data shows. */
        synchronized long changes(Shape shape) {
            long sum = 0;
            Rate each = ring;
            do {
                sum += each.changes;
                each = each.next;
            } while (each != ring);
            for (long element : array) {
                sum += element;
            }
            return switch (shape) {
                case QUEUE -> queue.element().number();
                case SORTED -> sorted.firstKey();
                case RECENT ->
                    recent.values().stream().mapToLong(rate -> rate.changes).sum();
                case HEAP -> heap.element();
                case NESTED -> nested.values().stream().mapToLong(List::size).sum() - size;
                default ->
                    sum
                            + rates.values().stream()
                                    .mapToLong(rate -> rate.changes)
                                    .sum();
            };
        }
    }

    private static final class Undone extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    private LargeObjects() {}

    /** It checks the stored state at the end, and not the body. */
    static String run(int size, Shape shape, int seconds) throws Exception {
        String key = shape + "-" + size + "-" + System.nanoTime();
        Tariff tariff = Weft.get(Tariff.class, key);
        tariff.fill(shape, size);
        AtomicLong changes = new AtomicLong();
        String figures = Callers.flatOut(CALLERS, seconds, () -> changes.addAndGet(call(tariff, shape, size)));
        List<Long> stored =
                Weft.scan(Tariff.class, _ -> true, one -> one.changes(shape)).toList();
        Callers.expect(stored.equals(List.of(changes.get())), stored + " changes are stored, of " + changes);
        Weft.delete(Tariff.class, key);
        return figures;
    }

    /** Returns how many changes it has made. */
    private static int call(Tariff tariff, Shape shape, int size) {
        int at = ThreadLocalRandom.current().nextInt(size);
        if (shape == Shape.READ) {
            Callers.expect(tariff.rate(at).cents == 3 * at, "a price");
            return 0;
        } else if (shape != Shape.TRANSACTION && shape != Shape.UNDONE) {
            tariff.change(shape, at);
            return 1;
        }
        try {
            return Weft.atomically(() -> {
                tariff.change(shape, at);
                if (shape == Shape.UNDONE) {
                    throw new Undone();
                }
                return 1;
            });
        } catch (Undone _) {
            return 0;
        }
    }
}
