package dev.weft.tests.differential.programs;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every way to change or read a part of an object's state that a static has got hold of. */
public final class Barrier {
    private static final Map<String, Stock> STOCKS = new ConcurrentHashMap<>();

    private Barrier() {}

    private interface Use {
        void on(Stock stock) throws Throwable;
    }

    static final class Names extends ArrayList<String> {
        private static final long serialVersionUID = 1;
    }

    /** It keeps its data in a transient field, as libraries' collections do. */
    static final class Packed implements Serializable {
        private static final long serialVersionUID = 1;
        private transient int count;

        private void writeObject(ObjectOutputStream out) throws IOException {
            out.writeInt(count);
        }

        private void readObject(ObjectInputStream in) throws IOException {
            count = in.readInt();
        }
    }

    static final class Stock {
        int number;
        long wide;
        String text = "";
        final int[] ints = {2, 1};
        final double[][] grid = {{1, 2}, {3, 4}};
        final byte[] bytes = new byte[4];
        final String[] words = {"b", "a"};
        final List<Integer> list = new ArrayList<>(List.of(3, 1, 2));
        final Names names = new Names();
        final Map<String, Integer> map = new HashMap<>(Map.of("a", 1));
        final NavigableMap<String, Integer> sorted = new TreeMap<>(Map.of("a", 1, "b", 2));
        final Map<String, Integer> recent = new LinkedHashMap<>(4, 1, true);
        final Map<String, Integer> concurrent = new ConcurrentHashMap<>(Map.of("a", 1));
        final Set<TimeUnit> units = EnumSet.of(TimeUnit.DAYS);
        final List<Object> nothing = Collections.emptyList();
        final ArrayDeque<Integer> deque = new ArrayDeque<>(List.of(1));
        final Iterator<Integer> cursor = List.of(1, 2, 3, 4, 5, 6).iterator();
        final Iterator<Integer> rest = List.of(1, 2).iterator();
        final AtomicLong atomic = new AtomicLong();
        final AtomicIntegerArray atomics = new AtomicIntegerArray(1);
        final LongAdder adder = new LongAdder();
        final LongAccumulator largest = new LongAccumulator(Math::max, 0);
        final IntSummaryStatistics statistics = new IntSummaryStatistics();
        final StringBuilder builder = new StringBuilder("x");
        final BitSet bits = new BitSet();
        final Date date = new Date(0);
        final Random random = new Random(1);
        final Packed packed = new Packed();

        Stock() {
            recent.put("a", 1);
            recent.put("b", 2);
            largest.accumulate(7);
        }

        /** It uses up the stock. */
        String describe() {
            return Arrays.deepToString(new Object[] {
                number,
                wide,
                text,
                ints,
                grid,
                bytes,
                words,
                list,
                names,
                map,
                sorted,
                recent,
                concurrent,
                units,
                deque,
                cursor.next(),
                rest.hasNext(),
                atomic,
                atomics,
                adder,
                largest,
                statistics,
                builder,
                bits,
                date.getTime(),
                random.nextInt(),
                packed.count
            });
        }
    }

