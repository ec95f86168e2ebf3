package dev.weft.bench.operations.app;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Short plans at a steady rate, beside callers that keep the cores full with solves of some tens of milliseconds. They share no lock. */
public final class BesideSolvers {
    private static final int SOLVERS = 64;
    private static final int ROUNDS = 50_000_000;
    private static final int PLANS_PER_SECOND = 1000;
    private static final int HOPS = 6;
    private static final int STOPS_PER_HOP = 1000;

    public enum Loops {
        NONE,
        POLLING,
        /** The weaver puts no poll in a counted inner loop, so this is like a long call into the JDK. */
        TIGHT
    }

    @Shared
    static class Router {
        long solve(int outer) {
            return search(outer);
        }
    }

    @Shared
    static class Stop {
        private long visits;

        int visit(int hop) {
            int counted;
            synchronized (this) {
                counted = Long.signum(++visits);
            }
            return hop + 1 == HOPS ? counted : counted + stop(hop + 1).visit(hop + 1);
        }
    }

    private BesideSolvers() {}

    private static Stop stop(int hop) {
        return Weft.get(Stop.class, hop + "-" + ThreadLocalRandom.current().nextInt(STOPS_PER_HOP));
    }

    private static long search(int outer) {
        long x = 1;
        for (int round = 0, inner = ROUNDS / outer; round < outer; round++) {
            for (int i = 0; i < inner; i++) {
                x = (x * 6364136223846793005L + 1442695040888963407L) ^ (x >>> 29);
            }
        }
        return x;
    }

    static String run(Loops loops, int seconds) throws Exception {
        long answer = search(1);
        LogicalThread<String> solves =
                Weft.start(() -> Callers.flatOut(loops == Loops.NONE ? 0 : SOLVERS, seconds, () -> {
                    Router router = Weft.get(
                            Router.class, "R-" + ThreadLocalRandom.current().nextInt(1000));
                    Callers.expect(router.solve(loops == Loops.TIGHT ? 1 : 50_000) == answer, "a route");
                }));
        List<LogicalThread<Long>> plans = new ArrayList<>();
        long start = System.nanoTime();
        for (long i = 0; i < (long) seconds * PLANS_PER_SECOND; i++) {
            long due = start + i * 1_000_000_000L / PLANS_PER_SECOND;
            LockSupport.parkNanos(due - System.nanoTime());
            plans.add(Weft.start(() -> {
                Callers.expect(stop(0).visit(0) == HOPS, "a plan");
                return System.nanoTime() - due;
            }));
        }
        long[] times = new long[plans.size() * 2 / 3];
        for (int i = 0; i < plans.size(); i++) {
            times[Math.max(0, i - (plans.size() - times.length))] =
                    plans.get(i).join(); // the first third is not counted
        }
        Arrays.sort(times);
        return "plans " + Callers.figures(times, seconds * 2 / 3.0) + "; solves " + solves.join();
    }
}
