package dev.weft.kestrel;

import dev.weft.Shared;
import dev.weft.Weft;

/** A depot, hub or port. Each one on a route calls the next. */
@Shared
public class Facility extends Stop {
    public static Facility numbered(int number) {
        return Weft.get(Facility.class, "F-" + number);
    }

    /** Plans the route from this leg on, and returns the price of that part. */
    public int visit(Plan plan, int leg) throws InterruptedException {
        synchronized (this) {
            record(plan);
            if (plan.reserves()) {
                return 1 + goOn(plan, leg + 1);
            }
        }
        return 1 + goOn(plan, leg + 1);
    }

    private static int goOn(Plan plan, int leg) throws InterruptedException {
        if (leg < plan.route().length) {
            return numbered(plan.route()[leg]).visit(plan, leg);
        }
        if (plan.confirms()) {
            Shipment.numbered(plan.shipment()).confirm(plan);
        }
        return plan.quote() == Plan.NO_QUOTE ? 0 : Quote.numbered(plan.quote()).ask(plan.id());
    }
}
