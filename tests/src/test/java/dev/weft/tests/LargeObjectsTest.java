package dev.weft.tests;

import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.OnTimer;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Timers;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A large plain object is saved by patches. A twin in the client's heap says what it must hold. */
@OnCluster
class LargeObjectsTest {
    private static final int SIZE = 3000;

    /** A whole save hashes every such key, so the count tells whether there was one. */
    static final class Lane {
        static final LongAdder HASHED = new LongAdder();
        int number;

        Lane(int number) {
            this.number = number;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Lane lane && lane.number == number;
        }

        @Override
        public int hashCode() {
            HASHED.increment();
            return number;
        }
    }

    static final class Rate {
        long cents;
    }

    static final class Data {
        final Map<Lane, Rate> rates = new HashMap<>();
        final TreeMap<Integer, String> slots = new TreeMap<>();
        final ArrayDeque<Integer> queue = new ArrayDeque<>();
        final List<Integer> list = new ArrayList<>();
        final int[] loads = new int[SIZE];

        Data() {
            for (int i = 0; i < SIZE; i++) {
                rates.put(new Lane(i), new Rate());
                slots.put(2 * i, "slot " + i);
                queue.add(i);
                list.add(i);
            }
        }

        void change(long seed) {
            Random random = new Random(seed);
            int at = random.nextInt(SIZE);
            switch (random.nextInt(6)) {
                case 0 -> rates.computeIfAbsent(new Lane(at), _ -> new Rate()).cents += at;
                case 1 -> rates.remove(new Lane(at));
                case 2 -> slots.merge(at, "new", (_, _) -> null);
                case 3 -> queue.add(queue.remove() + at);
                case 4 -> list.set(at, -at);
                default -> loads[at]++;
            }
        }

        long digest() {
            long sum = 0;
            for (Map.Entry<Lane, Rate> rate : rates.entrySet()) {
                sum += (rate.getKey().number + 1L) * (rate.getValue().cents + 1);
            }
            return List.of(sum, slots, List.copyOf(queue), list, Arrays.hashCode(loads))
                    .hashCode();
        }
    }

    @Shared
    static class Meter {
        long hashed() {
            return Lane.HASHED.sum();
        }

        String node() {
            return Weft.nodeName();
        }
    }

    @Shared
    static class Tariff {
        private final Data data = new Data();
        private final Timers timers = new Timers();
        private boolean isOpen;
        private int waiters;

        String node() {
            return Weft.nodeName();
        }

        synchronized void change(long seed) {
            data.change(seed);
        }

        synchronized long digest() {
            return data.digest();
        }

        synchronized void changeInsideOthersLock(Tariff other, long seed) throws InterruptedException {
            var _ = Weft.tryLock(other, Duration.ofMinutes(1), () -> data.change(seed));
        }

        synchronized void changeLater(long seed) {
            timers.set(String.valueOf(seed), Duration.ofMillis(1));
        }

        @OnTimer
        void due(String seed) {
            data.change(Long.parseLong(seed));
        }

        synchronized List<String> timers() {
            return timers.names();
        }

        /** The JDK makes each store after a save that has used up its report. */
        @SuppressWarnings("ReturnValueIgnored") // the collector fills the list
        synchronized void storeAfterWaiting(int way) {
            switch (way) {
                case 0 -> data.slots.compute(10, (_, _) -> "after " + awaitOpen());
                case 1 ->
                    IntStream.of(1).map(_ -> awaitOpen()).boxed().collect(Collectors.toCollection(() -> data.list));
                default -> Arrays.setAll(data.loads, i -> i == 9 ? awaitOpen() : data.loads[i]);
            }
        }

        private int awaitOpen() {
            waiters++;
            notifyAll();
            try {
                while (!isOpen) {
                    wait();
                }
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
            return 7;
        }

        synchronized void openFor(int count) throws InterruptedException {
            while (waiters < count) {
                wait();
            }
            isOpen = true;
            notifyAll();
        }

        synchronized void mergeTwoLanes() {
            data.rates.keySet().stream().limit(2).forEach(lane -> lane.number = -1);
        }
    }

    record Link(Lane lane) {}

    record Route(List<String> stops) {}

    static final class Delay extends Exception {
        private static final long serialVersionUID = 1L;
        int minutes;
    }

    @Shared
    static class Truck implements Comparable<Truck> {
        private int number;
        private int comparisons;

        synchronized void setNumber(int to) {
            number = to;
        }

        synchronized int number() {
            return number;
        }

        synchronized int comparisons() {
            return comparisons;
        }

        @Override
        public synchronized int compareTo(Truck other) {
            comparisons++;
            return Integer.compare(number, other.number());
        }
    }

    /** Its keys are taken out, changed and put in again. Each then has its old place in the order, and another hash. */
    @Shared
    static class Network {
        private final long[] loads = new long[SIZE];
        private final Map<Link, String> lanes = new HashMap<>();
        private final Map<Route, String> routes = new HashMap<>();
        private final TreeSet<Truck> trucks = new TreeSet<>();
        private final Delay delay = new Delay();

