package dev.weft.bench.operations.app;

import dev.weft.Exposed;
import dev.weft.Shared;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;

/** An order of a depot, for scans to find. */
@Shared
public class Parcel {
    static final int DEPOTS = 100;
    static final LocalDate TODAY = LocalDate.of(2030, 1, 1);

    private String depot = "";
    private LocalDate due = TODAY;
    private String customer = "";
    private final List<String> stops = new ArrayList<>();
    private long scans;

    synchronized void place(int number) {
        depot = "depot-" + number % DEPOTS;
        due = TODAY.plusDays(isLate(number) ? -1 : number % 30);
        customer = "customer " + number;
        stops.addAll(List.of(depot, "hub-" + number % 7, "door-" + number));
    }

    static boolean isLate(int number) {
        return number / DEPOTS % 10 == 0;
    }

    synchronized boolean isLateAt(String name) {
        return depot.equals(name) && due.isBefore(TODAY);
    }

    synchronized long scanIn() {
        return ++scans;
    }

    @Exposed
    public synchronized String customer() {
        return customer;
    }
}
