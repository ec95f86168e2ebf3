package dev.weft.tests.differential.programs;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Range;
import dev.weft.Shared;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import io.vavr.control.Option;
import java.io.Serializable;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Currency;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import lombok.Builder;
import lombok.EqualsAndHashCode;
import lombok.Getter;
import lombok.Singular;
import lombok.Value;
import org.eclipse.collections.impl.bag.mutable.HashBag;
import org.eclipse.collections.impl.map.mutable.UnifiedMap;
import org.eclipse.collections.impl.map.mutable.primitive.ObjectIntHashMap;
import org.eclipse.collections.impl.set.mutable.UnifiedSet;

/** Values from Guava, Vavr, Eclipse Collections and Lombok, as arguments and as state. */
public final class Libraries {
    private Libraries() {}

    enum Mode {
        ROAD,
        RAIL,
        SEA {},
        AIR
    }

    record Lane(String from, Mode mode) {}

    /** Goes by identity. */
    static final class Truck {
        static final Truck SPARE = new Truck();
    }

    private static List<Object> keys() {
        List<Object> keys = new ArrayList<>(List.of(Mode.values()));
        keys.addAll(List.of(DayOfWeek.values()));
        keys.addAll(List.of(new Lane("Hull", Mode.SEA), List.of(Mode.AIR), Lane.class, Truck.SPARE));
        keys.addAll(List.of(Currency.getInstance("EUR"), Currency.getInstance("GBP")));
        for (int i = 0; i < 20; i++) {
            keys.add(i % 2 == 0 ? new Truck() : List.of(new Truck()));
        }
        return keys;
    }

    private static Map<Object, Integer> numbered(List<Object> keys) {
        Map<Object, Integer> map = new LinkedHashMap<>();
        keys.forEach(key -> map.put(key, map.size()));
        return map;
    }

    /** The keys come first, so a copy meets them before the table that hashes them. */
    record Table<T>(List<Object> keys, T table, BiPredicate<T, Object> finds) {
        long found() {
            return keys.stream().filter(key -> finds.test(table, key)).count();
        }
    }

    @Shared
    static class Tariff {
        private final List<Table<?>> tables = new ArrayList<>();

        synchronized List<Long> add(Table<?> table) {
            tables.add(table);
            return tables.stream().map(Table::found).toList();
        }

        synchronized Table<?> first() {
            return tables.getFirst();
        }
    }

    /** Each round looks into the tables of the rounds before, on the node and here. */
    private static <T> Object lookUp(
            Run run, int number, Function<List<Object>, T> make, BiPredicate<T, Object> finds) {
        List<Object> keys = keys();
        Tariff tariff = run.get(Tariff.class, 3 * number);
        return List.of(
                tariff.add(new Table<>(keys, make.apply(keys), finds)),
                tariff.first().found());
    }

    record Rule(String name, IntPredicate applies) {
        static final Rule HEAVY = new Rule("heavy", kilos -> kilos > 500);
        static final Rule LIGHT = new Rule("light", kilos -> kilos < 5);
        static final Rule ODD = new Rule("odd", kilos -> kilos % 2 == 1);
        static final Rule ANY = new Rule("any", _ -> true);

        static List<Object> all() {
            return List.of(HEAVY, LIGHT, ODD, ANY);
        }
    }

    public static Object aTableFindsConstantsThatHoldALambda(Run run) {
        Tariff tariff = run.get(Tariff.class);
        return List.of(
                tariff.add(new Table<>(Rule.all(), ImmutableMap.copyOf(numbered(Rule.all())), Map::containsKey)),
                tariff.first().found());
    }

    @Differs("keeps the identity hash code")
    public static Object oneThatCannotBeMendedIsRefused(Run run) {
        return run.get(Tariff.class)
                .add(new Table<>(
                        Rule.all(), io.vavr.collection.HashSet.ofAll(Rule.all()), (set, key) -> set.contains(key)));
    }

    public static Object guavasTablesFindTheirKeys(Run run) {
        return List.of(
                lookUp(run, 0, ImmutableSet::copyOf, Set::contains),
                lookUp(run, 1, keys -> ImmutableMap.copyOf(numbered(keys)), Map::containsKey),
                lookUp(run, 2, keys -> HashBiMap.create(numbered(keys)), Map::containsKey),
                lookUp(run, 3, ImmutableMultiset::copyOf, (bag, key) -> bag.count(key) == 1),
                lookUp(
                        run,
                        4,
                        keys -> {
                            LinkedHashMultimap<String, Object> map = LinkedHashMultimap.create();
                            map.putAll("x", keys);
                            return map;
                        },
                        (map, key) -> map.containsEntry("x", key)),
                lookUp(
                        run,
                        5,
                        keys -> {
                            HashBasedTable<Object, Object, Integer> table = HashBasedTable.create();
                            keys.forEach(key -> table.put(key, key, 1));
                            return table;
                        },
                        (table, key) -> table.contains(key, key)));
    }