    private static Map<String, Use> changes() {
        Map<String, Use> all = new TreeMap<>();
        all.put("field", s -> s.number++);
        all.put("wide field", s -> s.wide = 7);
        all.put("reference field", s -> s.text = "t");
        all.put("transient data", s -> s.packed.count++);
        all.put("element", s -> s.ints[0] = 9);
        all.put("wide element", s -> s.grid[1][0] += 1);
        all.put("reference element", s -> s.words[0] = "z");
        all.put("loop on a local", s -> {
            int[] ints = s.ints;
            for (int i = 0; i < ints.length; i++) {
                ints[i] = 5;
            }
        });
        all.put("loop on rows", s -> {
            for (int i = 0; i < 2; i++) {
                s.grid[i][i] = 0;
            }
        });
        all.put("loop on one row", s -> {
            double[][] grid = s.grid;
            for (int row = 1; row < 4; row++) {
                for (int i = row; i < 2; i++) {
                    grid[row][i] = 0;
                }
            }
        });
        all.put("arraycopy", s -> System.arraycopy(new int[] {8}, 0, s.ints, 1, 1));
        all.put("Arrays.sort", s -> Arrays.sort(s.words));
        all.put("Arrays.fill", s -> Arrays.fill(s.ints, 4));
        all.put("Arrays.asList", s -> Arrays.asList(s.words).set(0, "y"));
        all.put("toArray", s -> List.of("q").toArray(s.words));
        all.put("stream read", s -> new ByteArrayInputStream(new byte[] {1}).read(s.bytes));
        all.put("nextBytes", s -> new Random(1).nextBytes(s.bytes));
        all.put("buffer", s -> ByteBuffer.wrap(s.bytes).asIntBuffer().put(77));
        all.put("add", s -> s.list.add(4));
        all.put("inherited add", s -> s.names.add("n"));
        all.put("method reference", s -> Stream.of(5).forEach(s.list::add));
        all.put(
                "serializable method reference",
                s -> Stream.of(5).forEach((Consumer<Integer> & Serializable) s.list::add));
        all.put("sort", s -> s.list.sort(Comparator.naturalOrder()));
        all.put("Collections.reverse", s -> Collections.reverse(s.list));
        all.put("Collections.addAll", s -> Collections.addAll(s.list, 6));
        all.put("wrapper", s -> Collections.synchronizedList(s.list).add(1));
        all.put("subList", s -> s.list.subList(0, 2).subList(0, 1).clear());
        all.put("reversed", s -> s.list.reversed().addFirst(0));
        all.put("iterator", s -> {
            Iterator<Integer> each = s.list.iterator();
            each.next();
            each.remove();
        });
        all.put("drainTo", s -> new LinkedBlockingQueue<>(List.of(1)).drainTo(s.list));
        all.put("merge", s -> s.map.merge("a", 1, Integer::sum));
        all.put("keySet", s -> s.map.keySet().removeIf("a"::equals));
        all.put("entry", s -> s.map.entrySet().iterator().next().setValue(5));
        all.put("concurrent entry", s -> s.concurrent.entrySet().forEach(entry -> entry.setValue(5)));
        all.put("concurrent values", s -> s.concurrent.values().clear());
        all.put("headMap", s -> s.sorted.headMap("b", false).descendingKeySet().pollFirst());
        all.put("access order", s -> s.recent.get("a"));
        all.put(
                "wrapped access order",
                s -> Collections.unmodifiableMap(s.recent).get("a"));
        all.put("enum set", s -> s.units.add(TimeUnit.HOURS));
        all.put("pop", s -> s.deque.pop());
        all.put("cursor", s -> s.cursor.next());
        all.put("cursor, in bulk", s -> s.rest.forEachRemaining(_ -> {}));
        all.put("atomic", s -> s.atomic.getAndIncrement());
        all.put("atomic array", s -> s.atomics.set(0, 3));
        all.put("adder", s -> s.adder.increment());
        all.put("accumulator", s -> s.largest.getThenReset());
        all.put("statistics, as a consumer", s -> ((IntConsumer) s.statistics).accept(3));
        all.put("statistics, from a stream", s -> IntStream.of(4, 5).forEach(s.statistics));
        all.put("builder", s -> s.builder.append('y'));
        all.put("bits", s -> s.bits.flip(3));
        all.put("date", s -> s.date.setTime(5));
        all.put("random", s -> s.random.nextLong());
        all.put("shuffle", s -> Collections.shuffle(new ArrayList<>(List.of(1, 2)), s.random));
        all.put("Field", s -> Stock.class.getDeclaredField("number").setInt(s, 3));
        all.put("Array", s -> Array.set(s.words, 1, "r"));
        all.put("Method", s -> List.class.getMethod("clear").invoke(s.list));
        all.put(
                "VarHandle",
                s -> MethodHandles.lookup()
                        .findVarHandle(Stock.class, "number", int.class)
                        .setVolatile(s, 3));
        all.put(
                "MethodHandle",
                s -> MethodHandles.lookup()
                        .findSetter(Stock.class, "number", int.class)
                        .invoke(s, 3));
        return all;
    }

    /** The JDK calls back for the list, so the change can be refused only once it is made. */
    private static void collectInto(Stock stock) {
        var _ = Stream.of(1).collect(Collectors.toCollection(() -> stock.list));
    }

    private static String read(Stock s) throws Exception {
        int[] copy = new int[2];
        System.arraycopy(s.ints, 0, copy, 0, 2);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(s.bytes);
        Set<TimeUnit> own = EnumSet.copyOf(s.units);
        own.add(TimeUnit.HOURS);
        Collections.emptyList().clear();
        List<Object> seen = new ArrayList<>(s.list);
        s.map.forEach((key, value) -> seen.add(key + value));
        for (var entry : s.concurrent.entrySet()) {
            seen.add(entry.getKey() + entry.getValue());
        }
        return Arrays.deepToString(new Object[] {
            seen,
            copy,
            own,
            out.size(),
            s.list.subList(1, 2),
            s.list.indexOf(1),
            s.list.toArray(),
            s.names.isEmpty(),
            s.list.stream().mapToInt(i -> i).sum(),
            Collections.max(s.list),
            s.map.getOrDefault("a", 0),
            s.sorted.floorKey("z"),
            s.recent.containsKey("a"),
            s.deque.peekLast(),
            s.cursor.hasNext(),
            s.atomic.get(),
            s.atomics.get(0),
            s.adder.sum(),
            s.builder.substring(0),
            new StringBuilder().append(s.builder),
            s.bits.nextSetBit(0),
            s.date.toInstant(),
            Arrays.copyOf(s.ints, 1),
            Arrays.hashCode(s.grid[0]),
            String.join("", s.words),
            ByteBuffer.wrap(s.bytes).getInt(),
            new String(s.bytes, StandardCharsets.UTF_8).length(),
            new HashSet<>(Arrays.asList(s.words)).size(),
            Stock.class.getDeclaredField("number").get(s),
            s.ints.clone()
        });
    }

