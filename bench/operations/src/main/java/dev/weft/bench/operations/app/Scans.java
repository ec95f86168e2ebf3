package dev.weft.bench.operations.app;

import dev.weft.Change;
import dev.weft.Feed;
import dev.weft.LogicalThread;
import dev.weft.Weft;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Looks for one depot's late parcels. */
final class Scans {
    private static final int FILLERS = 500;
    private static final int ROUNDS = 8;

    private Scans() {}

    static String fill(int count) throws Exception {
        long made = Orders.sum(Orders.startAll(FILLERS, first -> () -> {
            int placed = 0;
            for (int number = first; number < count; number += FILLERS, placed++) {
                parcel(number).place(number);
            }
            return placed;
        }));
        Orders.check(made == count, "the number of parcels");
        return "filled";
    }

    /** The time of each round, of which the first finds the code cold. */
    static String late(int count) throws Exception {
        List<String> times = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
            int depot = round;
            String name = "depot-" + depot;
            Set<String> expected = IntStream.range(0, count)
                    .filter(number -> number % Parcel.DEPOTS == depot && Parcel.isLate(number))
                    .mapToObj(Integer::toString)
                    .collect(Collectors.toSet());
            times.add(Times.format((double) Times.once(() -> {
                List<String> keys = Weft.scan(Parcel.class, parcel -> parcel.isLateAt(name), Weft::keyOf)
                        .toList();
                Orders.check(keys.size() == expected.size() && expected.containsAll(keys), "the late parcels");
            })));
        }
        return String.join(", ", times);
    }

    /** How other threads fare while scans follow each other. */
    static String beside(int count) throws Exception {
        AtomicBoolean isOver = new AtomicBoolean();
        LogicalThread<String> scanner = Weft.start(() -> {
            try {
                return late(count);
            } finally {
                isOver.set(true);
            }
        });
        Times writes = new Times();
        Times interrupts = new Times();
        for (int i = 0; !isOver.get(); i++) {
            writes.add(Times.once(
                    () -> parcel(ThreadLocalRandom.current().nextInt(count)).scanIn()));
            Gate gate = Weft.get(Gate.class, "beside-" + i);
            LogicalThread<Long> waiter = Weft.start(gate::passUntilInterrupted);
            Orders.awaitArrivals(gate, 1);
            interrupts.add(Waits.interrupt(waiter));
        }
        scanner.join();
        return "writes " + writes.withWorst() + "; interrupts " + interrupts.withWorst();
    }

    /** A feed's first pass. */
    static int follow(int count) throws InterruptedException {
        Set<String> seen = new HashSet<>();
        try (Feed<String> feed = Weft.changes(Parcel.class, Parcel::customer, null)) {
            while (seen.size() < count) {
                for (Change<String> change : feed.poll(Duration.ofSeconds(10))) {
                    Orders.check(("customer " + change.key()).equals(change.value()), "a parcel's customer");
                    seen.add(change.key());
                }
            }
        }
        return seen.size();
    }

    private static Parcel parcel(int number) {
        return Weft.get(Parcel.class, Integer.toString(number));
    }
}
