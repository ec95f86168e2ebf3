package dev.weft.scenarios;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.objects.ForgetfulThreads;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Ways to change a part, each of which meets an entry in one of the weaver's or the barrier's lists. */
public final class Changing {
    private static final Map<String, Object> LENT = new TreeMap<>();
    private static final Map<String, Way<?>> WAYS = new TreeMap<>();

    private Changing() {}

    private record Way<T>(Supplier<T> make, Consumer<T> change) {
        @SuppressWarnings("unchecked")
        void apply(Object part) {
            change.accept((T) part);
        }
    }

    interface Counter {
        int incrementAndGet();
    }

    @SuppressWarnings("serial")
    static final class Tally extends AtomicInteger implements Counter {}

    static final class Cell {
        Instant time = Instant.EPOCH;
    }

    static {
        way("size", Changing::numbers, list -> list.add(list.size()));
        way("subList", Changing::numbers, list -> list.subList(0, 1).clear());
        way("reverse", Changing::numbers, Collections::reverse);
        way(
                "wrapper",
                Changing::numbers,
                list -> Collections.synchronizedList(list).add(3));
        way("drainTo", Changing::numbers, list -> new LinkedBlockingQueue<>(List.of(3)).drainTo(list));
        way("wrap", () -> new byte[1], bytes -> ByteBuffer.wrap(bytes).put((byte) 1));
        way("asList", () -> new String[1], texts -> Arrays.asList(texts).set(0, "a"));
        way("reflection", () -> new int[1], numbers -> Array.set(numbers, 0, 1));
        way("joiner", () -> new StringJoiner(","), joiner -> joiner.add("a"));
        way("setValue", () -> new AbstractMap.SimpleEntry<>(1, 1), entry -> entry.setValue(2));
        way("getOrDefault", Changing::inOrderOfUse, map -> map.getOrDefault(1, 0));
        way("builder", StringBuilder::new, text -> HexFormat.of().toHexDigits(text, (byte) 7));
        way(
                "statistics",
                IntSummaryStatistics::new,
                statistics -> IntStream.of(1).forEach(statistics));
        way("inherited", Tally::new, (Counter counter) -> counter.incrementAndGet());
    }

    private static <T> void way(String name, Supplier<T> make, Consumer<T> change) {
        WAYS.put(name, new Way<>(make, change));
    }

    private static List<Integer> numbers() {
        return new ArrayList<>(List.of(1, 2));
    }

    private static Map<Integer, Integer> inOrderOfUse() {
        Map<Integer, Integer> map = new LinkedHashMap<>(4, 1, true);
        map.put(1, 1);
        map.put(2, 2);
        return map;
    }

    @Shared
    static class Keeper {
        private Object part;
        private final List<Cell> cells = new ArrayList<>(List.of(new Cell()));

        void keep(Object value) {
            part = value;
        }

        void change(String way) {
            WAYS.get(way).apply(part);
        }

        void changeInATask(String way) {
            Object captured = part;
            CompletableFuture<Void> gate = new CompletableFuture<>();
            LENT.put("gate", gate);
            LENT.put("task", gate.thenRunAsync(() -> WAYS.get(way).apply(captured)));
        }

        void lend() {
            LENT.put("part", part);
        }

        void changeWhatALookUpGives() {
            cells.get(0).time = Instant.MAX;
        }

        void addWhatWasPrivate() {
            List<Cell> more = new ArrayList<>();
            more.add(new Cell());
            cells.add(more.getFirst());
        }

        String show() {
            return text(part) + cells.stream().map(cell -> cell.time).toList();
        }
    }

    private static String text(Object part) {
        return Arrays.deepToString(new Object[] {part});
    }

    /** The changes that were neither saved nor refused, each as who made it and how. */
    public static Set<String> lost() {
        Map<String, Consumer<Keeper>> changes = new TreeMap<>();
        Set<String> lost = new TreeSet<>();
        WAYS.forEach((name, way) -> {
            changes.clear();
            changes.put("method ", keeper -> keeper.change(name));
            changes.put("task ", keeper -> {
                keeper.changeInATask(name);
                ((CompletableFuture<?>) LENT.get("gate")).complete(null);
                ((CompletableFuture<?>) LENT.get("task")).join();
            });
            changes.put("stranger ", keeper -> {
                keeper.lend();
                way.apply(LENT.get("part"));
            });
            changes.forEach((who, change) -> tryOut(who + name, way.make.get(), change, lost));
        });
        tryOut("method get", "", Keeper::changeWhatALookUpGives, lost);
        tryOut("method add", "", Keeper::addWhatWasPrivate, lost);
        return lost;
    }

    private static void tryOut(String name, Object part, Consumer<Keeper> change, Set<String> lost) {
        Keeper keeper = Weft.get(Keeper.class, name);
        keeper.keep(part);
        String before = keeper.show();
        try {
            change.accept(keeper);
        } catch (RefusedError e) {
            if (name.startsWith("stranger")) {
                return;
            }
            throw e;
        }
        ForgetfulThreads.dropBodies();
        if (keeper.show().equals(before)) {
            lost.add(name);
        }
    }
}