        Network() {
            for (int i = 0; i < 100; i++) {
                lanes.put(new Link(new Lane(2 * i)), "lane " + i);
            }
            routes.put(new Route(new ArrayList<>(List.of("Kiel"))), "north");
        }

        synchronized void load() {
            loads[0]++;
        }

        synchronized void renumberLane() {
            Link link = lanes.keySet().iterator().next();
            String name = lanes.remove(link);
            link.lane().number++;
            lanes.put(link, name);
        }

        synchronized void extendRoute() {
            Route route = routes.keySet().iterator().next();
            String name = routes.remove(route);
            route.stops().add("Oslo");
            routes.put(route, name);
        }

        synchronized String names() {
            return lanes.get(new Link(new Lane(0))) + ", " + routes.get(new Route(List.of("Kiel")));
        }

        synchronized void delay() {
            delay.minutes++;
            delay.addSuppressed(new IllegalStateException("fog"));
        }

        synchronized int reasonsOfDelay() {
            return delay.getSuppressed().length;
        }

        synchronized void add(Truck truck) {
            trucks.add(truck);
        }

        synchronized void sendFirstTruck() {
            trucks.pollFirst();
        }

        synchronized List<Truck> trucks() {
            return List.copyOf(trucks);
        }
    }

    /** It never answers 0, so a map takes any number of like keys. */
    static final class ByArrival implements Comparator<Integer> {
        @Override
        @SuppressWarnings("ComparisonContractViolated")
        public int compare(Integer one, Integer other) {
            return one < other ? -1 : 1;
        }
    }

    @Shared
    static class Yard {
        private final long[] loads = new long[SIZE];
        private final Map<Lane, String> lanes = new HashMap<>();
        private final Map<Route, String> routes = new LinkedHashMap<>();
        private final TreeMap<Integer, String> arrivals = new TreeMap<>(new ByArrival());
        private final List<String> stops = new ArrayList<>(List.of("Kiel"));

        Yard() {
            for (int i = 0; i < 1000; i++) {
                lanes.put(new Lane(i), "lane " + i);
                routes.put(new Route(i == 500 ? stops : new ArrayList<>(List.of("stop " + i))), "route " + i);
                arrivals.put(i / 250, "due");
            }
        }

        synchronized void load() {
            loads[0]++;
        }

        synchronized void dropOneRouteAndExtendAnother() {
            routes.remove(new Route(List.of("stop 100")));
            stops.add("Oslo");
        }

        synchronized @Nullable String routeFromKiel() {
            return routes.get(new Route(List.of("Kiel")));
        }

        synchronized void dropLane(int number) {
            lanes.remove(new Lane(number));
        }

        synchronized void renumber(int from, int to) {
            for (Lane lane : lanes.keySet()) {
                if (lane.number == from) {
                    lane.number = to;
                }
            }
        }

        synchronized void unloadUpTo(int hour) {
            arrivals.headMap(hour).replaceAll((_, _) -> "done");
        }

        synchronized long unloaded() {
            return Collections.frequency(arrivals.values(), "done");
        }
    }

    private final Data twin = new Data();

    /** The second save gives it its shadows. */
    private Tariff fresh(String key) {
        Tariff tariff = Weft.get(Tariff.class, key);
        change(tariff, 1);
        change(tariff, 2);
        return tariff;
    }

    private void change(Tariff tariff, long seed) {
        tariff.change(seed);
        twin.change(seed);
    }

    /** A scan reads the stored state, and not the body. */
    private void assertStored(String key) {
        assertThat(Weft.scan(Tariff.class, tariff -> Weft.keyOf(tariff).equals(key), Tariff::digest))
                .containsExactly(twin.digest());
    }

