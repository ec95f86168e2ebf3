package dev.weft.tests.differential.programs;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A large state is saved by comparing it with its last save. Each way to change it is the last before a failover. */
public final class LargeStates {
    private static final int WAYS = 30;

    private LargeStates() {}

    static final class Entry {
        long amount;
        final long[] history = new long[2];
        final List<String> notes = new ArrayList<>();

        Entry() {}

        /** It is saved while it is being constructed. */
        Entry(Ledger ledger, String key) {
            ledger.add(key, this);
            amount = 77;
        }

        @Override
        public String toString() {
            return amount + Arrays.toString(history) + notes;
        }
    }

    static final class Outside {
        static final Map<String, Entry> LENT = new ConcurrentHashMap<>();
        static int nothing;
    }

    @Shared
    static class Stranger {
        String change(String key) {
            try {
                Outside.LENT.get(key).notes.add("changed");
                return "changed";
            } catch (RefusedError e) {
                return "refused";
            }
        }
    }

    @Shared
    static class Ledger {
        private final byte[] ballast = new byte[300_000];
        private final Map<String, Entry> entries = new HashMap<>();
        private final Map<String, List<String>> groups = new HashMap<>();
        private final Map<Integer, Integer> concurrent = new ConcurrentHashMap<>();
        private final Map<Integer, Integer> recent = new LinkedHashMap<>(16, 0.75f, true);
        private final Set<Integer> seen = new HashSet<>();
        private final TreeSet<Integer> sorted = new TreeSet<>();
        private final List<Integer> list = new ArrayList<>();
        private final List<Integer> wrapped = Collections.synchronizedList(new ArrayList<>(List.of(1)));
        private final AtomicLongArray atomics = new AtomicLongArray(2);
        private final AtomicLong total = new AtomicLong();
        private final Random random = new Random(1);
        private int saves;

        Ledger() {
            for (int i = 0; i < 300; i++) {
                entries.put("key-" + i, new Entry());
                groups.put("key-" + i, new ArrayList<>());
                concurrent.put(i, i);
                recent.put(i, i);
                seen.add(i);
                sorted.add(i);
                list.add(i);
            }
        }

        synchronized void save() {
            saves++;
        }

        /** From now on its parts are claimed. */
        synchronized void reachOutside() {
            saves += Outside.nothing;
        }

        /** Gives a static an entry that is saved by an edit, and one that has left the state. */
        synchronized void lend(int round) {
            String key = "new-" + round;
            entries.put(key, new Entry());
            Outside.LENT.put(key, entries.get(key));
            Outside.LENT.put("gone", entries.remove("key-" + round));
        }

        synchronized void add(String key, Entry entry) {
            entries.put(key, entry);
        }

        Entry addWhileConstructing(String key) {
            return new Entry(this, key);
        }

        synchronized void change(int way, int round) {
            String key = "key-" + (100 + round);
            switch (way) {
                case 0 -> entries.get(key).amount++;
                case 1 -> entries.get(key).history[1]++;
                case 2 -> entries.get(key).notes.add("note");
                case 3 -> entries.put("new-" + round, new Entry());
                case 4 -> entries.remove(key);
                case 5 -> entries.put("moved-" + round, entries.remove(key));
                case 6 -> entries.keySet().remove(key);
                case 7 -> entries.values().forEach(entry -> entry.amount += 2);
                case 8 -> concurrent.merge(round, 5, Integer::sum);
                case 9 -> concurrent.entrySet().iterator().next().setValue(round + 9);
                case 10 -> groups.entrySet().iterator().next().setValue(new ArrayList<>(List.of(key)));
                case 11 -> seen.add(1000 + round);
                case 12 -> removeFirst(seen.iterator());
                case 13 -> sorted.headSet(10 + round).clear();
                case 14 -> list.subList(5, 8).clear();
                case 15 -> list.sort(round % 2 == 0 ? Comparator.reverseOrder() : Comparator.naturalOrder());
                case 16 -> Stream.of(round).forEach(list::add);
                case 17 -> wrapped.add(round);
                case 18 -> atomics.incrementAndGet(1);
                case 19 -> total.incrementAndGet();
                case 20 -> Arrays.fill(entries.get(key).history, 4);
                case 21 -> Base64.getEncoder().encode(new byte[] {(byte) round}, ballast);
                case 22 -> fill(ballast, round + 1);
                case 23 -> Collections.swap(list, round, 200);
                case 24 -> saves += recent.get(round) - round;
                case 25 -> random.nextLong();
                case 26 -> MemorySegment.ofArray(ballast).set(ValueLayout.JAVA_BYTE, round, (byte) 1);
                case 27 ->
                    List.of(entries.get(key), entries.get("key-1")).parallelStream()
                            .forEach(entry -> entry.amount++);
                case 28 -> addByReflection(list, round);
                default -> {
                    var _ = Stream.of(key)
                            .collect(Collectors.groupingBy(each -> each, () -> groups, Collectors.toList()));
                }
            }
        }

        private static void addByReflection(List<Integer> list, int number) {
            try {
                Collections.class
                        .getMethod("addAll", Collection.class, Object[].class)
                        .invoke(null, list, new Object[] {number});
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException(e);
            }
        }

        private static void removeFirst(Iterator<?> iterator) {
            iterator.next();
            iterator.remove();
        }

        private static void fill(byte[] bytes, int value) {
            for (int i = 0; i < bytes.length; i += 1000) {
                bytes[i] = (byte) value;
            }
        }

        synchronized int digest() {
            List<?> all = List.of(entries, groups, concurrent, recent, seen, sorted, list, wrapped, atomics, total);
            return all.toString().hashCode() + Arrays.hashCode(ballast) + random.nextInt();
        }
    }

    /** What the round before left. */
    private static int begin(Ledger ledger) {
        int digest = ledger.digest();
        ledger.save();
        return digest;
    }

    public static Object everyWayToChangeItIsSaved(Run run) {
        return IntStream.range(0, 2 * WAYS)
                .mapToObj(way -> {
                    Ledger ledger = run.get(Ledger.class, 3 * way);
                    if (way >= WAYS) {
                        ledger.reachOutside();
                    }
                    int digest = begin(ledger);
                    ledger.change(way % WAYS, run.round());
                    return way + ":" + digest;
                })
                .toList();
    }

    @Differs("[refused, changed]")
    public static Object anEditClaimsWhatItAddsAndFreesWhatItDrops(Run run) {
        Ledger ledger = run.get(Ledger.class);
        ledger.reachOutside();
        begin(ledger);
        ledger.lend(run.round());
        Stranger stranger = run.get(Stranger.class);
        return List.of(stranger.change("new-" + run.round()), stranger.change("gone"));
    }

    public static Object aPartIsSavedWhileItIsBeingConstructed(Run run) {
        Ledger ledger = run.get(Ledger.class);
        return List.of(begin(ledger), ledger.addWhileConstructing("new-" + run.round()).amount);
    }
}
