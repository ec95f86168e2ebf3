package dev.weft.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.ThreadFailedError;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class LoadTest {
    private static final Region REGION = new Region(0, 1_400);

    /** Fails every tenth attempt after its first write. */
    private static final class FlakyPlanner implements Planner {
        final long[] counters = new long[REGION.objects()];
        long attempts;

        @Override
        public Supplier<String> start(Runnable task) {
            return Thread.startVirtualThread(task)::toString;
        }

        @Override
        public synchronized int plan(Trip trip) {
            counters[trip.shipment()] += trip.callsBack() ? 2 : 1;
            if (++attempts % 10 == 0) {
                throw new ThreadFailedError("a node died");
            }
            Arrays.stream(trip.facilities()).forEach(facility -> counters[facility]++);
            return trip.facilities().length;
        }

        @Override
        public synchronized long visits(Region region, int object) {
            return counters[object];
        }
    }

    @Test
    void failedPlansAreStartedAgainUntilTheyEnd() throws Exception {
        FlakyPlanner planner = new FlakyPlanner();
        Setup setup = new Setup(Profile.PLAN, REGION, 0, 1, List.of(), false, false);
        Tally tally = new Tally(REGION);
        long now = System.nanoTime();
        Step step = new Step(2_000, now, now + 500_000_000, new long[] {now});

        StepResult result = new Load(step, planner, new Trips(setup, new SplittableRandom(1)), tally, null).run();

        long[] counters = new Census(planner, setup).run();
        tally.check(new long[counters.length], counters, result.violations);
        assertThat(result.violations.examples()).isEmpty();
        assertThat(result.failed).isPositive().isEqualTo(planner.attempts / 10);
        long firstTierVisits = Arrays.stream(counters, 700, 800).sum();
        assertThat(firstTierVisits).isEqualTo(planner.attempts - result.failed);
    }
}
