package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import java.io.IOException;
import java.io.InvalidObjectException;
import java.io.ObjectInputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Properties;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whatever was saved loads, and the application's code that runs meanwhile sees a finished graph and changes nothing in it. */
@SuppressWarnings({"serial", "UnusedVariable", "UnusedMethod", "JdkObsolete", "ClassCanBeStatic"})
class LoadingTest {
    private final Codecs codecs = new Codecs();

    @SuppressWarnings("unchecked")
    private <T> T reloaded(T value) {
        return (T) codecs.load(Codecs.Holder.class, codecs.saveHolding(value)).held;
    }

    // Keys

    static final class Stop implements Comparable<Stop> {
        String name;

        Stop(String name) {
            this.name = name;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Stop stop && name.equals(stop.name);
        }

        @Override
        public int hashCode() {
            return name.hashCode();
        }

        @Override
        public int compareTo(Stop other) {
            return name.compareTo(other.name);
        }

        @Override
        public String toString() {
            return String.valueOf(name);
        }
    }

    record Route(List<String> stops) {}

    static final class Stops extends HashSet<Object> {}

    static final class Agenda extends TreeSet<Stop> {}

    private static <M extends Map<Object, Object>> M keyed(M map, List<?> keys) {
        keys.forEach(key -> map.put(key, "x"));
        return map;
    }

    private static <T, C extends Collection<T>> C filled(C collection, List<? extends T> elements) {
        collection.addAll(elements);
        return collection;
    }

