package dev.weft.check.workload;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.List;

/** A lock that is held for a long time, or a place where one thread at a time waits to be notified. */
@Shared
public class Booth {
    private long waiter;
    private List<String> trail = List.of();
    private long answered;
    private long notices;
    private long lastProbe;

    /** The probe before this one, and the booth's node. */
    record Probed(long before, String node) {}

    /** Holds the monitor for the whole errand. */
    synchronized <T> T holdDuring(Errand<T> errand, List<Relay> relays) throws InterruptedException {
        return errand.via(relays, Errand.extend(List.of()));
    }

    /** The same for a wait. No helper stands between this frame and its call, so it can move with its hold. */
    synchronized boolean holdWhileAwaiting(List<Courier> couriers, Booth booth, long op) throws InterruptedException {
        List<String> nodes = List.of(Weft.nodeName());
        return couriers.isEmpty()
                ? booth.await(op, nodes)
                : couriers.getFirst().await(List.copyOf(couriers.subList(1, couriers.size())), booth, op, nodes);
    }

    /** Waits for {@link #answer}. Returns whether every wake-up had a notification. */
    synchronized boolean await(long op, List<String> nodes) throws InterruptedException {
        waiter = op;
        trail = Errand.extend(nodes);
        boolean genuine = true;
        while (answered != op) {
            long before = notices;
            wait();
            genuine &= notices > before;
        }
        return genuine;
    }

    /** The nodes of the operation's frames if it has come to wait here, and otherwise none. */
    synchronized List<String> trailOf(long op) {
        return waiter == op ? trail : List.of();
    }

    synchronized void answer(long op, boolean all) {
        answered = op;
        notices++;
        if (all) {
            notifyAll();
        } else {
            notify();
        }
    }

    /** A write that must be saved, with no lock to queue for. */
    Probed probe(long op) {
        long before = lastProbe;
        lastProbe = op;
        return new Probed(before, Weft.nodeName());
    }

    synchronized void enterAndLeave() {}
}
