package dev.weft.tests.manual;

import dev.weft.OnLoad;
import dev.weft.OnTimer;
import dev.weft.Shared;
import dev.weft.Timers;
import dev.weft.Weft;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** The manual's smaller shared classes, with what the pages leave out. */
final class Recipes {
    private Recipes() {}

    record Leg(String port) {}

    record Quote(int price) {}

    record Place(String name) {}

    record Road(int length) {}

    record Graph<V, E>(Map<V, E> edges) {}

    record DataSource(String process) {}

    static Graph<Place, Road> load() {
        return new Graph<>(Map.of(new Place("Oslo"), new Road(7)));
    }

    static DataSource connect() {
        return new DataSource(Weft.nodeName());
    }

    @Shared
    static class Truck {
        private final Set<String> booked = new HashSet<>();
        private int free = 10;

        public synchronized void book(String bookingId, int pallets) {
            if (booked.add(bookingId)) {
                free -= pallets;
            }
        }

        synchronized int free() {
            return free;
        }

        String node() {
            return Weft.nodeName();
        }
    }

    /** Stands for another system: the failure of a lane's holder does not undo its writes. */
    @Shared
    static class Database {
        private String row = "";
        private long token;

        synchronized void setRate(String lane, int rate, long newToken) {
            if (token <= newToken) {
                row = lane + "=" + rate;
                token = newToken;
            }
        }

        synchronized String row() {
            return row;
        }

        synchronized long token() {
            return token;
        }

        String node() {
            return Weft.nodeName();
        }
    }

    @Shared
    static class Lane {
        private String lane;
        private Database database;

        synchronized void open(String name, Database rates) {
            lane = name;
            database = rates;
        }

        public synchronized void setRate(int rate) {
            database.setRate(lane, rate, Weft.fencingToken(this));
        }

        String node() {
            return Weft.nodeName();
        }
    }

    @Shared
    public static class Depot {
        private final Timers timers = new Timers();
        private final Set<String> reserved = new HashSet<>();

        public synchronized void reserve(String plan) {
            reserved.add(plan);
            timers.set(plan, Duration.ofMinutes(5));
        }

        @OnTimer
        public synchronized void release(String plan) {
            reserved.remove(plan);
            timers.cancel(plan);
        }
    }

    @Shared
    static class WatchedDepot extends Depot {
        synchronized void reserveUntilTheEnd(String plan) {
            reserve(plan);
            super.timers.setOnEnd(plan, Weft.currentThread());
        }

        synchronized int reserved() {
            return super.reserved.size();
        }

        synchronized Set<String> timers() {
            return Set.copyOf(super.timers.names());
        }

        String node() {
            return Weft.nodeName();
        }
    }

    @Shared
    static class Voyage {
        private final List<Leg> legs = new ArrayList<>();
        private transient Map<String, Leg> byPort;

        @OnLoad
        void index() {
            byPort = legs.stream().collect(Collectors.toMap(Leg::port, leg -> leg));
        }

        synchronized void add(Leg leg) {
            if (byPort.putIfAbsent(leg.port(), leg) == null) {
                legs.add(leg);
            }
        }

        synchronized List<Integer> sizes() {
            return List.of(legs.size(), byPort.size());
        }

        String node() {
            return Weft.nodeName();
        }
    }

    @Shared
    static class Tour {
        private final List<Leg> legs = new ArrayList<>();
        private final LongAdder views = new LongAdder();
        private final transient Map<String, Quote> quotes = new ConcurrentHashMap<>();

        synchronized void add(Leg leg) {
            legs.add(leg);
        }

        void view() {
            views.increment();
            quotes.putIfAbsent("Oslo", new Quote(1));
        }

        synchronized String describe() {
            return legs.size() + " legs, " + views.sum() + " views";
        }

        int quotes() {
            return quotes.size();
        }

        String node() {
            return Weft.nodeName();
        }
    }

    /** The programming model's dock. */
    @Shared
    public static class Dock {
        private int free = 4;

        public synchronized void reserve() throws InterruptedException {
            while (free == 0) wait();
            free--;
        }

        public synchronized void leave() {
            free++;
            notifyAll();
        }
    }

    @Shared
    public static class Counter {
        private long count;

        public synchronized String add() {
            return ++count + " on " + Weft.nodeName();
        }

        public static void main(String[] args) {
            System.out.println(Weft.get(Counter.class, "visits").add());
        }
    }
}
