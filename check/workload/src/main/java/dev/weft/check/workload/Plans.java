package dev.weft.check.workload;

import dev.weft.Weft;
import dev.weft.check.record.Event;
import dev.weft.check.record.Ids;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Planning chains: 5 to 8 cells, with locks held across the onward call or not, some only read, most calling back. Two in five go by way of {@link Courier}s. */
final class Plans {
    private Plans() {}

    static void run(Session session, RandomGenerator random) {
        long op = session.begin(Event.Kind.PLAN, "");
        List<Route.Stop> stops = new ArrayList<>();
        boolean held = random.nextBoolean();
        int length = random.nextInt(5, Keys.TIERS + 1);
        for (int tier = 0; tier < length; tier++) {
            boolean first = tier == 0;
            boolean hot = !first && random.nextDouble() < session.load.hot();
            int cell = tier * Keys.CELLS_PER_TIER + random.nextInt(hot ? Keys.HOT_CELLS_PER_TIER : Keys.CELLS_PER_TIER);
            boolean writes = first || random.nextInt(8) > 0;
            stops.add(session.stopAt(cell, writes ? Ids.write(op, tier + 1) : 0, first || held));
        }
        Route route = new Route(op, session.keys, stops, random.nextInt(10) < 6, Math.max(0, random.nextInt(-2, 3)));
        Event.Ended ended = session.attempt(op, () -> {
            Cell.Trip trip =
                    Weft.start(() -> route.cell(0).visit(route, 0, 0, 0)).join();
            if (trip.couriers() != route.couriers() * (length - 1)) {
                throw new IllegalStateException(trip.couriers() + " couriers have counted themselves in " + route);
            }
            for (Cell.View view : trip.views()) {
                session.record(op, view);
            }
            if (route.callsBack()) {
                session.record(new Event.Reentered(op, trip.sawOwnWrite(), 0));
            }
        });
        if (ended.outcome() != Event.Outcome.RETURNED) {
            session.calls(op, route.cells());
        }
        session.record(ended);
    }
}
