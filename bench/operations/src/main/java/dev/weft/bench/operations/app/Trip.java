package dev.weft.bench.operations.app;

import dev.weft.Shared;
import dev.weft.Weft;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/** An object whose calls change its own list, and may read a large graph in a static. */
@Shared
public class Trip {
    private static final int PLACES = 30_000;
    private static final int TRIPS = 5_000;
    private static final int CALLERS = 64;
    private static final int KEPT = 5;

    private final List<Object> history = new ArrayList<>();

    /** What a call does with the graph. */
    enum Mode {
        NONE,
        READ,
        KEEP
    }

    /** Changeable, as in graph libraries, though nobody changes it. */
    static final class Road {
        int km;
    }

    /** 60,000 roads, and 150,000 more objects in the lists and the map that hold them. */
    static final class Roads {
        static final Map<Integer, List<Road>> FROM = new HashMap<>();

        static {
            for (int place = 0; place < PLACES; place++) {
                List<Road> roads = new ArrayList<>(List.of(new Road(), new Road()));
                roads.getFirst().km = km(place);
                FROM.put(place, roads);
            }
        }

        private Roads() {}

        static Road first(Map<Integer, List<Road>> graph, int place) {
            return Objects.requireNonNull(graph.get(place)).getFirst();
        }
    }

    private static int km(int place) {
        return 1 + place % 97;
    }

    synchronized int go(Mode mode, int place) {
        if (history.size() > KEPT) {
            history.clear();
        }
        Road road = mode == Mode.NONE ? null : Roads.first(Roads.FROM, place);
        history.add(mode == Mode.KEEP ? road : "place " + place);
        return road == null ? km(place) : road.km;
    }

    /** Calls a second, over that many seconds. */
    static long rate(int seconds, Mode mode) throws Exception {
        long end = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
        return Orders.sum(Orders.startAll(CALLERS, _ -> () -> {
                    long calls = 0;
                    for (; System.nanoTime() - end < 0; calls++) {
                        ThreadLocalRandom random = ThreadLocalRandom.current();
                        int place = random.nextInt(PLACES);
                        Trip trip = Weft.get(Trip.class, "trip-" + random.nextInt(TRIPS));
                        Orders.check(trip.go(mode, place) == km(place), "a road's length");
                    }
                    return calls;
                }))
                / seconds;
    }
}
