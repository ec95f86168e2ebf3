package dev.weft.bench.operations.app;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;

/** Calls that keep cores busy. */
final class Computing {
    private static final int CALLERS = 64;

    /** About half a millisecond of work. */
    private static final int SMALL_MAP = 3000;

    private Computing() {}

    /** The nanoseconds of one run, and its answer. */
    static String dijkstra(int places) {
        long start = System.nanoTime();
        long answer = Weft.get(Solver.class, "one").dijkstra(places);
        return (System.nanoTime() - start) + " " + answer;
    }

    /** Calls a second, over many objects. */
    static long throughput() throws Exception {
        long answer = Weft.get(Solver.class, "one").dijkstra(SMALL_MAP);
        long start = System.nanoTime();
        long calls = Orders.sum(Orders.startAll(CALLERS, caller -> () -> {
            Solver solver = Weft.get(Solver.class, "solver-" + caller);
            return Times.of(() -> Orders.check(solver.dijkstra(SMALL_MAP) == answer, "the distances"))
                    .count();
        }));
        return calls * 1_000_000_000 / (System.nanoTime() - start);
    }

    /** Interrupts each of so many spinners in turn, and starts another in its place, so that the crowd never thins. */
    static String interrupts(int spinners) throws Exception {
        Gate gate = Weft.get(Gate.class, "spinners-" + spinners);
        IntFunction<Callable<Long>> spin =
                i -> () -> Weft.get(Solver.class, "spinner-" + i).spin(gate);
        List<LogicalThread<Long>> first = Orders.startAll(spinners, spin);
        List<LogicalThread<Long>> second = new ArrayList<>();
        Orders.awaitArrivals(gate, spinners);
        Times times = new Times();
        for (LogicalThread<Long> thread : first) {
            times.add(Waits.interrupt(thread));
            second.add(Weft.start(spin.apply(spinners + second.size())));
        }
        for (LogicalThread<Long> thread : second) {
            Waits.interrupt(thread);
        }
        return times + ", worst " + Times.format((double) times.quantile(1));
    }
}