    @Shared
    static class Store {
        private Stock stock = new Stock();
        private final Stock[] shelf = new Stock[1];
        private final List<Stock> spares = new ArrayList<>();
        private final Map<String, List<Stock>> named = new HashMap<>();

        /** Describes the stock that the last round left, and gives the static a new one. */
        synchronized String restock(String key) {
            String before = stock.describe();
            stock = new Stock();
            STOCKS.put(key, stock);
            return before;
        }

        /** Another object tries to change each new part while this hold has yet to save it. */
        synchronized List<String> attach(String key, Box stranger) throws Exception {
            Map<String, Consumer<Stock>> ways = new TreeMap<>();
            ways.put("field", fresh -> stock = fresh);
            ways.put("element", fresh -> shelf[0] = fresh);
            ways.put("add", spares::add);
            ways.put("addAll", fresh -> spares.addAll(List.of(fresh)));
            ways.put("view", fresh -> spares.listIterator().add(fresh));
            ways.put("put", fresh -> named.put("put", List.of(fresh)));
            ways.put("compute", fresh -> named.computeIfAbsent(key + spares.size(), _ -> List.of(fresh)));
            ways.put("fill", fresh -> Arrays.fill(shelf, fresh));
            List<String> allowed = new ArrayList<>();
            for (var way : ways.entrySet()) {
                Stock fresh = new Stock();
                STOCKS.put(key, fresh);
                way.getValue().accept(fresh);
                try {
                    stranger.call(() -> apply(key, "add"));
                    allowed.add(way.getKey());
                } catch (RefusedError _) {
                    // As it should be.
                }
            }
            stock.map.clear();
            stock.map.put("new", 1);
            STOCKS.put(key, stock);
            try {
                stranger.call(() -> apply(key, "entry"));
                allowed.add("entry");
            } catch (RefusedError _) {
                // Likewise.
            }
            return allowed;
        }

        /** Uses no field. */
        void change(String key, String how) throws Exception {
            apply(key, how);
        }
    }

    private static Void apply(String key, String how) throws Exception {
        try {
            changes().getOrDefault(how, Barrier::collectInto).on(STOCKS.get(key));
            return null;
        } catch (Exception | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }

    /** Nothing else saves the store after the change, so only that change's own save carries it to the next round. */
    public static Object anObjectsOwnChangesThroughAStaticAreSaved(Run run) throws Exception {
        Map<String, String> before = new TreeMap<>();
        int number = 0;
        for (String how :
                Stream.concat(changes().keySet().stream(), Stream.of("collect")).toList()) {
            Store store = run.get(Store.class, number);
            before.put(how, store.restock(run.key(number)));
            store.change(run.key(number), how);
            number += 3;
        }
        return before;
    }

    @Differs("allowed [], untouched true")
    public static Object anotherObjectsChangesAreRefusedBeforeTheyAreMade(Run run) throws Exception {
        String key = run.key(0);
        List<String> allowed = new ArrayList<>();
        boolean untouched = true;
        for (String how : changes().keySet()) {
            run.get(Store.class).restock(key);
            try {
                run.box(0).call(() -> apply(key, how));
                allowed.add(how);
            } catch (RefusedError _) {
                untouched &= run.get(Store.class).restock(key).equals(new Stock().describe());
            }
        }
        return "allowed " + allowed + ", untouched " + untouched;
    }

    @Differs({"RefusedError", "Store.stock", "method of the object"})
    public static Object soIsFillingAPartByACollector(Run run) throws Exception {
        String key = run.key(0);
        run.get(Store.class).restock(key);
        return run.box(0).call(() -> apply(key, "collect"));
    }

    @Differs("allowed []")
    public static Object soIsChangingAPartThatHasNotBeenSavedYet(Run run) throws Exception {
        return "allowed " + run.get(Store.class).attach(run.key(0), run.box(0));
    }

    public static Object anyoneMayReadAPart(Run run) throws Exception {
        String key = run.key(0);
        run.get(Store.class).restock(key);
        return run.box(0).call(() -> read(STOCKS.get(key)));
    }

    public static Object anyoneMayChangeWhatHasLeftTheState(Run run) throws Exception {
        String key = run.key(0);
        run.get(Store.class).restock(key);
        run.get(Store.class).restock(key + " and another");
        return run.box(0).call(() -> {
            for (String how : List.of("field", "element", "add", "entry", "atomic")) {
                apply(key, how);
            }
            return STOCKS.get(key).describe();
        });
    }

    @SuppressWarnings("unchecked")
    public static Object aSerializableMethodReferenceSurvivesJavasSerialisation(Run run) throws Exception {
        return run.box(0).call(() -> {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            List<Integer> list = new ArrayList<>();
            try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
                out.writeObject(new Object[] {list, (Consumer<Integer> & Serializable) list::add});
            }
            var copies = (Object[]) new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
            ((Consumer<Integer>) copies[1]).accept(4);
            return list + " " + copies[0];
        });
    }
}