    private static Collection<?> keysOf(Object collection) {
        return collection instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) collection;
    }

    private static final List<Function<List<?>, Object>> HASHED = List.of(
            HashSet::new,
            LinkedHashSet::new,
            Set::copyOf,
            keys -> filled(new Stops(), keys),
            keys -> keyed(new HashMap<>(), keys),
            keys -> keyed(new LinkedHashMap<>(), keys),
            keys -> keyed(new Hashtable<>(), keys),
            keys -> keyed(new Properties(), keys),
            keys -> keyed(new ConcurrentHashMap<>(), keys),
            keys -> Map.copyOf(keyed(new HashMap<>(), keys)));

    @Test
    void aReleaseIsRefusedIfKeysHaveBecomeEqualHoweverDeepTheChange() {
        List<Function<List<String>, Object>> wrappers = List.of(Route::new, Optional::of, List::of, stops -> stops);
        for (var collect : HASHED) {
            for (var wrap : wrappers) {
                List<String> stops = new ArrayList<>(List.of("a", "b"));
                Object keys =
                        collect.apply(List.of(wrap.apply(stops), wrap.apply(List.of("a")), wrap.apply(List.of("c"))));
                stops.remove("b");
                assertThatThrownBy(() -> codecs.saveHolding(keys))
                        .isInstanceOf(RefusedError.class)
                        .hasMessageContainingAll("cannot save", "equal now");
            }
        }
    }

    /** 0.2.0 saved such states, and shared keys change with no save at all. */
    @Test
    void aStateWithEqualKeysLoadsWithAllOfThemAndCanBeSavedAgain() {
        for (var collect : HASHED) {
            for (int count : new int[] {2, 3, 100}) {
                List<Stop> stops = IntStream.range(0, count)
                        .mapToObj(i -> new Stop(i == 0 ? "stop-A" : i == 1 ? "stop-B" : colliding(i)))
                        .toList();
                String bytes = new String(codecs.saveHolding(collect.apply(stops)), StandardCharsets.ISO_8859_1);
                Codecs.Holder holder = codecs.load(
                        Codecs.Holder.class, bytes.replace("stop-B", "stop-A").getBytes(StandardCharsets.ISO_8859_1));
                for (Object loaded : List.of(holder.held, reloaded(holder.held))) {
                    assertThat(keysOf(loaded)).hasSize(count).hasOnlyElementsOfType(Stop.class);
                    assertThat(stops.stream().filter(keysOf(loaded)::contains)).hasSize(count - 1);
                }
            }
        }
    }

    /** All have one hash, so their bucket is a tree. */
    private static String colliding(int number) {
        return IntStream.range(0, 7)
                .mapToObj(bit -> (number >> bit & 1) == 0 ? "Aa" : "BB")
                .collect(Collectors.joining());
    }

    @Test
    void keysThatThrowTieOrHaveChangedStayWhereTheyWere() {
        List<Supplier<Collection<Stop>>> collections = List.of(
                TreeSet::new,
                Agenda::new,
                ConcurrentSkipListSet::new,
                PriorityQueue::new,
                PriorityBlockingQueue::new,
                LinkedHashSet::new);
        for (var empty : collections) {
            List<Stop> stops = Stream.of("c", "a", "d", "b").map(Stop::new).toList();
            Collection<Stop> collection = filled(empty.get(), stops);
            stops.get(0).name = null;
            assertThat(reloaded(collection)).hasToString(collection.toString());
            for (String name : collection instanceof HashSet ? List.of("z") : List.of("d", "z", "")) {
                stops.get(0).name = name;
                assertThat(reloaded(collection)).hasToString(collection.toString());
            }
        }
    }

    @Test
    void soDoesAKeyThatHasComeToHoldItsSet() {
        List<Object> inside = new ArrayList<>();
        Set<Object> keys = new HashSet<>(Set.of(Optional.of(inside)));
        inside.add(keys);
        assertThat(reloaded(keys).size()).isOne();
    }

    static final class Due implements Delayed {
        Long at;

        Due(long at) {
            this.at = at;
        }

        @Override
        public long getDelay(TimeUnit unit) {
            return 0;
        }

        @Override
        public int compareTo(Delayed other) {
            return at.compareTo(((Due) other).at);
        }
    }

    @Test
    void soDoThoseOfADelayQueue() {
        Due last = new Due(3);
        Queue<Due> queue = filled(new DelayQueue<>(), List.of(new Due(2), last, new Due(1)));
        assertThat(reloaded(queue).poll().at).isEqualTo(1);
        last.at = null;
        assertThat(reloaded(queue).stream().map(due -> due.at)).containsExactly(1L, null, 2L);
    }

    static final class ByUrgency implements Comparator<String> {
        final Queue<String> jobs = new PriorityQueue<>(this);
        final Map<String, Integer> urgency = new HashMap<>(Map.of("a", 4, "b", 3, "c", 1, "d", 2));

        @Override
        public int compare(String one, String other) {
            int order = urgency.getOrDefault(one, 0) - urgency.getOrDefault(other, 0);
            return order != 0 ? order : one.compareTo(other);
        }
    }

    @Test
    void aComparatorMayReadAMapThatIsLoadedAfterItsQueue() {
        ByUrgency order = new ByUrgency();
        order.jobs.addAll(List.of("a", "b", "c", "d"));
        for (ByUrgency copy : List.of(reloaded(order), codecs.copy(order))) {
            assertThat(Stream.generate(copy.jobs::poll).limit(4)).containsExactly("c", "d", "b", "a");
        }
    }

    record KeepsTies() implements Comparator<String> {
        @Override
        @SuppressWarnings("ComparisonContractViolated")
        public int compare(String one, String other) {
            return one.length() > other.length() ? 1 : -1;
        }
    }

    @Test
    void tiesKeepTheirOrder() {
        Set<String> jobs = filled(new TreeSet<>(new KeepsTies()), List.of("a", "b", "cc", "dd", "e"));
        assertThat(reloaded(jobs)).hasToString(jobs.toString());
        assertThat(codecs.copy(jobs)).hasToString(jobs.toString());
    }

    record Edited() implements Comparator<String> {
        static int sign = 1;

        @Override
        public int compare(String one, String other) {
            return sign * one.compareTo(other);
        }
    }

    @Test
    void aCollectionIsSortedAnewIfItsComparatorHasBeenEdited() {
        Map<String, Integer> map = new TreeMap<>(new Edited());
        map.putAll(Map.of("a", 1, "b", 2, "c", 3));
        byte[] state =
                codecs.saveHolding(List.of(map, filled(new PriorityQueue<>(new Edited()), List.of("a", "b", "c"))));
        Edited.sign = -1;
        List<?> loaded =
                (List<?>) codecs.load(Codecs.Holder.class, ofOtherCode(state, "TreeMap", "PriorityQueue")).held;
        assertThat(loaded.get(0)).hasToString("{c=3, b=2, a=1}");
        assertThat(((Queue<?>) loaded.get(1)).peek()).isEqualTo("c");
    }

    /** Changes the hash in the head that follows each of these types' descriptions. */
    private static byte[] ofOtherCode(byte[] state, String... types) {
        String text = new String(state, StandardCharsets.ISO_8859_1);
        byte[] other = state.clone();
        for (String type : types) {
            other[text.indexOf(type) + type.length() + 1]++;
        }
        return other;
    }

    record ByKey() implements Comparator<Codecs.Depot> {
        static int sign = 1;

        @Override
        public int compare(Codecs.Depot one, Codecs.Depot other) {
            return sign * one.key.compareTo(other.key);
        }
    }

    @Test
    void sharedKeysAreComparedOnlyAfterAnEditOfTheirOrder() {
        List<Codecs.Depot> depots = List.of(codecs.depot("a"), codecs.depot("b"));
        byte[] state = codecs.saveHolding(filled(new TreeSet<>(new ByKey()), depots));
        ByKey.sign = -1;
        assertThat(List.<Object>copyOf(keysOf(codecs.load(Codecs.Holder.class, state).held)))
                .isEqualTo(depots);
        Object edited = codecs.load(Codecs.Holder.class, ofOtherCode(state, "TreeSet")).held;
        assertThat(List.<Object>copyOf(keysOf(edited))).isEqualTo(depots.reversed());
    }

    static final class Scored implements Comparable<Scored> {
        final String id;
        transient int score;
        final transient List<String> notes = new ArrayList<>();

        Scored(String id) {
            this.id = id;
        }

        @Override
        public int compareTo(Scored other) {
            return score != other.score ? score - other.score : id.compareTo(other.id);
        }
    }

    @Test
    void anOrderThatDependsOnATransientFieldIsRefused() {
        List<Scored> jobs = Stream.of("a", "b", "c").map(Scored::new).toList();
        assertThat(reloaded(new PriorityQueue<>(jobs)).peek().id).isEqualTo("a");
        jobs.getFirst().score = 9;
        for (Object ordered :
                List.of(new PriorityQueue<>(jobs), new PriorityBlockingQueue<>(jobs), new TreeSet<>(jobs))) {
            assertThatThrownBy(() -> codecs.saveHolding(ordered)).hasMessageContainingAll("Holder.held", "transient");
            assertThatThrownBy(() -> codecs.bytes(ordered)).hasMessageContaining("transient");
        }
    }

    static final class Dispatcher implements Comparator<Object> {
        final transient Map<Object, Integer> urgency = new HashMap<>();
        final Queue<Object> jobs = new PriorityQueue<>(this);

        @Override
        public int compare(Object one, Object other) {
            return urgency.computeIfAbsent(one, _ -> 0) - urgency.computeIfAbsent(other, _ -> 0);
        }
    }

    @Test
    void soIsOneFromATransientMapThatGoesByIdentity() {
        Dispatcher dispatcher = new Dispatcher();
        List.of(1, 2).forEach(urgency -> dispatcher.urgency.put(new Object(), urgency));
        dispatcher.jobs.addAll(dispatcher.urgency.keySet());
        assertThatThrownBy(() -> codecs.saveHolding(dispatcher.jobs)).hasMessageContaining("transient");
        assertThat(dispatcher.urgency).hasSize(2);
    }

    // Initialisers and hooks

    static final class Stock {
        final List<String> items = new ArrayList<>();
        String driver = "nobody";
        transient String label = driver.trim();
        transient Map<String, Integer> lengths = items.stream().collect(Collectors.toMap(item -> item, String::length));
    }

    static final class Window implements Serializable {
        int from;
        int to;
        transient int width;

        private void readObject(ObjectInputStream in) throws IOException, ClassNotFoundException {
            in.defaultReadObject();
            width = to - from;
            if (from > to) {
                throw new InvalidObjectException("from > to");
            }
        }
    }

    @Test
    void codeThatThrowsOnTheSavedValuesDoesNotKeepThemFromLoading() {
        Stock stock = new Stock();
        stock.items.addAll(List.of("x", "x"));
        stock.driver = null;
        Stock loaded = reloaded(stock);
        assertThat(loaded).usingRecursiveComparison().isEqualTo(stock);
        assertThatThrownBy(() -> codecs.copy(stock)).hasMessageContaining("Stock.label");

        Window window = reloaded(new Window());
        window.from = 5;
        byte[] state = codecs.saveHolding(window);
        Codecs fresh = new Codecs();
        Codecs.Holder holder = fresh.load(Codecs.Holder.class, state);
        assertThat(((Window) holder.held).from).isEqualTo(5);
        assertThat(fresh.codec.save(holder)).isEqualTo(state);
    }

    static final class FromAFile {
        static boolean missing;
        String path = "rates";
        transient int rate = read(path);

        static int read(String path) {
            if (missing) {
                throw new UncheckedIOException(new NoSuchFileException(path));
            }
            return 3;
        }
    }

    @Test
    void aLoadThatMaySucceedLaterFailsForNow() {
        byte[] state = codecs.saveHolding(new FromAFile());
        FromAFile.missing = true;
        assertThatThrownBy(() -> codecs.load(Codecs.Holder.class, state)).hasMessageContaining("FromAFile.rate");
    }

    static final class Store implements Serializable {
        final Map<String, Integer> stock = new HashMap<>();
        final List<String> orders = new ArrayList<>();
        final StringBuilder log = new StringBuilder();
        final int[] counts = new int[1];
        final AtomicInteger opened = new AtomicInteger();
        Set<String> names = new TreeSet<>();
        int next;
        int reads;
        transient int first = next++;
        transient Set<String> view = open();

        private Set<String> open() {
            IntStream.range(0, 20).forEach(i -> stock.put("item " + i, 100));
            orders.clear();
            log.append("opened");
            counts[0]++;
            opened.incrementAndGet();
            names = new TreeSet<>();
            return stock.keySet();
        }

        private void readObject(ObjectInputStream in) {
            reads++;
        }

        private Object readResolve() {
            reads++;
            return this;
        }
    }

    @Test
    void noLoadChangesSavedData() {
        Store store = new Store();
        store.stock.clear();
        store.stock.put("item 1", 70);
        store.orders.add("a");
        store.names.add("b");
        for (Store copy : List.of(reloaded(store), codecs.copy(store))) {
            assertThat(codecs.contents(copy)).isEqualTo(codecs.contents(store));
            copy.stock.put("more", 1);
            assertThat(copy.view).containsExactlyInAnyOrder("item 1", "more");
        }
    }

    static final class Defensive implements Serializable {
        List<String> stops = new ArrayList<>(List.of("a"));
        transient List<String> view;

        private void readObject(ObjectInputStream in) {
            stops = new ArrayList<>(stops);
            view = Collections.unmodifiableList(stops);
        }
    }

    @Test
    void aViewOfADefensiveCopyStillShowsTheField() {
        Defensive copy = reloaded(new Defensive());
        copy.stops.add("b");
        assertThat(copy.view).containsExactly("a", "b");
    }

    static final class Tariff {
        final Map<String, Integer> rates = new HashMap<>(Map.of("km", 3));
        final transient Map<String, String> cache = new HashMap<>();
        final transient int twice = 2 * rates.get("km");
        final Pricer pricer = new Pricer();
        final transient int total = pricer.price() + 1;

        final class Pricer {
            final transient int perKm = rates.getOrDefault("km", 1);
            final transient Map<String, String> known = cache;
            final transient int sum = perKm + twice;

            int price() {
                return sum;
            }
        }
    }

    @Test
    void anInitialiserFindsWhatItReadsReady() {
        for (Tariff copy : List.of(reloaded(new Tariff()), codecs.copy(new Tariff()))) {
            assertThat(copy.pricer.known).isNotNull().isSameAs(copy.cache);
            assertThat(List.of(copy.pricer.perKm, copy.pricer.sum, copy.total)).containsExactly(3, 9, 10);
        }
    }

    static final class Site implements Serializable {
        int rate = 3;
        final Bay bay = new Bay();
        final Set<Unit> units = new HashSet<>(Set.of(new Unit()));
        final Unit unit = units.iterator().next();
        transient int surcharge = rate + 1;

        final class Bay implements Serializable {
            transient int initialised = 20 * rate;
            transient int read;
            transient int validated;

            private void readObject(ObjectInputStream in) throws IOException {
                read = 20 * rate;
                in.registerValidation(() -> validated = surcharge, 0);
            }

            private Object readResolve() {
                return this;
            }
        }

        final class Unit implements Serializable {
            transient int resolved;

            private Object readResolve() {
                Unit other = new Unit();
                other.resolved = rate;
                return other;
            }
        }
    }

    @Test
    void hooksSeeTheirHolderFilled() {
        for (Site copy : List.of(reloaded(new Site()), codecs.copy(new Site()))) {
            assertThat(List.of(copy.bay.initialised, copy.bay.read, copy.bay.validated, copy.unit.resolved))
                    .containsExactly(60, 60, 4, 3);
            assertThat(copy.units.contains(copy.unit)).isTrue();
            assertThat(copy.units).hasSize(1);
        }
    }

    /** As Kotlin's is. */
    static final class Lazy implements Serializable {
        static int computed;
        Shipment shipment;
        Integer value;

        int get() {
            computed += value == null ? 1 : 0;
            value = value == null ? shipment.weight * 3 : value;
            return value;
        }

        private Object writeReplace() {
            return new AtomicInteger(get());
        }
    }

    static final class Shipment {
        final Lazy price = new Lazy();
        int weight = 20;
    }

    @Test
    void aLazyValueIsNotWorkedOutByACopy() {
        Shipment shipment = new Shipment();
        shipment.price.shipment = shipment;
        Shipment copy = reloaded(codecs.copy(shipment));
        assertThat(Lazy.computed).isZero();
        assertThat(copy.price.get()).isEqualTo(60);
    }

    static final class Limiter {
        static Object setting = "abc";
        transient int budget = switch (setting.toString()) {
            case "abc" -> 5;
            default -> 1;
        };
        transient long retries = setting instanceof String text ? text.length() : 1;

        void spend() {
            budget--;
            retries--;
        }
    }

    static final class Dock {
        transient int free = 4;

        Dock() {
            if (Boolean.getBoolean("small.docks")) {
                free = 2;
            }
        }

        void take() {
            free--;
        }
    }

    static final class Clock {
        transient long started;

        Clock(long base) {
            long now = base + 41;
            started = now;
        }
    }

    @Test
    void aPrimitiveTransientFieldGetsItsInitialiserOrIsRefused() {
        assertThat(reloaded(new Limiter())).usingRecursiveComparison().isEqualTo(new Limiter());
        assertThatThrownBy(() -> reloaded(new Dock())).hasMessageContainingAll("cannot save", "Dock.free");
        assertThatThrownBy(() -> reloaded(new Clock(1))).hasMessageContainingAll("cannot save", "Clock.started");
    }
}
