package dev.weft.bench.operations.app;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/** Cancels, deadlines and fan-outs. */
final class Cancels {
    private static final int ROUNDS = 200;
    private static final int CARRIERS = 20;
    private static final int CHILDREN = 20;
    private static final Duration QUEUEING = Duration.ofMillis(20);
    private static final Duration FAN_OUT_LIMIT = Duration.ofMillis(300);

    private Cancels() {}

    /** From {@code cancel()} until the thread that queued has been joined. */
    static String ofQueued() throws Exception {
        Carrier held = carrier(0);
        Times times = new Times();
        synchronized (held) {
            for (int i = 0; i < ROUNDS; i++) {
                LogicalThread<Boolean> queued = Weft.start(() -> isCancelledAt(held));
                Thread.sleep(QUEUEING);
                times.add(Times.once(() -> {
                    queued.cancel();
                    Orders.check(queued.join(), "a cancelled entry");
                }));
            }
        }
        return times.withWorst();
    }

    private static boolean isCancelledAt(Carrier held) {
        try {
            held.quote();
            return false;
        } catch (CancellationException _) {
            return true;
        }
    }

    /** How long after its deadline a thread that queued has its exception. */
    static String byDeadline() throws Exception {
        Carrier held = carrier(0);
        Times times = new Times();
        synchronized (held) {
            for (int i = 0; i < ROUNDS; i++) {
                long nanos = Times.once(
                        () -> Orders.check(Weft.start(() -> timesOutAt(held)).join(), "a late entry"));
                Orders.check(nanos >= QUEUEING.toNanos(), "a deadline before its time");
                times.add(nanos - QUEUEING.toNanos());
            }
        }
        return times.withWorst();
    }

    private static boolean timesOutAt(Carrier held) {
        try {
            Weft.within(QUEUEING, held::quote);
            return false;
        } catch (TimeoutException _) {
            return true;
        }
    }

    static String nodeOfACarrier() {
        return carrier(0).node();
    }

    /** Asks every carrier, and wants that many quotes. */
    static String fanOut(int wanted) throws Exception {
        List<Callable<Integer>> questions = IntStream.range(0, CARRIERS)
                .<Callable<Integer>>mapToObj(i -> carrier(i)::quote)
                .toList();
        Times times = new Times();
        int[] got = {0};
        for (int i = 0; i < 3; i++) {
            times.add(Times.once(() ->
                    got[0] = Weft.firstOf(wanted, FAN_OUT_LIMIT, questions).size()));
        }
        return times.withWorst() + ", with " + got[0] + " quotes";
    }

    /** Returns once all the children wait. Their parent lives for as long as this process. */
    static String leaveChildren(int round) throws Exception {
        Gate waiting = Weft.get(Gate.class, "children-" + round);
        Weft.start(() -> {
            carrier(0).forkChildren(CHILDREN, waiting, orphans(round));
            return waiting.pass();
        });
        Orders.awaitArrivals(waiting, CHILDREN + 1);
        return "waiting";
    }

    static String awaitOrphans(int round) throws InterruptedException {
        Orders.awaitArrivals(orphans(round), CHILDREN);
        return "cancelled";
    }

    private static Gate orphans(int round) {
        return Weft.get(Gate.class, "orphans-" + round);
    }

    private static Carrier carrier(int number) {
        return Weft.get(Carrier.class, "carrier-" + number);
    }
}
