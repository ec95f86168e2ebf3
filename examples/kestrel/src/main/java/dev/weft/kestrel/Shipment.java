package dev.weft.kestrel;

import dev.weft.Exposed;
import dev.weft.Shared;
import dev.weft.Weft;

/** Goods to be routed. One thread at a time plans a shipment. */
@Shared
public class Shipment extends Stop {
    public static Shipment numbered(int number) {
        return Weft.get(Shipment.class, "S-" + number);
    }

    /** Holds this shipment's lock while the plan travels from node to node. */
    @Exposed
    public synchronized int plan(Plan plan) throws InterruptedException {
        record(plan);
        return Facility.numbered(plan.route()[0]).visit(plan, 0);
    }

    /** Called from the far end of the route, by the thread that holds this lock already. */
    public synchronized void confirm(Plan plan) {
        record(plan);
    }
}