    private static Meter meterBeside(Tariff tariff) {
        String node = tariff.node();
        return IntStream.range(0, 1000)
                .mapToObj(i -> Weft.get(Meter.class, "meter " + i))
                .filter(meter -> meter.node().equals(node))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void callsAndTransactionsMakeNoPassAndLoseNothing() throws Exception {
        Faults.awaitBalance();
        Tariff tariff = fresh("busy");
        Meter meter = meterBeside(tariff);
        long hashed = meter.hashed();
        Random random = new Random(1);
        for (int round = 0; round < 30; round++) {
            change(tariff, random.nextLong());
            assertThat(tariff.digest()).isEqualTo(twin.digest());
            long[] seeds = random.longs(3).toArray();
            Weft.atomically(() -> {
                Arrays.stream(seeds).forEach(tariff::change);
                return tariff.digest();
            });
            Arrays.stream(seeds).forEach(twin::change);
            long undone = random.nextLong();
            assertThatThrownBy(() -> Weft.atomically(() -> {
                        tariff.change(undone);
                        throw new IllegalStateException("changed its mind");
                    }))
                    .hasMessage("changed its mind");
        }
        assertThat(meter.hashed() - hashed).as("keys hashed").isLessThan(SIZE);
        assertStored("busy");

        String node = tariff.node();
        assertThatThrownBy(() -> Weft.atomically(() -> {
                    LongStream.range(0, 10).forEach(tariff::change);
                    Faults.kill(node);
                    return tariff.digest();
                }))
                .isInstanceOf(ThreadFailedError.class);
        assertThat(retrying(tariff::digest)).isEqualTo(twin.digest());
        random.longs(20).forEach(seed -> change(tariff, seed));
        Faults.start(node);
        Faults.awaitBalance();
        assertStored("busy");
    }

    @Test
    void changesThatComeByOtherWaysAreSaved() throws Exception {
        Faults.awaitBalance();
        Tariff tariff = fresh("other ways");
        Tariff neighbour = Weft.get(Tariff.class, "neighbour");
        neighbour.change(0);
        Meter meter = meterBeside(tariff);
        long hashed = meter.hashed();
        tariff.changeInsideOthersLock(neighbour, 3);
        twin.change(3);

        tariff.changeLater(4);
        twin.change(4);
        while (!tariff.timers().isEmpty()) {
            Thread.sleep(10);
        }

        List<LogicalThread<Object>> waiters = IntStream.range(0, 3)
                .mapToObj(way -> Weft.start(() -> {
                    tariff.storeAfterWaiting(way);
                    return null;
                }))
                .toList();
        tariff.openFor(waiters.size());
        for (LogicalThread<Object> waiter : waiters) {
            waiter.join();
        }
        twin.slots.put(10, "after 7");
        twin.list.add(7);
        twin.loads[9] = 7;
        assertThat(meter.hashed() - hashed).as("keys hashed").isLessThan(SIZE);
        assertStored("other ways");
    }

    @Test
    void aHoldThatMakesKeysEqualIsStillRefusedAndUndone() {
        Tariff tariff = fresh("merged");
        change(tariff, 3);
        assertThatThrownBy(tariff::mergeTwoLanes).isInstanceOf(RefusedError.class);
        assertThat(tariff.digest()).isEqualTo(twin.digest());
        change(tariff, 4);
        assertStored("merged");
    }

    private static void changeAndUndo(Network network, Runnable change) {
        network.load();
        network.load();
        undo(change);
    }

    @Test
    void keysThatAnUndoneHoldHadChangedAreFoundAgain() {
        Network one = Weft.get(Network.class, "renumbered");
        changeAndUndo(one, one::renumberLane);
        Network other = Weft.get(Network.class, "extended");
        changeAndUndo(other, other::extendRoute);
        assertThat(List.of(one.names(), other.names())).containsOnly("lane 0, north");
    }

    private static Yard yard(String key) {
        Yard yard = Weft.get(Yard.class, key);
        for (int i = 0; i < 3; i++) {
            yard.load();
        }
        return yard;
    }

    private static void undo(Runnable change) {
        assertThatThrownBy(() -> Weft.atomically(() -> {
                    change.run();
                    throw new IllegalStateException("changed its mind");
                }))
                .hasMessage("changed its mind");
    }

    @Test
    void soIsOneThatStayedInATableWhichTheUndoingFillsAnew() {
        Yard yard = yard("routes");
        undo(yard::dropOneRouteAndExtendAnother);
        assertThat(yard.routeFromKiel()).isEqualTo("route 500");
    }

    @Test
    void aKeyWhoseRemovalWasUndoneMayStillNotBecomeEqualToAnother() {
        Yard yard = yard("lanes");
        undo(() -> yard.dropLane(7));
        assertThatThrownBy(() -> yard.renumber(7, 8)).isInstanceOf(RefusedError.class);
    }

    @Test
    void aChangeToARangeIsSavedThoughTheComparatorFindsNoKey() {
        Yard yard = yard("arrivals");
        yard.unloadUpTo(1);
        assertThat(yard.unloaded()).isEqualTo(500);
        assertThat(Weft.scan(Yard.class, one -> Weft.keyOf(one).equals("arrivals"), Yard::unloaded))
                .containsExactly(500L);
    }

    @Test
    void anUndoingCallsNoKeyThatIsShared() {
        Network network = Weft.get(Network.class, "fleet");
        List<Truck> trucks = new ArrayList<>();
        for (int i = 0; i < 70; i++) {
            trucks.add(Weft.get(Truck.class, "truck " + i));
            trucks.getLast().setNumber(i);
            network.add(trucks.getLast());
        }
        int before = trucks.stream().mapToInt(Truck::comparisons).sum();
        changeAndUndo(network, network::sendFirstTruck);
        assertThat(network.trucks().stream().map(Truck::number)).hasSize(70).isSorted();
        assertThat(trucks.stream().mapToInt(Truck::comparisons).sum()).isEqualTo(before);
    }

    @Test
    void whatAnExceptionSuppressesIsSavedAfterAStoreIntoItsOwnField() {
        Network network = Weft.get(Network.class, "delayed");
        for (int i = 0; i < 5; i++) {
            network.delay();
        }
        assertThat(Weft.scan(Network.class, one -> Weft.keyOf(one).equals("delayed"), Network::reasonsOfDelay))
                .containsExactly(5);
    }
}
