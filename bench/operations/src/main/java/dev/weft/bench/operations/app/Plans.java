package dev.weft.bench.operations.app;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Short plans among 6,000 live objects. Each writes to six of them. */
final class Plans {
    private static final int HOPS = 6;
    private static final int STOPS_PER_HOP = 1000;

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

    private Plans() {}

    private static Stop stop(int hop) {
        return Weft.get(Stop.class, hop + "-" + ThreadLocalRandom.current().nextInt(STOPS_PER_HOP));
    }

    static void one() {
        Callers.expect(stop(0).visit(0) == HOPS, "a plan");
    }

    /** Times each from when it was due. The first third is not counted. */
    static String steadily(int perSecond, int seconds) throws Exception {
        List<LogicalThread<Long>> plans = new ArrayList<>();
        long start = System.nanoTime();
        for (long i = 0; i < (long) seconds * perSecond; i++) {
            long due = start + i * 1_000_000_000L / perSecond;
            LockSupport.parkNanos(due - System.nanoTime());
            plans.add(Weft.start(() -> {
                one();
                return System.nanoTime() - due;
            }));
        }
        long[] times = new long[plans.size() * 2 / 3];
        for (int i = 0; i < plans.size(); i++) {
            times[Math.max(0, i - (plans.size() - times.length))] = plans.get(i).join();
        }
        Arrays.sort(times);
        return Callers.figures(times, seconds * 2 / 3.0);
    }
}
