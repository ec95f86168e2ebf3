package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.helpers.SubstituteLogger;

/** What a load or a copy must get right in woven code, or in another process: initialisers, keys, constants and loggers. */
public final class Loads {
    private Loads() {}

    @Shared
    static class Config {
        int rate = 3;
        String currency = "EUR";

        int rank(String stop) {
            return -stop.charAt(0);
        }
    }

    private static Config config() {
        return Weft.get(Config.class, "loads");
    }

    @Shared
    static class Pricer {
        private int km = 20;
        private final Line line = new Line();
        private final transient int rate = km * config().rate;
        private final transient String currency = config().currency;
        private final transient boolean same = config() == config();
        private final transient IdentityHashMap<Config, Integer> byIdentity = new IdentityHashMap<>();

        final class Line {
            final transient int price = km * config().rate;
        }

        synchronized String price() {
            byIdentity.put(config(), 1);
            return rate + " " + currency + " " + line.price + " " + same + " " + byIdentity.get(config());
        }
    }

    static final class Quote {
        final transient int rate = config().rate;
    }

    public static Object anInitialiserReadsAnotherObjectsField(Run run) throws Exception {
        return run.get(Pricer.class).price() + " " + run.box(1).call(Quote::new).rate;
    }

    @Shared
    static class Tour {
        private final transient Map<String, Integer> distances = new HashMap<>();
        private final Set<String> stops = new TreeSet<>(Comparator.comparing(stop -> distances.get(stop)));

        synchronized String plan() {
            distances.putAll(Map.of("a", 9, "b", 5));
            stops.addAll(distances.keySet());
            return stops.toString();
        }
    }

    @Differs({"RefusedError", "Tour.stops", "transient"})
    public static Object aComparatorReadsItsObjectsCache(Run run) {
        return run.get(Tour.class).plan();
    }

    /** Its orders use it, its monitor and another object, but nothing that a load would lack. */
    @Shared
    static class Rota {
        private final transient Map<String, Integer> known = new HashMap<>();
        private final transient Comparator<String> collator = String.CASE_INSENSITIVE_ORDER;
        private final Queue<String> byRank = new PriorityQueue<>(Comparator.comparing(this::rank));
        private final Set<String> byName = new TreeSet<>((a, b) -> collator.compare(a, b));

        private synchronized int rank(String stop) {
            return known.computeIfAbsent(stop, config()::rank);
        }

        synchronized String add(List<String> stops) {
            byRank.addAll(stops);
            byName.addAll(stops);
            return byRank.poll() + byName;
        }
    }

    public static Object aComparatorMayUseWhatAnInitialiserGivesBack(Run run) {
        return run.get(Rota.class).add(List.of("a" + run.round(), "C" + run.round(), "b" + run.round()));
    }

    @Shared
    static class Truck {
        private String plate = "";

        synchronized void register(String newPlate) {
            plate = newPlate;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Truck truck && truck.plate.equals(plate);
        }

        @Override
        public int hashCode() {
            return plate.hashCode();
        }
    }

    @Shared
    static class Depot {
        private final Set<Truck> trucks = new HashSet<>();

        synchronized int park(Truck truck) {
            trucks.add(truck);
            return trucks.size();
        }
    }

    public static Object sharedKeysBecomeEqual(Run run) {
        Truck truck = run.fresh(Truck.class, 1);
        truck.register("new");
        int parked = run.get(Depot.class).park(truck);
        truck.register("scrapped");
        return parked;
    }

    static final class Worker {
        static final Worker ME = new Worker(UUID.randomUUID().toString());
        static final Worker NOBODY = new Worker("nobody".repeat(2));
        static final Supplier<String> MY_ID = constantly(ME.id);

        final String id;

        Worker(String id) {
            this.id = id;
        }

        private static Supplier<String> constantly(String text) {
            return () -> text;
        }
    }

    @Shared
    static class Registry {
        private Worker worker;
        private String id;

        synchronized boolean isUnchanged() {
            if (worker == null) {
                worker = Worker.ME;
                id = worker.id;
            }
            return worker.id.equals(id);
        }

        List<Object> look(Worker given, Supplier<String> givenId, Worker nobody) {
            return List.of(given.id + givenId.get(), nobody == Worker.NOBODY);
        }
    }

    public static Object aConstantDiffersByProcess(Run run) {
        Registry registry = run.get(Registry.class);
        List<Object> seen = registry.look(Worker.ME, Worker.MY_ID, Worker.NOBODY);
        return List.of(registry.isUnchanged(), seen.get(0).equals(Worker.ME.id.repeat(2)), seen.get(1));
    }

    static final class JobLog extends SubstituteLogger {
        private final List<String> lines = new ArrayList<>();

        JobLog() {
            super("job", null, true);
        }

        @Override
        public void info(String line) {
            lines.add(line);
        }
    }

    @Shared
    static class Job {
        private final JobLog own = new JobLog();
        private final Logger hidden = new JobLog();

        synchronized void step() {
            own.info("step");
            hidden.info("step");
        }

        String lines() {
            return own.lines + " " + ((JobLog) hidden).lines;
        }
    }

    public static Object aLoggerOfTheApplicationsOwn(Run run) {
        run.get(Job.class).step();
        return run.get(Job.class).lines();
    }

    @Shared
    static class Door {
        static final String OPEN = "the door is open";

        String state() {
            return OPEN;
        }
    }

    @SuppressWarnings("ReferenceEquality")
    public static Object aLiteralOfAClassThatIsOnlyCalled(Run run) {
        return run.get(Door.class).state() == Door.OPEN;
    }
}
