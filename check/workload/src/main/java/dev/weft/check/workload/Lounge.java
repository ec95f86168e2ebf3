package dev.weft.check.workload;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.List;

/** A place where one thread at a time waits to be notified or interrupted. It is plain, so its frames need no thread, and can move. */
@Shared
public class Lounge {
    private long waiter;
    private List<String> trail = List.of();
    private long answered;
    private long notices;

    /** Holds the monitor for a whole wait elsewhere. No helper stands between this frame and its call, so it can move with its hold. */
    synchronized boolean holdWhileAwaiting(List<Courier> couriers, Lounge inner, long op) throws InterruptedException {
        List<String> nodes = List.of(Weft.nodeName());
        return couriers.isEmpty()
                ? inner.await(op, nodes)
                : couriers.getFirst().await(List.copyOf(couriers.subList(1, couriers.size())), inner, op, nodes);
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

    /**
     * Waits for an interrupt, and then for a while for any more.
     *
     * @param earliestNanos no interrupt is sent before this
     */
    synchronized Cancels.Report doze(List<String> nodes, long earliestNanos) {
        Moment arrived = Moment.now();
        // A look at the status costs the frame a thread, so it looks only if there may be one.
        boolean onTheWay =
                arrived.nanoTime() - earliestNanos > 0 && Thread.currentThread().isInterrupted();
        int raises = 0;
        Moment raised = arrived;
        long until = System.nanoTime() + Cancels.HEAD_LIMIT_MILLIS * 1_000_000L;
        for (long left; (left = (until - System.nanoTime()) / 1_000_000) > 0; ) {
            try {
                wait(left);
            } catch (InterruptedException _) {
                raised = raises++ > 0 || onTheWay ? raised : Moment.now();
                until = System.nanoTime() + Cancels.LINGER_MILLIS * 1_000_000L;
            }
        }
        return new Cancels.Report(raises, Errand.extend(nodes), arrived, raises > 0 ? raised : Moment.now());
    }

    synchronized void enterAndLeave() {}
}
