package dev.weft.bench.operations.app;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/** Threads that start, wait and wake. */
final class Waits {
    private static final int ROUNDS = 5;

    private Waits() {}

    /** A round is two hand-offs, each of which saves the turn. */
    static String handOff() throws Exception {
        Gate gate = Weft.get(Gate.class, "turns");
        LogicalThread<?> partner = Weft.start(() -> {
            for (long turn = 1; ; turn += 2) {
                Orders.check(gate.play(1) == turn, "the partner's turn");
            }
        });
        long[] turn = {0};
        Times rounds = Times.warm(() -> {
            Orders.check(gate.play(0) == turn[0], "a turn");
            turn[0] += 2;
        });
        partner.interrupt();
        return "p50 " + Times.format(rounds.quantile(0.5) / 2.0);
    }

    /** From the call that notifies until the last waiter has ended in this process. */
    static String notifyAll(int waiters) throws Exception {
        Times times = new Times();
        for (int round = 0; round < ROUNDS; round++) {
            Gate gate = Weft.get(Gate.class, "crowd-" + round);
            List<LogicalThread<Integer>> threads = Orders.startAll(waiters, _ -> gate::pass);
            Orders.awaitArrivals(gate, waiters);
            times.add(Times.once(() -> {
                gate.open();
                Orders.check(Orders.sum(threads) == waiters * (waiters + 1L) / 2, "the waiters' places");
            }));
        }
        return "median " + Times.format((double) times.quantile(0.5)) + ", worst "
                + Times.format((double) times.quantile(1));
    }

    static Times startAndJoin() throws Exception {
        return Times.warm(() -> Orders.check(Weft.start(() -> 17).join() == 17, "a thread's result"));
    }

    /** Interrupts a thread as soon as it is in its first call, and then one that waits. */
    static String firstInterrupt() throws Exception {
        CountDownLatch calling = new CountDownLatch(1);
        LogicalThread<Long> early = Weft.start(() -> {
            Gate gate = Weft.get(Gate.class, "early");
            calling.countDown();
            return gate.passUntilInterrupted();
        });
        calling.await();
        long racing = interrupt(early);
        Gate gate = Weft.get(Gate.class, "late");
        LogicalThread<Long> late = Weft.start(gate::passUntilInterrupted);
        Orders.awaitArrivals(gate, 1);
        return "behind a first call " + Times.format((double) racing) + ", of a waiter "
                + Times.format((double) interrupt(late));
    }

    /** How long it took a thread that returns the time of its interrupt. */
    static long interrupt(LogicalThread<Long> thread) throws Exception {
        long start = System.nanoTime();
        thread.interrupt();
        long nanos = thread.join() - start;
        Orders.check(nanos > 0, "an interrupt before its cause");
        return nanos;
    }
}
