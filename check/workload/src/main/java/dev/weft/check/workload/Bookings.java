package dev.weft.check.workload;

import dev.weft.Action;
import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.check.record.Event;
import dev.weft.check.record.Ids;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that writes two or three of the plans' cells. The last is a hot one, and nothing follows its call, so it passes its
 * monitor on before the commit is saved. Some are declined there, and some have an ID, by which they are repeated.
 */
final class Bookings {
    private static final int WARM_UPS = 12;

    private final Session session;
    private final Route route;
    private final boolean declines;
    private final boolean isChain;
    private final @Nullable String id;

    /** The last cell throws it, after its write. */
    static final class Declined extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private Bookings(Session session, RandomGenerator random) {
        this.session = session;
        long op = session.begin(Event.Kind.BOOKING, "");
        int writes = random.nextInt(2, 4);
        List<Route.Stop> stops = new ArrayList<>();
        for (int step = 1; step <= writes; step++) {
            int tier = Keys.TIERS - 1 - writes + step;
            int among = step == writes ? Keys.HOT_CELLS_PER_TIER : Keys.CELLS_PER_TIER;
            stops.add(session.stopAt(tier * Keys.CELLS_PER_TIER + random.nextInt(among), Ids.write(op, step), true));
        }
        route = new Route(op, session.keys, stops, false, 0);
        declines = random.nextInt(8) == 0;
        isChain = random.nextInt(4) > 0;
        id = random.nextInt(3) == 0 ? session.keys.key(op) : null;
    }

    /** Has every node load the classes of transactions, patches and undoings. It writes to cells that nobody judges. */
    static void warmUp(long seed) throws InterruptedException {
        List<LogicalThread<?>> threads = new ArrayList<>();
        for (int i = 0; i < 2 * WARM_UPS; i++) {
            int large = i / 2 * Keys.LARGE_ONE_IN + 2;
            List<Route.Stop> stops = IntStream.of(large - 2, large - 1, large)
                    .mapToObj(cell -> new Route.Stop(cell, 1, true, Integer.MAX_VALUE))
                    .toList();
            var body = body(new Route(1, new Keys(~seed, true), stops, false, 0), i % 2 == 1, true, false);
            threads.add(Weft.start(() -> Weft.atomically(body)));
        }
        for (LogicalThread<?> thread : threads) {
            try {
                thread.join();
            } catch (ExecutionException _) {
                // It was declined, or an existing cluster has had a fault.
            }
        }
    }

    static void run(Session session, RandomGenerator random) {
        Bookings booking = new Bookings(session, random);
        boolean returned = booking.tryAs(booking.route.op());
        if (booking.id != null && !session.isStopping() && (!returned || random.nextInt(4) == 0)) {
            booking.tryAs(session.begin(Event.Kind.BOOKING, ""));
        }
    }

    private boolean tryAs(long op) {
        record(op, Event.Fate.OPEN);
        Event.Ended ended = session.attempt(op, () -> book(op));
        if (declines || ended.outcome() != Event.Outcome.RETURNED) {
            session.calls(op, route.cells());
        }
        session.record(ended);
        return ended.outcome() == Event.Outcome.RETURNED;
    }

    private void book(long op) throws InterruptedException, ExecutionException {
        String itsId = id;
        Action<@Nullable Long, RuntimeException> body = body(route, declines, isChain, itsId != null);
        Long version;
        try {
            version = Weft.start(() -> itsId == null ? Weft.atomically(body) : Weft.atomically(itsId, body))
                    .join();
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof Declined && declines)) {
                throw e;
            }
            record(op, Event.Fate.UNDONE);
            return;
        }
        record(op, declines ? Event.Fate.UNDONE : Event.Fate.COMMITTED);
        if (version != null) {
            Route.Stop last = route.stops().getLast();
            session.record(new Event.Saw(op, last.cell(), version, last.write(), true, 0, new long[0]));
        }
    }

    /** It gives the last cell's version. With an ID, a call is a last one only if the body then returns null. */
    @SuppressWarnings("NullAway") // it cannot see that the result may be null
    private static Action<@Nullable Long, RuntimeException> body(
            Route route, boolean declines, boolean isChain, boolean hasId) {
        int last = route.stops().size() - 1;
        if (hasId) {
            return () -> {
                route.cell(0).book(route, 0, last, 0, declines);
                return null;
            };
        }
        if (isChain) {
            return () -> route.cell(0).book(route, 0, last, 0, declines);
        }
        return () -> {
            route.cell(0).book(route, 0, last - 1, 0, false);
            return route.cell(last).book(route, last, last, 0, declines);
        };
    }

    private void record(long op, Event.Fate fate) {
        session.record(new Event.Booked(op, route.op(), route.stops().size(), fate));
    }
}
