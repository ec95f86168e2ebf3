package dev.weft.check.workload;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.List;

/** A lounge that is not plain: its lock is also held for errands of any kind, and it takes writes without that lock. */
@Shared
public class Booth extends Lounge {
    private long lastProbe;

    /** The probe before this one, and the booth's node. */
    record Probed(long before, String node) {}

    /** Holds the monitor for the whole errand. */
    synchronized <T> T holdDuring(Errand<T> errand, List<Relay> relays) throws InterruptedException {
        return errand.via(relays, Errand.extend(List.of()));
    }

    /** A write that must be saved, with no lock to queue for. */
    Probed probe(long op) {
        long before = lastProbe;
        lastProbe = op;
        return new Probed(before, Weft.nodeName());
    }
}
