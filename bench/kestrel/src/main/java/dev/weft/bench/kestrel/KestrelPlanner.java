package dev.weft.bench.kestrel;

import dev.weft.Weft;
import dev.weft.bench.load.Driver;
import dev.weft.bench.load.Planner;
import dev.weft.bench.load.Region;
import dev.weft.bench.load.Trip;
import dev.weft.kestrel.Facility;
import dev.weft.kestrel.Plan;
import dev.weft.kestrel.Quote;
import dev.weft.kestrel.Shipment;
import dev.weft.kestrel.Stop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** The client that starts plans. */
public final class KestrelPlanner implements Planner {
    private static final Duration LIMIT = Duration.ofMinutes(10);

    private final boolean isAtomic;
    private final boolean hasDeadlines;

    private KestrelPlanner(boolean isAtomic, boolean hasDeadlines) {
        this.isAtomic = isAtomic;
        this.hasDeadlines = hasDeadlines;
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        Driver.serve(new KestrelPlanner(false, false));
    }

    @Override
    public Supplier<String> start(Runnable task) {
        return Weft.start(Executors.callable(task))::id;
    }

    @Override
    public int plan(Trip trip) throws InterruptedException {
        Plan plan = new Plan(
                trip.id(), trip.shipment(), trip.facilities(), trip.holdsFacilities(), trip.callsBack(), trip.quote());
        try {
            return hasDeadlines ? Weft.within(LIMIT, () -> run(plan)) : run(plan);
        } catch (TimeoutException e) {
            throw new IllegalStateException("plan " + trip.id() + " took over " + LIMIT, e);
        }
    }

    private int run(Plan plan) throws InterruptedException {
        return isAtomic ? Weft.atomically(plan::run) : plan.run();
    }

    @Override
    public Planner atomic() {
        return new KestrelPlanner(true, hasDeadlines);
    }

    @Override
    public Planner withDeadlines() {
        return new KestrelPlanner(isAtomic, true);
    }

    @Override
    public long visits(Region region, int object) {
        Stop stop = region.isShipment(object) ? Shipment.numbered(object) : Facility.numbered(object);
        return stop.visits();
    }

    @Override
    public void makeQuote(int quote) {
        Quote.numbered(quote).openRequests();
    }

    @Override
    public void post(String key, long[] numbers) {
        Weft.get(Mailbox.class, key).post(numbers);
    }

    @Override
    public long[] await(String key) throws InterruptedException {
        return Weft.get(Mailbox.class, key).await();
    }
}
