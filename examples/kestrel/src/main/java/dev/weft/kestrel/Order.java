package dev.weft.kestrel;

import dev.weft.LogicalThread;
import dev.weft.OnTimer;
import dev.weft.Retry;
import dev.weft.Shared;
import dev.weft.Timers;
import dev.weft.Weft;
import java.time.Duration;
import java.util.Optional;

/**
 * A plan that must be finished, once, whatever fails. If a node fails, its customer's thread tries again. If the
 * customer's process is gone too, a timer finishes it.
 */
@Shared
public class Order {
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final int NO_PRICE = -1;

    private final Timers timers = new Timers();
    private Optional<Plan> open = Optional.empty();
    private int depot;
    private int price = NO_PRICE;

    public static Order numbered(long planId) {
        return Weft.get(Order.class, Long.toString(planId));
    }

    /** Plans the shipment, books a slot for it at the depot, and gives the price. */
    public static LogicalThread<Integer> place(Plan plan, int depot) {
        return Weft.start("order " + plan.id(), Retry.DEFAULT, () -> {
            Order order = numbered(plan.id());
            order.accept(plan, depot);
            return order.finish();
        });
    }

    /** The order and its timer are saved in one release, so no order is ever without one. */
    private synchronized void accept(Plan plan, int depotNumber) {
        if (price == NO_PRICE) {
            open = Optional.of(plan);
            depot = depotNumber;
            timers.set("overdue", PATIENCE);
        }
    }

    /** If this fails midway, the order is open again. Booking can be repeated. */
    private synchronized int finish() throws InterruptedException {
        if (open.isPresent()) {
            Plan plan = open.get();
            Depot.numbered(depot).reserve();
            price = plan.run();
            Depot.numbered(depot).book(plan.id());
            open = Optional.empty();
            timers.cancel("overdue");
        }
        return price;
    }

    @OnTimer
    void overdue(String timer) throws InterruptedException {
        finish();
    }

    /** Whether it has been accepted and not finished. It does not wait for a plan that is under way. */
    public boolean isOpen() {
        return open.isPresent();
    }

    public synchronized boolean isFinished() {
        return price != NO_PRICE;
    }
}
