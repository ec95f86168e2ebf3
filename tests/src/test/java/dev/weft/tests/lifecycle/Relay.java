package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * A load whose order of writes shows in its state. Each team's one runner adds 1 to the team's counters in turn, so at
 * any moment they fall along the team, by 1 at most.
 */
@Shared
public class Relay {
    private static final int TEAMS = 8;
    private static final int LEGS = 12;

    private long count;

    private static Relay leg(int team, int leg) {
        return Weft.get(Relay.class, team + "/" + leg);
    }

    synchronized long count() {
        return count;
    }

    synchronized long add() {
        return ++count;
    }

    /** Runs the rest of the lap from this node, on a thread that starts here. */
    long lap(int team) throws Exception {
        return Weft.start(() -> {
                    long laps = 0;
                    for (int leg = 0; leg < LEGS; leg++) {
                        laps = leg(team, leg).add();
                    }
                    return laps;
                })
                .join();
    }

    /** Runs until a line comes in. Exits with 0 only if no thread failed and no write was lost or repeated. */
    static class Run {
        public static void main(String[] args) throws Exception {
            AtomicBoolean stop = new AtomicBoolean();
            CountDownLatch running = new CountDownLatch(TEAMS);
            List<LogicalThread<Long>> runners = IntStream.range(0, TEAMS)
                    .mapToObj(team -> Weft.start(() -> run(team, running, stop)))
                    .toList();
            running.await();
            System.out.println("running");
            System.in.read();
            stop.set(true);
            for (int team = 0; team < TEAMS; team++) {
                long laps = runners.get(team).join();
                for (int leg = 0; leg < LEGS; leg++) {
                    assertThat(leg(team, leg).count()).isEqualTo(laps);
                }
            }
        }

        private static long run(int team, CountDownLatch running, AtomicBoolean stop) throws Exception {
            Relay coach = Weft.get(Relay.class, "coach " + team);
            long laps = coach.lap(team);
            running.countDown();
            while (!stop.get()) {
                assertThat(coach.lap(team)).isEqualTo(++laps);
            }
            return laps;
        }
    }

    /** Exits with 0 only if the counters are as they could be at one moment. */
    static class Inspect {
        public static void main(String[] args) {
            for (int team = 0; team < TEAMS; team++) {
                List<Long> counts = new ArrayList<>();
                for (int leg = 0; leg < LEGS; leg++) {
                    counts.add(leg(team, leg).count());
                }
                assertThat(counts).isSortedAccordingTo(Comparator.reverseOrder());
                assertThat(counts.getLast()).isPositive().isGreaterThanOrEqualTo(counts.getFirst() - 1);
            }
        }
    }
}
