package dev.weft.bench.operations.app;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import java.util.concurrent.ThreadLocalRandom;

/** Short plans at a steady rate, beside callers that keep the cores full with solves of some tens of milliseconds. They share no lock. */
public final class BesideSolvers {
    private static final int SOLVERS = 64;
    private static final int ROUNDS = 50_000_000;
    private static final int PLANS_PER_SECOND = 1000;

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

    private BesideSolvers() {}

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
        return "plans " + Plans.steadily(PLANS_PER_SECOND, seconds) + "; solves " + solves.join();
    }
}