    public static Object vavrsTablesFindTheirKeys(Run run) {
        return List.of(
                lookUp(run, 0, io.vavr.collection.HashSet::ofAll, (set, key) -> set.contains(key)),
                lookUp(
                        run,
                        1,
                        keys -> io.vavr.collection.HashMap.ofAll(numbered(keys)),
                        (map, key) -> map.containsKey(key)),
                lookUp(run, 2, io.vavr.collection.LinkedHashSet::ofAll, (set, key) -> set.contains(key)));
    }

    public static Object eclipsesTablesFindTheirKeys(Run run) {
        return List.of(
                lookUp(run, 0, UnifiedSet::newSet, (set, key) -> set.contains(key)),
                lookUp(run, 1, keys -> new UnifiedMap<>(numbered(keys)), (map, key) -> map.containsKey(key)),
                lookUp(run, 2, keys -> HashBag.newBag(keys).toImmutable(), (bag, key) -> bag.contains(key)),
                lookUp(
                        run,
                        3,
                        keys -> {
                            ObjectIntHashMap<Object> map = new ObjectIntHashMap<>();
                            numbered(keys).forEach(map::put);
                            return map;
                        },
                        (map, key) -> map.containsKey(key)));
    }

    @Differs("java.lang.Class, which may hash differently")
    public static Object aTableOfTheJdksClassesIsRefused(Run run) {
        return run.get(Tariff.class)
                .add(new Table<>(List.of(), io.vavr.collection.HashSet.<Object>of(String.class, 1), (_, _) -> true));
    }

    @Shared
    static class Dock {
        private final Set<Object> booked = new HashSet<>();

        synchronized boolean book(Object request) {
            return booked.add(request);
        }
    }

    record Booking(String id, Object note) {}

    @Value
    @Builder
    @EqualsAndHashCode(cacheStrategy = EqualsAndHashCode.CacheStrategy.LAZY)
    static class Order {
        String id;

        @Builder.Default
        Mode mode = Mode.RAIL;

        @Singular
        List<String> stops;

        @Getter(lazy = true)
        String route = String.join("-", List.of("Hull", "York"));
    }

    public static Object aRetriedRequestEqualsItself(Run run) {
        Dock dock = run.get(Dock.class);
        List<Boolean> booked = new ArrayList<>();
        for (Object note : List.of(
                com.google.common.base.Optional.absent(),
                com.google.common.base.Optional.of(Mode.SEA),
                Range.atLeast(3),
                Range.all(),
                Option.none(),
                io.vavr.collection.List.of(1, 2),
                io.vavr.collection.Vector.empty(),
                io.vavr.collection.TreeSet.of("a"),
                org.eclipse.collections.impl.list.mutable.FastList.newListWith(Mode.AIR),
                Order.builder().id("o").stop("Hull").build())) {
            booked.add(dock.book(new Booking("b", note)));
            booked.add(dock.book(new Booking("b", note)));
        }
        return booked;
    }

    @Shared
    static class Blanks {
        private List<Object> kept = List.of();

        /** Also asks for the views that they cache, although two objects hold them. */
        synchronized String swap(List<Object> given) {
            String seen = (kept.isEmpty() || areTheEmptyOnes(kept)) + " " + areTheEmptyOnes(given);
            kept = given;
            return seen + ((Map<?, ?>) kept.get(2)).entrySet() + ((Map<?, ?>) kept.get(2)).values();
        }
    }

    private static List<Object> emptyOnes() {
        return List.of(ImmutableList.of(), ImmutableSet.of(), ImmutableMap.of());
    }

    @SuppressWarnings("ReferenceEquality") // identity is what is tested
    private static boolean areTheEmptyOnes(List<Object> values) {
        return IntStream.range(0, 3).allMatch(i -> values.get(i) == emptyOnes().get(i));
    }

    public static Object guavasEmptyCollectionsStayTheOneInstance(Run run) {
        return IntStream.range(0, 6)
                .mapToObj(i -> run.get(Blanks.class, i).swap(emptyOnes()))
                .toList();
    }

    /** Interned, and with an {@code equals} that only says so, as Joda-Time's chronologies have had. */
    static final class Calendar implements Serializable {
        private static final long serialVersionUID = 1;
        private static final Map<String, Calendar> BY_ZONE = new ConcurrentHashMap<>();

        private final String zone;

        private Calendar(String zone) {
            this.zone = zone;
        }

        static Calendar of(String zone) {
            return BY_ZONE.computeIfAbsent(zone, Calendar::new);
        }

        @Override
        @SuppressWarnings({"RedundantOverride", "SuperCallToObjectMethod"}) // that is the case under test
        public boolean equals(Object other) {
            return super.equals(other);
        }

        @Override
        public int hashCode() {
            return zone.hashCode();
        }

        private Object writeReplace() {
            return new Stub(zone);
        }

        private record Stub(String zone) implements Serializable {
            private Object readResolve() {
                return of(zone);
            }
        }
    }

    public static Object anInternedValueThatOnlyEqualsItself(Run run) throws Exception {
        Calendar oslo = Calendar.of("Oslo");
        return run.box(1).call(() -> oslo.equals(Calendar.of("Oslo")));
    }
}
